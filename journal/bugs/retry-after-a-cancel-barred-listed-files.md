# A retry after a cancel was refused the files that the old run had listed

A new run may not read a file that came after the old run's end where that run had looked, since it may be the saved model. A cancelled run has no end,
which was stored as time 0. So every file that it had listed or tested for, and not yet read, was barred. The rule now holds only for a run whose end the program saw.
