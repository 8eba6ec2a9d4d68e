# A kept handle vouched for what lost steps wrote

A file that the program rewrites between two runs is exempt from the refusal of lost steps' files. Whether a run was going was checked only when the file was opened.
So if the program kept the handle through a run, and wrote once more afterwards, whatever that run's lost steps had appended was exempt too. An independent check (a model) found this by reading.

A handle now exempts its file only until the next run begins.
