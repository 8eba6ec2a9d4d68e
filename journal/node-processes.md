# How a node starts, watches and ends its processes

Figures are from a 32-core VM that was doing other work, with Python 3.11.

## Starting: a warm parent

Starting the parent and importing NumPy, Polars and PyArrow takes 0.37 s, or 0.73 s when Python may not cache
bytecode. `StartWorker` on a warm parent took 4.6 to 6.0 ms (medians of 29, in four runs), and the new
worker had 4 MB of its own. The parent costs 90 MB resident, 36 MB of it private, which an idle node's 30 MB
cannot hold. So it starts at boot only beside a store of 128 MB or more. On a smaller node it starts when a
lease is assigned, and ends 10 s after the last one.

The parent opens the worker's port before it forks, so the answer does not wait for the child to run.

## Watching: the node does it, not the parent

The obvious design has the parent `waitpid` and forward exits and stops, with `PR_SET_PDEATHSIG` in workers.
I did not build it. Reasoning: a killed parent would take a running gang with it, a stopped one would hide
every exit, and submitted programs would need a second mechanism.

Instead the node holds a pidfd for each process, reads the exit code from the zombie's `/proc` entry, and only
then lets the parent reap it. The node is a subreaper, so if the parent dies its workers simply pass to the node.
A test of this found a race: a fork sent to a parent that had just been killed failed. It is now retried once.

**Stopped or paused?** The node reads each process's state every 0.25 s and kills one found stopped three times
running. It counts checks rather than time, so a pause of the whole node, in which no checks happen, kills
nothing. A worker that holds the interpreter lock is running as far as the kernel can tell, so no heartbeat
from workers is needed, and no thread in them.

**Memory kills** look like any SIGKILL. The node calls it a memory kill if the machine's `oom_kill` counter rose
during the worker's life. That can mislabel, but changes only the message.

## Ending: the kernel kills the group

`PR_SET_PDEATHSIG` does not reach a worker's children, and a watchdog process for each of 1,000 nodes costs
pids and memory. The node instead holds both ends of a pipe, each with `O_ASYNC`, its process group as owner
and SIGKILL as the signal. However the node ends, closing one end kills the group.

Workers and programs are subreapers too. So any child that the node does not recognise was left by one that has
ended, and is killed, even if it called `setsid`. One gap remains: a process that left the group survives a
SIGKILL of the node itself. Only a cgroup or PID namespace would close it; under systemd the unit's cgroup does.

## An idle node

| Change | Resident, MB | Threads |
|---|---|---|
| First version | 32.8 | 6 |
| `malloc_trim` after imports, and one libuv thread | 31.4 | 3 |
| Package versions read in a short-lived child, `zipfile` loaded on use | 29.8 | 3 |
| No `bz2`, `lzma`, `secrets` or OpenSSL's hashes, from 29.5-30.2 on later code | 28.5-28.9 | 3 |

`shutil` and `hmac` load the compressors and those hashes if they can, so the node's entry point marks them as missing. `ssl` costs 4 MB, but
uvloop cannot do without it. About half of the total is private; the rest is libraries that all nodes of a host share. It registers 0.2 s after
launch and uses 0.15% of a core. The extra threads were libuv's pool, which uvloop starts to resolve even a
numeric address. I first blamed 7 MB on importing `typing_extensions`; it was the compiler's garbage, with bytecode
caching off. The heartbeat doubles as the link's ping, so an idle node sends two messages a second, not four.
