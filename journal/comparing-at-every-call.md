# Comparing large values at every call

**The problem.** A burst of calls compared large lists, arrays and libraries' objects only at its ends, and a worker only within 5% of its time.
Two tests that were marked as expected to fail showed tasks that got an old value, or an earlier task's change.

| Option | Result |
|---|---|
| Ask the kernel which pages were written | Not built. Soft-dirty bits are reset for the whole process, `userfaultfd` is often forbidden, and neither knows which pages a library's object has |
| Trust an array's read-only flag | An earlier view still writes. Only an array over `bytes` is exempt |
| Learn from workers which modules a function imports | Not built. The next call may take another branch, and the value at that call is gone by then |
| Compare everything at every call | Right, but a module's table slows tasks that have nothing to do with it |
| **The same, except for tasks that cannot reach a module** | Chosen. Such a task holds only the script's code, data and a few harmless libraries, and has plain arguments. Doubt means comparing |

**Rates.** No-op tasks a second in bursts of 2,000, on one node of 3 slots of a shared host. Each figure is the range of three bursts in one process, with the old and new code in turns.

| A module holds | Task does not use it: before | After | Task uses it: before | After |
|---|---|---|---|---|
| A number | 23,600 to 29,600 | 34,000 to 36,100 | 27,300 to 29,600 | 34,000 to 37,800 |
| A list of 100,000 | 29,000 to 35,400 | 32,100 to 47,500 | 30,400 to 31,800 | 9,500 to 11,000 |
| An array of 8 MB | 18,500 to 23,800 | 34,300 to 47,300 | 18,000 to 22,500 | 4,900 to 5,700 |
| The same over `bytes` | 22,500 to 39,300 | 43,400 to 69,800 | 18,300 to 19,800 | 24,900 to 33,800 |
| A Polars frame of 8 MB (bursts of 200 if used) | 17,500 to 23,000 | 35,300 to 47,900 | 3,700 to 3,800 | 3,300 to 4,100 |

Pickling the frame at each call gave 56 to 75 a second, so its Arrow buffers are hashed in place. A long list is compared by the addresses in its own array, without a visit to its items.
