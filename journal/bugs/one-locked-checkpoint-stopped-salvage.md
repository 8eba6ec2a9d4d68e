# One locked checkpoint stopped salvage

`checkpoints salvage` shared the node's scan, which stops at the first file that no token opens. So a lost old token also cost every later model. Salvage now goes on, and refuses only a run whose newest step may be locked.

It also looked for the token only where `drumline up` keeps it, and the command that `drumline slurm --dir` printed did not name that folder.
