# Where a private cluster keeps named runs

**Problem.** With no cluster started, `dl.train(name=...)` reported saved checkpoints, and the private cluster deleted
them with its temporary folder. A newcomer who pressed Ctrl-C and then passed `resume=True` had nothing to resume.

The cluster usually starts before any name is known, since preprocessing comes first. Programs also run side by side, as
a notebook and a script do, and each has had a cluster to itself. Only the chosen option was built.

| Option | Verdict |
|---|---|
| Refuse a name on a private cluster, or warn | Breaks the tutorial, or still loses the work |
| Start the default cluster on demand, and share it | One set of names. But a script would get the environment and the Python of whichever program came first, and queue for its slots |
| One fixed folder, with a temporary one when it is busy | An idle notebook would bring the loss back |
| Always a new cluster, which imports the checkpoint on a resume | The cleanest for users. But a checkpoint is a record in the controller as well as files under a run's id, and ids repeat between clusters. It needs a second way to open a run |
| **A lasting folder for each program at a time, and a note of the names in each** | Chosen. Resuming is a restart of a cluster, which the fault tests already cover |

A program locks the most recently used free folder, or makes one. A folder with no named run is removed as before, so
people who name no runs collect nothing. Programs that run one after another use one folder. Otherwise the notes say where a
name's newest run began, and that call gets a session on that folder. Without the notes, a resume could find an older
run of the same name in its own folder, and continue the wrong model in silence.

**A killed program.** Its daemons take a moment to end, and a program that is started at once must not take them for a
live cluster. So there are two locks. The program holds the first, and the next program passes over a folder where that is
held. The sweeper also holds the second, and the next program waits for it. A resume after `kill -9` then waits up to
10 s more, until the controller gives up on the old job's program.

**A bad folder** that is damaged or was restored from a backup would stop every program of that user. It is passed
over, and only a call that asks for one of its runs gets the error.

**Cost.** Connecting took 0.33 s with a new folder, and 0.31 s and 0.41 s with a kept one, on a busy 32-core host. Spill
files now go under the home folder. A resume that has to go to another folder cannot use what the program has materialized.

**Clusters of a given size** at first kept nothing and said so, which still lost the work of anyone who copied
`dl.connect(nodes=2)` from an example. They now use the same folders. A folder can gain nodes but not lose any, since its nodes hold
the copies. So a program passes over larger folders, and reaches their runs as it does those of a busy one.
