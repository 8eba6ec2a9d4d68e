# Views reached workers as copies

**How it showed.** A task wrote to an array or a tensor, and read the old numbers from its view.

**Cause.** NumPy and PyTorch pickle each array with bytes of its own.

**Fix.** If a pickle meets arrays or storages that overlap, it is made again with one stretch of memory and their places in it. Modules' variables that overlap travel as one group, and a function's array that lies in a module's refers to that.
Sending each view's whole base was rejected, since a small slice of a huge array must still travel. pandas' arrays are left out, because frames share only until a write, and unpickled ones would not know to copy first.

**Test.** `tests/runtime/test_shared_memory.py`.
