# Starting and ending processes on one host

Code: `src/drumline/launch/`. Times are from one 32-core host that was running other tests, with no cached bytecode for
Drumline's own modules.

## No supervisor, and no fork server for a few nodes

The targets were 8 nodes in 2 s and 1,000 in 30 s. Forking nodes from one warm process would be quickest, but each would
inherit the launcher's modules, and a node on one host would no longer start as it does on many. So the plain way was
measured first: one `python -m drumline.node` each. It took 0.70 to 0.75 s for 8 nodes (3 runs) and 12.0 s for 1,000
(1 run), with no node declared dead. The fork server was not built then. Clusters of 32 nodes or more
[now have one](start-up.md).

`up` waits for as long as processes keep becoming ready, not for a fixed time, and fails at once with the end of the log
if one exits. It compares pids with those in the leader's status, since a restarted node can still be listed as alive
under its old one.

## Finding a process again

A pid file may outlive its process, and even a reboot. The choices, by reasoning:

| Option | Verdict |
|---|---|
| A lock that the daemon holds | Its forked workers hold it too, and it does not prove the pid |
| Creation time as a date | Depends on the boot time, which moves when the clock is set |
| The command line | Empty for a moment during `exec` |
| Start in ticks since boot, with the boot's id | Chosen |

## Ports that survive a restart

Nodes and programs keep a controller's address, so it must get its port back. A port from the kernel's own range could go
to any outgoing connection while the controller is down, and 1,000 nodes that keep reconnecting make many of those. So
ports are drawn at random from outside that range.

That leaves other clusters, such as parallel tests, choosing the port of a controller that is down. A registry in `/tmp`
would leave files behind after `kill -9`. Instead every daemon inherits an abstract Unix socket whose name lists the
cluster's ports, and the chooser reads `/proc/net/unix`. The claim lasts exactly as long as any of the daemons.

## A private cluster and `kill -9`

Only the program holds the write end of a pipe, and the daemons end when it closes. The kernel's parent-death signal was
not used, because it follows the *thread* that started the child, and `dl.connect()` may be called from any. Three gaps
were left, and each has a test:

- A paused node cannot read the pipe, and no daemon can remove the whole folder. A small sweeper waits on the same pipe,
  and does both.
- A child that the program forks would hold the pipe open, so it closes its copy at the fork.
- A daemon that is still starting has no pid file, and could make its folder again after the sweep. All daemons hold a
  second pipe, and the sweeper waits for that to close.

If the sweeper is killed together with the program, the daemons still end, but the folder stays.

## Under real systemd

The guide was followed on four `systemd-nspawn` containers (Debian 12, systemd 252), each with its own network. A submitted
job kept its bits through `stop`, `restart` and `kill -9` of nodes, controllers and etcd, the reboot of one host and of all four,
and a boot with the address 25 s late. The units had been checked before only by running their commands as root. That hid two bugs:

- A program submitted from a folder that the service's user may not enter, such as a home, failed to start ten times.
- systemd signals a unit's processes all at once. A program that exits with 0 on SIGTERM counted as finished if its node was
  slow enough to see that exit. Six plain restarts never showed it, and pausing the node did. A stopping node now reports no
  ends, and its unit has `KillMode=mixed`.

The containers had no memory controller, so `OOMPolicy` is untested.

## Bounding a program's log

Trimming the file in place, as the daemons do, moves the offsets that `logs --follow` holds. Punching holes keeps them, but needs
the file system's help, and bounds nothing between two checks. So the program writes to a pipe, and a thread of the node
copies it to files that are named by their first offset.
