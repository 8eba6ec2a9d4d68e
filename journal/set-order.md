# The order of a restored set

## The problem

A pickle holds a set's members, and unpickling adds them to a new table. We made 3,000 sets by up to 300 random calls of `add`,
`discard` and `pop`. On Python 3.11, 2,633 of them iterated in another order after a round trip through `pickle`, and 2,934
behaved differently within 100 further calls. So `list(s)`, `s.pop()` and a sum of floats could all change with a restart.

## The options

Only the last was built. The others were rejected by argument.

| Option | Why not |
|---|---|
| Tell users to sort | The result is still wrong for those who do not |
| Rebuild the live set at each snapshot, so that it equals its copy | Snapshots follow the clock, so runs without faults would differ |
| Search for calls of `add` and `discard` that give the same table | A frozenset has no such calls, and the search must still read the table |
| **Save the table's layout, and write it back through `ctypes`** | Chosen |

A set's future depends on its table's size, the slot of each member, the slots of removed members, and where `pop` last
stopped. The layout is two bits for each slot. A restore lets `pickle` build the set, and then moves the entries that are
already there, so no reference count changes. If a member can then not be found, its hash has changed, and the old table goes
back. None of the 3,000 sets differed after that, on each of Python 3.11, 3.12, 3.13 and 3.14.

## Three other causes

- **Hash seeds.** Workers had seed 0 only if the node's shell had not set another. They now always have it.
- **Sets that arrive with the function,** including a literal such as `{"a", "b"}` in its code, were filled in the order of
  the program's own random seed. That changed with every `resume=True`. A member now lays them out in the order of their hashes. Sets of
  numbers never had this fault, and are left alone so that older runs keep their bits.
- **Members hashed by address.** The baseline named a set's member by its place, which is another object's in a new process. One
  member's changes could thus be restored into another. No path leads through such a set now. Its members are named by another
  path, or else saved by value. Its order cannot be restored, and only the check of repeated steps guards that.

## The cost

The C pickler calls no hook for a set, except `persistent_id`, which it would call for every number too. So the sets of
tracked state are found in the pickler's memo afterwards. We expected that to be cheap, but copying the memo added 11 to 15% to
the pickling of small tensors. A quick walk now rules sets out for a usual `state_dict`, and some repeated work elsewhere in a snapshot was removed.

The table has the least CPU time of a snapshot in microseconds, for tracked models with Adam. Each of three pairs of runs shared one
core of a very busy host, so compare within a pair.

| Model | Before | After |
|---|---|---|
| 2 small layers | 1,050; 710; 739 | 1,190; 742; 758 |
| 100 small layers | 35,978; 22,762; 23,672 | 33,450; 21,936; 22,123 |
| 100 MB in 8 layers | 10,334; 6,553; 8,411 | 10,411; 6,930; 8,326 |

The smallest model pays 20 to 140 µs more, at most twice a second by default. Steps run no new code.
