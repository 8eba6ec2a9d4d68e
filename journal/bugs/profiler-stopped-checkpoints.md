# A profiler round the loop stopped every checkpoint

A live variable that cannot be pickled keeps a loop from being saved, unless it is of an exempt kind. Loggers and progress
bars were exempt, and profilers were not, though they hold no training state either. They are now.
