# A retry kept a stage whose starting file had been trained anew

A file that a run read and then wrote counted only as its output. When an edit retrained the stage above, the later stage was kept on the old weights,
and a sweep's shared history lost the retrained run's line. Release 0.5.0 had the first fault too.

Such a file now counts as changed input if a newer run above has written it, or a retry has given it unknown content.
A digest from before the first write would be simpler, but the program takes digests after the worker has gone on, so it may get the run's own result.
