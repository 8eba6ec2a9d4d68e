# A ref as an argument made each call compare all modules

A call skips the comparison of large variables only if its task cannot reach the user's modules, and any ref counted as a way there.
With the whole suite imported, a comparison takes 31 ms (120 values, the costliest by pickle), and a chain of 3,000 calls timed out after 600 s on a loaded machine.

A ref now remembers that it came from `dl.put` of plain data, or from a task that cannot reach the modules. The chain then took 10.6 s with the suite imported.

A task that names a function of the user's modules still pays for all of them. The test of short tasks behind a long one did so through `wait_for`, and now has its own loop.
Following which modules a function can reach has not been tried.
