# A repeated set-up destroyed files

A worker that repeated `if not is_ready: util.empty("out")` deleted the folder's output, and a resume emptied a log that its loop had begun once.
Writes were recognised by a list of names in one source file, which missed every helper in another module, and `np.memmap(mode="w+")`.

A repeat now runs under an audit hook, which ends it before Python deletes, moves or truncates anything that the repeat did not make. Empty files are exempt, since locks are taken that way.
