# What limited one host at 1,000 nodes, and what leaked in an hour

Figures are single runs on a 32-core host, half of which was busy with other work. `docs/performance.md` has today's.

## What did not need fixing

I expected false deaths and a controller swamped by leases. Neither happened. The first run at 1,000 nodes started in
11 s, ran gangs of 64 and 256 on 0.25 GB of logs, lost 30 nodes and kept its bits. No run at any size declared a live node
dead, with the host's load average at up to 370. The 12 s of silence that a host of 1,000 is allowed had been only
reasoned. It is enough; how much less would do was not measured.

## 1. Executors that had slots but no cores

With 8 GB of logs, the first step came after 31 s and the host lost 56 to 66 GB. The engine took a slot for each of a
stage's 257 tasks. Each was on a node of its own, so it imported Polars cold, took over 100 MB, and then had to dial each of
248 nodes for its pieces. With 32 cores, none of that could finish anything sooner.

| 300 nodes on 16 cores, 8 GB, a gang of 16 | First step | Host memory |
|---|---|---|
| An executor for each task | 32.8 s | 41 GB |
| At most 32 | 9.5 s | 9 GB |

Nodes now report their host's cores, and `data/scheduler/capacity.py` counts no more than two executors for each. At 1,000
nodes the first step went from 31 to 18 s, and the memory from 56 to 32 GB. The bits did not change, since blocks do not depend
on the cluster. Not built:

- **A limit in the controller,** which would cover tasks and several jobs too. But a slot would stop meaning a slot:
  80 tasks that wait for each other, or for a network, are entitled to 80 workers on any number of cores.
- **One warm parent for the whole host.** It would remove the cold imports, but logical nodes would share memory, and the host
  would stop being a model of a cluster.

The cost: the rows sit on 64 small stores, not 257, so more of them spill. The limit never falls below 32 or one node's
slots, so that someone who asks for many slots on few cores gets them. It is for each job, so 20 jobs can still start 20 times as many.

What remains is cold starts and cores: 256 members each import the libraries, and then take turns on 32 cores.

## 2. Polling etcd

With one controller the idle leader took 0.13 to 0.16 of a core, so the target seemed met. With three it took **0.39**.
I blamed the heartbeats, until a cluster of two nodes showed 0.17 in each of the three controllers: 0.09 in Python and 0.08 in
etcd. Each asked its member for its state and the head ten times a second, over HTTPS and the JSON gateway.

Those answers matter only when someone may have to take over or rejoin, and the controllers' own reports, which are cheap, say
when that is. So a controller now polls once a second while all three serve and the head's leader reports that term, and
goes back to ten a second within 0.1 s otherwise. Safety never rested on the polling: each write compares the head. A leader
whose etcd member freezes finds out up to 1 s later. Failover under 1,000 nodes took 2.5 s before and 2.8 s after.

## 3. Heartbeats on a crowded host

1,000 idle nodes took 1.0 to 1.4 cores between them, to beat twice a second, for a leader that would wait 12 s for any of
them. The leader's answer now tells a node to rest 1 ms longer for each neighbour. The nodes take 0.5 to 0.6 cores, and the
leader 0.08, or 0.15 with etcd. The leader remembers the rest that it granted: otherwise the survivor of a host that lost all
its other nodes would be judged by the 2 s limit in the middle of a long rest. 1,000 real machines still beat twice a second,
so their leader should cost what ours did before.

## 4. Twenty jobs

Nothing needed changing. The first measure, slots held while a job waits, reads 98 to 100%, but a held slot may be starting a
worker or waiting for rows. So the benchmark also divides the time that the users' code slept by all slot time: 92 to 93%.

## 5. The soak

A restart hides a leak, so faults spare some daemons from death, and only those that lived through the second half are judged.

| Seen | Cause | Fix |
|---|---|---|
| In 4 minutes, a surviving node went from 50 descriptors to 64 | Idle sockets were checked only when their address was asked for, and a restarted node has a new one. The cache held up to 128 | A miss closes every socket that has hung up |
| 3 of 337 jobs: `submit` failed with "could not be stored on two live machines" | A holder was declared dead between the copy and the controller's record, and nothing tried again | It stores the program again if a holder has gone |
| By reading: daemons' logs had no limit, and programs' logs only a count | | 2 MB for each daemon; 1 GB of ended programs' logs for each node |

Two things looked like leaks and were not. A node's threads went from 5 to 7, and its heap up by 2 MB: pools of disk threads fill
as the busiest moment needs, up to a fixed size. And a refused program's copy stayed on a node for five minutes, which is how
long the controller waits for a `Submit` that may still come. The first hour's run was stopped after 25 minutes for the
`submit` fix, and started again from the beginning.

That hour (commit 06e4082) passed, but two curves were still rising at its end, so each was looked at on its own.

- **The nodes' heaps,** by about 1 KB a job. `tracemalloc` in a node, over two spells of 125 jobs without faults, showed live objects
  growing by about 150 bytes a job. A third is the ids of ended jobs, of which 1,024 are kept. Another third is 67-byte strings
  made when a text file is opened, which I take to be held by CPython's method cache, of fixed size. The rest of the 1 KB is not in
  Python objects. Fragmentation is my guess, and only a longer run would show that it stops.
- **etcd's memory,** from 55 to 72 MB. It keeps Raft's entries until a snapshot. Under 12,500 quick writes it rose from 42 to 59 MB
  at the 10,000th, and then fell to 55.
