# What a controller does in one turn

**Problem.** With a backup, [a sweep unseated one leader after another](bugs/a-sweep-unseated-every-leader.md), and [a large log ended the controller](bugs/a-large-log-ended-the-controller.md). Both came from work that grew with a job's size or the cluster's age, done in one turn of the loop or sent in one message.

**The rules now.**

- Runs have indices by name, by parent and by being unconfirmed. Each save of a record updates them, so no caller can forget to.
- A held request may name a topic. It is asked again when that is woken, and 20 of a topic are at each tick, so that they notice the time. A request for a copy waits for the next listing.
- A decision about the backup looks at 32 names that have changed, and at 32 of the rest in turn. So a missed change costs time, and never a copy. A sync goes through 500 names in a turn.
- The agent makes copies one after another for four times as long as its last listing took, and then lists again. A listing is still the only proof of a copy.
- A job's log moves in pieces of 8 MiB. `submit` follows a job without asking for any run, and a whole status is gathered over several turns.

| Option | Verdict |
|---|---|
| Give the agent a batch of copies in one order | A batch of large checkpoints would hold up an urgent copy, and only one artifact is spared from pruning at a time |
| List only the folders that an order touched | It would make a listing's cost flat too. But all that is judged from a listing would have to be kept up by changes. Not built: the agent's own time to list limits how often the controller reads one |
| Keep a log as one file, put together by the agent | It needs three times the log in memory, and one request to S3 of up to 1 GiB |
| Fall back on the last log if the newest lacks its first part | A lost file would then bring back an older log. A mark says instead that the newest is still being written |

**Measured** with `benchmarks/scale/old_cluster.py --files 100`, once each, on a host with a load of 80 on 32 cores. The sweep has 100 calls, and there are three controllers.

| Earlier runs in the backup | The leader's CPU | Changes of leader |
|---|---|---|
| 0 | 10.5 s | 0 |
| 30,000 | 16.3 s | 0 |

0.8.0 changed its leader 26 times with 2,600 earlier runs.

**What still grows.** A listing and its comparison take one message and one turn for all copies in the backup. So does a node's report for all that it holds. The reply with a whole status has every run, and is refused past 256 MiB.
