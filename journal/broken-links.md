# Broken links and long outages

## The problem

With real faults between network namespaces, 0.3.0 gave no wrong answer, but lost jobs that it should have kept. Eight seconds
of resets, or one cut link, used up all restarts. A node stayed dead for a minute after its link was repaired. A restart hung
if only large packets were lost. A leader that was cut off from its peers got every node declared dead. A submitted job failed after
120 s without a leader. The fault suite had missed these: its cuts were short and total, and its gang had nodes to spare.

The options that lost below were rejected by reasoning, and not built.

## A link that is down

Placement avoided troubled nodes only if the gang fitted without them, so a gang that needed them went straight back.

| Option | Verdict |
|---|---|
| Never use a link that has failed | One glitch would shrink the gang for the whole job, or end it |
| Forget a failure after some seconds | Each guess costs a generation. A node with many broken links is found out only if failures are remembered together |
| Do not count such restarts | A blocked port would restart the gang for ever |
| **Probe the link, and tell the controller while it is down** | Chosen. A wait uses no restarts, and ends when the probe passes |

The driver asks one node to echo bytes through the other. It does so before the next admission, so a false suspicion shrinks nothing.
Only links whose members have complained are probed, so nothing grows with pairs of nodes. A probe has 9,000 bytes, both ways:
the old small ones passed a wrong MTU, and that was the silent hang. For 300 nodes the driver sends 1.4 MB/s of them.

The old preference stays for links that failed once. It covers flapping, and faults that touch only the workers' ports.
Restarts without a checkpoint now wait 21 s in all, and not 4.5 s. The longest pause is 5 s, so that it cannot spoil a recovery.

A start's deadline is 120 s since any member last started or connected. It is long because a cold import of PyTorch can be, and the probes
deal with links much sooner. Restoring state is not under it: that grows with the model, and each read has its own limit on silence.

## TCP's backoff

TCP doubles its wait after each loss, up to two minutes, so a connection notices a repair about as late as the cut was long.

| Option | Verdict |
|---|---|
| `TCP_USER_TIMEOUT` | It also ends a connection to a busy or paused process whose buffer is full |
| Hang up on a silent leader | The controller takes that for a death, so a slow leader would lose its nodes |
| **Replace the connection if the leader answers a new one, and still not the old** | Chosen for nodes and commands. After a cut of 56 s, the gang ran 3 s after the repair |
| **`TCP_RTO_MAX_MS` of 2 s on every socket** | Chosen too, but it needs Linux 6.15. With both, the same case took under 1 s |

Programs keep their connection, because the controller ends their leases with it. Telling a reset from a killed program would need
a grace period, in which a killed program's slots would stay taken. So a reset between the leader and a program that was not
submitted still ends that job. Pooled connections are retired after a timeout. Links to nodes, between members, between controllers
and to stores already had limits on silence.

## A leader without its peers

It answered heartbeats until it stepped down, 5 s after its first failed read. Nodes look for a successor only when their leader is silent,
and the successor, elected after 2.6 s, waits 3 s for them.

| Option | Verdict |
|---|---|
| The successor waits longer | Every loss of a machine with both a leader and a member would cost that much more |
| Step down sooner | An ordinary election in etcd would end the term |
| Only stop answering heartbeats | The old leader would take each node that leaves for dead, and end its gang on the nodes that have not left yet |
| **Act as if paused** | Chosen. Inputs queue and the clock stands still, once no quorum has answered for 0.6 s, or 1.6 s while all peers report well |

A paused leader is a fault that the simulator and the suite already cover.

## What the simulator found

A node whose link lets it connect and then resets joined several times a second. Each join took a gang or a submitted program, and each
reset cost a restart: 14 of the first 1,000 seeds failed. Backing off the rejoins enough would have broken the limit of 5 s after a repair.
Instead, a node that loses its leader within 5 s of rejoining holds its next connection for 2 s before it registers. None of 1,500 failed then.

## The runs

| Run | Seeds passed | Faults | Slowest recovery after a repair |
|---|---|---|---|
| `random_runs --links --epochs 3` | 90 of 90 | 233 | 5.4 s, of 70 |
| `random_runs --links --resizes --epochs 3` | 16 of 16 | 40 | 2.3 s, of 13 |
| `random_runs --epochs 3` | 30 of 30 | 109 | |
| The simulator, with broken links in every sixth seed | 6,000 of 6,000 | | Within 20 s |

The host of 32 cores had a load of 20 to 80. The first 30 seeds ran before the bound on TCP's backoff was added. While a fault was still in force,
the longest stall was 20.2 s, in a seed that lost large packets. The simulator's links between nodes are a model: there, the kinds differ only
in how soon they are noticed.

## Three generations with 2 ms of delay

A test of a slow network restarted its gang twice on a busy host. With 8 busy loops on its 3 cores, that came back in one of two runs: three or four nodes fell
silent together, twice. The delay is made by a Python process that forwards every frame, and it ran in pytest's session. Linux shares the CPU between
sessions, and each daemon has its own, so the switch got a fraction of what any daemon did.

On 2 cores with 8 busy loops, half of them in pytest's session, it held frames for up to 5.0 s, and a node was declared dead. In a session of its own, the worst was
0.35 s. That is one run of each. The network really had stopped, and the restarts were right. The switch now has its own session, and the test is unchanged.
