# Each new function searched all modules

A test that defines 100 functions under `tracemalloc` took 105 s when the whole suite was collected, since all test modules count as the program's.

- Each function's pickle searched every variable for shared memory, which was half of the profile. The variables that have any are now remembered until one changes. The test then took 32 s of CPU.
- Each call pickled the tests' parameters again, since pytest keeps them on the functions and many hold Polars objects. The suite now drops them after collection, which left 16 s.

Each figure is of one run. A library's object that only its pickle can compare still costs that pickle at each call, and the first call of such a process still takes 13 s.
