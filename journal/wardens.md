# Ending the processes of a paused machine

Members and submitted programs write the user's files directly. One that is paused, replaced and then woken must not run again. No code of ours can be relied on to run first when a machine wakes,
so the kernel has to do it, as it does for [a dropped copy](copies.md#a-dropped-leader-and-files).

A node starts a warden before it runs such a process. The warden holds one end of a pipe for each, and a timer that kills the warden. The node puts the timer off four times a second. If it does not, the warden
ends, the pipes close, and the kernel kills their owners. The controller tells each node the lease's length, and after a silence holds back the next generation or attempt until the lease is over.

| Design | Why not |
|---|---|
| A timer in each process, put off by a thread | User code that holds the interpreter's lock would be killed |
| The timer in the node itself | A node that was paused would never rejoin, unless something restarts it |
| Renewing only while a leader answers | Every gang would end in an outage of the controllers |
| Holding a process in a signal handler until its node has rejoined | It would spare a suspended host its restart, but native code and other threads write on meanwhile |
| One pipe for all | Whether closing one reader signals the others depends on the kernel |
| Guarding tasks and actors on a lone host too | Nothing is replaced while it is suspended, and it would lose its actors' state, which cannot be made again |

The lease is 2 s longer than the controller's present limit on silence. So it ends nothing on a node that counts as alive, unless the controller stood still as well.

By the constants, a successor starts 4.75 s after the last heartbeat in place of 2 s. That covers the next heartbeat's 0.5 s, the lease, and 0.25 s for the kernel. A node that is killed closes its connection,
and nothing waits. A destroyed machine looks like a paused one, so it costs the 2.75 s too. Each busy node has one more small Python process.

A node that wakes between its death and its lease's end lets its old processes run until it has rejoined, which normally takes milliseconds. Their successors have not started by then.
It used to renew its lease in that moment, and if it then stalled again, they outlived the wait. So with under 2.5 s of the lease left, only a leader's answer renews it, from the moment of asking.
That [cost a node its workers](bugs/short-stall-without-a-leader.md) for a stall of 1.5 s while no controller led, so half a second of prompt turns now renews it too.

The tests in which a zombie must wake and be refused by number now hold the pipes open (`Cluster.freeze`), as on a virtual machine whose clock stops. Otherwise they would pass without a zombie.
The simulator's programs did not tell `OpenRun` of their `min_workers`, as real ones do. With the wait, one seed opened its run after a node had been removed, and was rightly refused. They now tell it.

An independent check (a model) judged which late writes are limits. A cut-off node, a frozen clock and a dataset's function are. Two are bugs, since a pause may cost only time and the kernel offers a way.

## A lone host, and a child that has just begun

On a lone host, the leader kills all descendants of a node that it declares dead, once that is durable and before it tells anyone. Asking another node would add a message that can be late.
An empty file in the node's folder names its kernel, pid namespace, user, pid and start, so no other process is taken for it. A node that the leader cannot signal guards all of its workers, as on several hosts.
The price is that such containers lose their actors when their whole host is suspended.

A process group for each worker would take a new child along, but the manual promises that a node's group holds all of its processes. So where all workers are guarded, the warden's end
also sends that group a real-time signal, which only the node handles. A stopped child dies of it as it wakes, before it runs. Warm parents die too and are started again, and so would a `tee` in the node's pipeline, for good.
The search stays for children that leave the group. One that does so within half a second of a pause runs until its woken node kills it. A pid namespace would hold it, but needs a privilege and changes pids.
An independent check (a model) judged that a bug, not a limit: `seccomp`, which already follows opens, could hold `setsid` and `setpgid` until the warden has tied the caller.

The leader's kill also reached the tests' paused and cut-off machines, network namespaces included, so no zombie of theirs was left to fence. Pauses and cuts in tests now hide the node from the leader first.

## A child that leaves the group

On several hosts, each worker and program now starts under a filter that holds `setsid` and `setpgid`. The warden ties the process and the group that it is about to lead, and only then lets the call go on.
The kernel lets a pipe's owner be a group that does not exist yet, so what `timeout` starts next is covered, and so is a daemon whose group has lost its leader. While the warden is paused the call waits, and the caller stays in the node's group.
Go's runtime handles every real-time signal, so a new `rclone` would have outlived the group's signal without leaving the group. The filter therefore holds a `sigaction` for that signal too.

| Design | Why not |
|---|---|
| Let the calls succeed and do nothing | `timeout` and `killpg` would then signal the node, or nobody |
| Trace every worker, with `PTRACE_O_EXITKILL` | No debugger or profiler could attach, and each signal and thread would pass through the warden |
| A pid namespace inside a user namespace | Containers and several distributions forbid it by default, and it changes pids |
| Hold every `execve` | A signal can fail a held call, so a shell's `exec` would fail now and then |
| Hold `sigprocmask` too | Its mask is behind a pointer, which a filter cannot read, and every new thread calls it |

A process can have one seccomp supervisor. So when the watch of files or a copy's guard begins, the warden ties that supervisor and gives up its own listener, and the new one does its part.
Children from before that keep the first filter, whose calls then fail. That is safe, and is listed as a known issue. The other price is `no_new_privs`, which submitted programs did not have before.

Two more windows closed with it. A node learned whether it had other hosts only half a second after it joined, so now it asks at once and starts nothing before. A worker that began on a lone host has no filter, so the leader now kills a silent neighbour's processes however many hosts have joined since.

## A child that blocks signals

The group's signal can be blocked. So [the library before libc](libc-shim.md) makes the held `sigaction` call, with arguments that the kernel refuses, in each fork, before a `vfork` child's `exec`, and as a program is loaded.
The process is then tied by `SIGKILL` before any code of its own runs. If the warden ended while it waited, it kills itself. A static program's forks load no library, and have only the group's signal and the search.
A group for each worker would cover those too, but then a signal to the node's group would no longer reach its workers.
An independent check (a model) reproduced the late write, also from a dynamic program that forks by a bare `clone`. So a group for each static program, which was judged only on paper, would close half of it, and would fail that program's own `setsid`.

## Forks that run no handlers

The library now also ties the child of `syscall(SYS_clone)` and its kin, of `_Fork`, and of a `clone` with memory of its own. Programs that call none of these do nothing new.
A static program's forks stay open, as do a fork in a program's own assembly and a `clone` that shares memory or has its own thread storage. These designs for them were judged only on paper.

| Design | Why not |
|---|---|
| Hold the fork | The child does not exist until the answer, so a pause can still come before its tie. A filter cannot tell libc's forks from others after an `exec`, so a signal could fail anyone's |
| Hold an untied process's opens | It can write to what it inherited, and a filter cannot remember who is tied |
| Hold `sigprocmask` | The supervisor would have to change the caller's memory, which Yama can forbid |
| `SIGKILL` for the node's group | The node leads that group, and would lose its store to every long pause |
| Move to a tied group before each `exec`, and move back as the library loads | It needs no test for a static program, but a signal to the node's group would miss such programs |

## Why only a group closes those forks

A fork inherits a blocked, ignored or handled signal, and the filter has tied only the parent that set it. With the search turned off, a static program's fork wrote late in each of those three cases, so the bug is wider than the blocked signals by which it was found.
It did not if the signal was left alone. With `start_new_session=True` it did not in any of the four cases, since that group is tied by `SIGKILL`. Each was run once.

So only `SIGKILL` closes the whole kind. A pipe sends it to a pid, which is not known before the fork, or to a group. These designs were tried with small programs on Linux 7.3 and glibc 2.36, except where the table says otherwise.

| Design | What happened |
|---|---|
| Signal 32 for the group, which libc does not let a program block | It ended a static program's fork that blocked all signals through libc. One that blocked them by a bare call survived, and so did a plain child of `posix_spawn` |
| Hold each fork | With a supervisor that answers at once, a `dash` loop of 200 background commands ended with "Cannot fork" in 10 runs of 10, and in none without the hold. `bash` did not fail |
| `SIGKILL` for the node's group, confined to a worker's descendants by Landlock | It killed a worker and its fork and spared the node, all in one group. But the worker was then refused a signal to a process outside, as a user's program would be, and it needs Linux 6.12 |
| `SIGSTOP` for the group (on paper) | The `SIGCONT` that ends a pause would undo it |
| `SIGKILL` for the node's group only while a fork is untied (on paper) | It needs the held fork, and a pause at that moment would cost the node |
| A group for each worker, tied by `SIGKILL` | The static case passed, and it deleted the real-time signal and the library's ties. But `SIGSTOP` for a node's group no longer paused its workers |

We took the last, since it alone closes the kind on every kernel, and it is less code. It changes the manual's promise that a node's group holds all of its processes, so it needs an upgrade step.

## A group for each worker

On several hosts, each worker and program now leads a group that its warden's end kills. The filter still holds `setsid` and `setpgid`. The real-time signal, its held `sigaction` and the library's ties are gone.
A worker that began on a lone host has no such group, and needs none: the leader is on its host, and kills all below its node.

In the first version the node tied the group, by a pipe whose reading end it held itself. A review (a model) found that a killed node closes that end before its warden ends, so no signal came, and a submitted program and two tasks' processes outlived the node.
So the worker makes its own tie, with both ends armed, and sends it down its link to the warden. Whoever holds the link holds the tie, so the group also ends if the node dies before it has a warden.
The first version refused only a move into the node's group. The supervisor now refuses any group that is not tied, such as that of the shell which started the node.

Tests know a machine by its session, and `signal_machines` is how they and the benchmarks pause one. It lists the groups first, so that the signals follow each other at once, and then looks for new ones.
The node stops first and wakes last, since it kills a worker that it finds stopped. A cgroup's freezer would be one step, but needs a delegated cgroup, which CI may not have.
