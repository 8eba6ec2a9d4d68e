# A restart that overlaps its parts

## The problem

After a machine with members fell silent, a stress test took about 10 s until the gang was past its last step. Everything happened in turn: the gang gave up, the death was declared, the old lease ran out, and only then were machines chosen, processes started and the checkpoint fetched.

## Where the time went

`python -m benchmarks.faults.storm --stable --case members` loses four members' machines, one after another. This is its first measurement, at a load of 45 on 32 cores.

| Seconds after the loss | |
|---|---|
| 2.6 | The gang gives up. The program then asks whether the link is down, which takes until the death or 2 s |
| 3.5 | The death is declared |
| 4.5 to 4.8 | The lease is over, and the next generation is granted |
| 6.8 to 7.7 | Its processes have started |
| 7.7 to 8.8 | The first step |
| 8.0 to 10.1 | It is past its last step |

**Over 2 s of that was the measurement's own fault.** The storm's stores are tiny, so it has a hook that keeps nodes' libraries loaded as real nodes do. The hook never took effect, since a node replaces its command's process. And the shell forbade `.pyc` files, so every process compiled its source.
With both mended, the old code took 6.0 to 8.4 s. We had taken the slow start for the cost of forking, which is 10 ms.

**The floor is 4.5 s,** which is the lease from the last heartbeat. The user's imports and set-up come on top, and the steps since the checkpoint, since none of those may run while an old member could still write a file.

## Options

| Option | Verdict |
|---|---|
| A shorter lease, or an earlier verdict | No. A stall of 3 s must not cost a node |
| Go on from the survivors' memory | They have their own ranks' state, and nothing shows that the lost ranks' was the same. That is what replicas are for |
| Only name the likely nodes early, and have them warm up | It leaves the admission alone, but a second way to fetch a checkpoint is needed, and the guess may be wrong |
| **Grant the generation at once, and hold its members before the first thing that is the user's** | Built |

The controller grants an *early* generation for at most 5 s before the old lease ends, and not while the network may be split. Its members fork, connect and fetch their state. They unpickle nothing and touch no file until the driver has the answer to `AwaitStart`.
That answer needs what the admission used to need: the lease is over, and every other old node has [confirmed the order](bugs/a-heartbeat-passed-for-a-members-end.md) to end its members. It also confirms the term, that the generation is live, and that its checkpoint is the newest.
A new leader cannot know the old members' nodes, so it waits for the lease of any node that does not report, and for an answer from any that reports an old lease.

Three things had to follow, since the lost node still counts as alive when the gang is placed:

- The gang keeps off nodes whose heartbeats are late, if the others suffice. At first such a node only counted as troubled. The pair that could not talk then still counted, and half the time its sound end was left.
- Readers are not told of a late holder of the checkpoint while it has another, and the saver passes over one. A read would have waited 3 s for it.
- The program checks the link in the background.

## Cold nodes

A restart often chose the machine that had just replaced the lost one, which was still importing. That took 1.7 and 3.1 s in two of four restarts. A restart now passes over nodes that joined in the last 10 s, if the others suffice.
And nodes were told to load PyTorch only when `train` began, so under churn ever more of them had not, at [3.6 s each](restarts.md). A node that joins is now told too.
A module that names `dl.Gang` imported the rest of Drumline in each member, and the warm parent now has that.

## The steps that are done twice

The pace of checkpoints followed only the gang's own losses, so the first loss cost a calm night's interval, and a lost program's successor had forgotten them all. At a load of 110, three successors did 4 to 8 s of steps again.
The pace now also counts every death in the cluster, by the gang's share of the slots, and a successor starts from its run's age and its number of generations.

## Measured

Seconds until the gang was past its last step, for four losses in each run. Old and new ran in turn at loads of 36 to 84, both with the mended hook. All ended with the same bits.

| Before | After |
|---|---|
| 7.4, 7.9, 7.0, 7.0 | 8.8, 6.1, 6.1, 5.7 |
| 6.7, 6.0, 6.0, 6.4 | 5.8, 5.9, 6.3, 6.5 |
| 8.4, 7.3, 8.2, 7.8 | 7.6, 6.0, 6.0, 5.5 |

The medians are 7.2 and 6.1 s. The two slow ones after are a run's first loss, when nothing had yet shortened the interval of checkpoints. The changes were not timed apart, except that the early start alone left nothing but the user's code after the lease in the two of four restarts that had no cold node.

## What is still in the way

- **A lost program costs about 2 s more than a lost member:** 8.4, 7.6 and 8.0 s at a load of 2 to 30. Its successor starts only after the lease. Stacks taken every 40 ms show 0.3 s until it has its job's log, 1.1 s of imports, 0.5 s to plan and adopt its rows, and 0.6 s until the first step.
  Starting it at the death would hide 1.2 s, but only with its libraries. Those read the environment as they load, and a stored call first takes on its step's. So it would have to guess that nothing they read has changed. A [stable node](../docs/operations.md#stable-nodes) avoids the loss.
- Checkpoints are repaired while the program is away, since the controller does that. Second copies of rows are not.
- After the lease, a member waits 0.2 s for its file supervisor to start, which could begin early too.
- With replicas under a loss every 5 s, a run went 28 s without a checkpoint, since each lost twin holds them back until its successor has been compared.

## The late checkpoints of the run on 300 machines

In [that run](where-the-time-goes.md), the first checkpoint after the restart came after 33 s. It was of step 1,631, the last that the lost generation had recorded, because lost steps are compared before anything newer is saved. Until then there was no new work to lose.
The checkpoint before the loss was 9 s old because a run spends at most a quarter of its time saving, and its early saves were slow. Why they were slow is not known. The first holds the dataset's whole record, and the program's profile has no sample in the saver, so it was probably waiting for the holders.

## The storm on a quiet host

`benchmarks.faults.storm --seconds 70 --stable --case churn-10`, in alternating runs, before this and [the work on quiet nodes](quiet-nodes.md) (a1e12816) and after (3099a3c2). Each run ended with its clean run's bits.

| | First | Second | Third |
|---|---|---|---|
| Before: pace, and the gang's restarts | 70%, 4 | 93%, 0 | 94%, 0 |
| After | 91%, 0 | 90%, 1 | 88%, 1 |

The pace follows how many losses happen to hit the gang, so runs this short show no gain. The changes were not timed one by one. The clean runs took 83 to 85 s on both.

Against 0.7.0, with the same storm and in alternating runs:

| | First | Second | Third | The host's CPU, s |
|---|---|---|---|---|
| `churn-5`, 0.7.0: pace, and restarts | 69%, 1 | 69%, 3 | 65%, 4 | 362 to 398 |
| `churn-5`, 48380965 | 85%, 1 | 72%, 3 | 74%, 4 | 390 to 445 |
| `churn-10`, 0.7.0 | 84%, 1 | 88%, 0 | 85%, 0 | 286 to 298 |
| `churn-10`, 443e04b2 | 94%, 0 | 83%, 2 | 84%, 2 | 337 to 356 |

**The median misses both targets, of 75 and 85%, by a point.** At an equal count of restarts the pace is 3 to 16 points better. A quiet host gave 0.7.0 far more than the 51 to 53% of a busy one.
The new code used 5 to 17% more CPU, and its one clean run took 82.1 s against 78.6, which also flatters its pace. Neither was traced.
