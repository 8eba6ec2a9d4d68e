# A file that a run had only written could count as read first

The watcher looked for changes only after 5 ms without an open, and a checkpoint reads each file that the loop has written. A read in that time
made the run seem to build on itself, so a restart with another value was now and then refused. Each open now looks at its own file first.
