# A node watches its workers' memory

## The problem

Batch work and a gang share machines. In 0.5.0 nothing looked at their memory, and every worker had the same score with the kernel's OOM killer.
So the kernel killed the largest process, which could well be a member. A task that died for its neighbours' sake ran again beside as many.

## Whom to end

| Option | Result |
|---|---|
| Only grade the kernel's scores | Kept as the last resort. But the kernel acts after it has dropped all caches, which slows the gang first, and the program learns no peak |
| A control group for each worker | Not built. It needs rights that a node in a container lacks |
| The newest batch task | Not built. Its slot gets a newer one at once, so an old task that grows would never be chosen |
| **The newest batch task that is at least as large as their mean** | A gang with `max_restarts=0` outlived a job that took ever more |

The node acts when under 5% is left. A machine may be that full for good, and small tasks ran well on it before. So the tasks must also hold more than is left.
Members and actors are never ended within the margin, since one that fits in 97% of a machine must keep running.

The pause between looks is the time in which all workers together could reach the margin, from 20 ms to 1 s. Resident sizes count a fork's common pages once for each process,
so the node reads the exact shares before it ends anything for its own limit.

## More room

| Option | Result |
|---|---|
| Memory as a second resource in the controller | Not built. Placement, fair shares, preemption and admission would all need two dimensions |
| The node keeps the dead worker's slot for a while | Not built. The slot would count against its job, and hold up a gang |
| **The task gets more slots** | Eight tasks of 500 MB finish on two nodes of four slots and 1,000 MB |

The slots at least double each time, so this ends, and such an end is no strike against the task. A task within its slots' share first tries another node: otherwise one node
that is short of memory for other reasons would make tasks larger everywhere.

The engine's executors all have one size at a time, so the scheduler still gives any task to any executor. The price is that one large task has the others wait for a large executor too, until it has finished.

## Not tested

The tests use `--memory-limit`, and made-up files for control groups. No test has run under a real control group's limit, or on a machine that was really full.

## Asking for memory

| Option | Result |
|---|---|
| Count bytes beside slots, as a second resource | Not built. Work that names no memory would count as none, so it would crowd out the work that does. Revoking, lending, claims and the gang queue would each need a second dimension |
| The program turns bytes into slots | Not built. One number is wrong on nodes of different sizes, and for nodes that join later |
| **The controller turns bytes into slots for each node** | All that holds for slots, such as all-or-none admission and even shares, holds for memory. The cost is rounding up, and idle cores beside a large worker |

A gang has one number of slots for each member, since moves swap members between nodes. Executors have one size at a time, so while a function that asks for memory has tasks, the job's other stages run on large executors too.
