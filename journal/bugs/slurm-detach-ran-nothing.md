# `drumline slurm --detach` exited with 0 and ran nothing

The command passes its other options to `submit`, which returned as soon as the job had an id. The command then removed the cluster, and Slurm recorded a success. An independent check (a model) found it under real Slurm.

The option has no meaning there, so it is refused before anything starts.
