# Second copies of a node's ranks

## The problem

In 0.3.0 a [move](moving.md) started every member again, once or twice, while the gang waited. With 256 members one stopped training for 28 s.
At that price the gang had to wait minutes before it tried, and it kept machines that were slow from the start: in a trace of the nightly job, three
machines of 32 were last in two thirds of the steps. Replaying that trace, replacing the worst 4 to 8 cut the slowest member's time from 7.6 ms to
between 5.9 and 5.5, and a twin for each machine cut it to 4.4. A destroyed machine stopped the same run for 14 s.

One mechanism now serves both: a second copy of one node's ranks, which follows the gang's sums until it is trusted. The whole-gang trial, its
probe and its diagnosis are deleted. Unless a figure is given, a design below was rejected by argument.

## Where a new copy starts

| Design | Why not |
|---|---|
| The newest saved checkpoint, and a log of every sum since | Every relay would log at all times, and the checkpoint would have to be kept from pruning. Checkpoints of a large model are minutes apart |
| Set-up first, and the twin's state when the copy reaches its loop | The backlog would be shorter. But set-up would see the generation's first `gang.step`, so `if gang.step == 0: open(log, "w")` would keep a gang from ever moving, and there would be a second way to restore |
| **The twin's state between two steps, and then set-up as in a restart** | Chosen. It is the restart's own path, with no collective call and no commit |

Set-up's collective calls are answered from a log that the team's first member keeps. Matching them in order is not enough, since set-up may pass over a
call after step 0, and the next broadcast would get that one's value. So a call is found by the lines that made it. A broadcast's root gets the logged value
too, or a new rank 0 would go on with another folder name than the other ranks.

## When a new copy contributes

The first plan let both copies contribute during a replacement, so that the hub could see which was faster. But many programs gather a timing once in each
epoch. If that call fell in the race, one copy's number would count at one hub and the other's at the next, and the generation would be lost. So a new copy only follows.
It sends the first hub an empty frame in place of its part, which is timed like one. To take over, the old copy ceases to contribute, and the new one begins
when the old relay has confirmed that. The gang waits for that one round trip to the driver. The old copy stays until the new one has made a call of its own.

The snapshot's gather was first exempt from comparison, since it names each rank's large pieces, and those may hold timings. That fails with two hubs for one post, which
may take different copies. Its two rounds could also come from different copies. Now a rank that has ever had a twin names no pieces, and stores each that no other
rank names. So every call is compared, and any mix of copies' snapshots is a whole checkpoint. The price is that such ranks all store the model's pieces, not one of them.

## Timings and lost state

The [judge](moving.md#what-counts-as-the-same) of 0.3.0 is kept: a variable that differs gets a second try from the same state. A new relay keeps the sums that
it has delivered until its copy is accepted, and a second set of members simply connects to it. The gang does not notice either try.

Five things that a restart hides made a sound copy differ:

- **DDP lays out its buckets anew in its second step,** with two broadcasts. After a restart all ranks do that together, but a new copy would do it alone. Turning that
  off would leave one bucket, with no overlap. So every wrapper now does it before its first step, with the parameters in reverse order. The two broadcasts are answered locally.
- **The check that ranks hold one model** numbered modules in the order in which it met them. With gradients that are averaged every third step, a snapshot came before the new
  copy had met its module, and it was dropped. Replicas would have stopped the run. Modules now go by their parameters' names, and both copies forget the loop's at a hand-over.
- **The scratch space of `map_reduce`** holds whichever piece a member took last. Two tries can agree by chance, so on real machines it was taken for lost state.
  Until the comparison, each call now ends with both copies computing one and the same piece.
- **PyTorch pickles a storage with its address,** so copies differed in any `all_gather` of a tensor, as at the end of a Lightning epoch. Messages now hold a storage's bytes alone.
- **Flags come some calls late** between copies, so rank 0 asked twice to switch the keeping of epochs' first states. This one was found by reading.

## Files

The [guard](moving.md#set-up-code-that-writes-files) denied a harmful call, and was lifted before the first step. Now it lasts until the copy leads, and holds the call.
Killing the copy at once would be simpler. But a replica reaches `torch.save` exactly when its twin does, and if the twin has just been lost, both would be gone. So a held replica is dropped only
once its twin has passed that place. The supervisor talks to the relay, since the member may be waiting with the GIL held.
Creating a file counts as harm from the first step on: a copy that is level could make its twin's `os.mkdir` fail.

Prints are muted in the driver, and not in the member, which may be held in a system call when it comes to lead. No copy takes over once the function has returned. The final commit ends
all members, and a replica that took that for its twin's loss would be killed in the middle of the code below the loop.

A test that replaces every team again and again found a relay that stood still after about 70 refused attempts. Each had told the leader's guard to lift, and a first
member has no guard to read that, so the socket filled. A guard is now told once.

## A dropped leader and files

A leader whose machine was paused could not be ended. Its twin wrote after 2 s, and the leader woke and wrote an older model over that. `test_lease.py` showed it, with
the pause between `open` and `write`.

| Design | Why not |
|---|---|
| The guard on first members too, which checks a lease or asks the driver at each open, rename and removal | It misses a write to a file that is already open, which is where a pause in `torch.save` falls. Every first member would keep a filter for good |
| A thread that ends the member when its lease is over | On waking it races the thread that writes, and needs the GIL |
| A lease for every member at all times | It would fence aborted generations too, but a paused driver would end a healthy gang |
| **A kernel timer that kills the relay, whose closing pipes kill the members** | Chosen. It needs no process to run, and costs a step nothing |

The lease begins just before the comparison that makes the twin an heir, so running out never takes a team's last copy by itself. A renewal counts from the relay's own clock reading in the message that it
answers, so a late one gives no extra time. `exit_of` also resolves when a machine is only declared lost, which was part of the fault: it now says whether the node saw the end.
No lease can cover a virtual machine whose clock stops with it. Only the file system could, by refusing the old writer.

Appending was allowed, so a default replacement wrote each line of a log twice for some seconds. It now counts as harm, and such a gang stays. Sending the new copy's appends to `/dev/null`
would let it move, but both copies would have to switch their open files at one agreed step, and we did not build that. Replicas still append, since they are off by default for that reason.

## The controller

It keeps each rank's oldest lease as the member, and aborts only when a rank has none. It does not know which copy leads, since that would have to be durable, or a new leader could
end the wrong one. For a gang that waits, it asks the driver to give spares back, and takes the newer ones itself after 2 s.

## Choosing

There is no probe. A team is suspected by its turns, and the new copy's race is the test: if the team's own code is slow, the copy is no faster, and the team backs off.
The simulator and the first runs corrected these guesses:

| Guess | What happened | Now |
|---|---|---|
| A race can be timed from when the copy is level | The hub's next report still had the copy's late arrivals. A copy that needed 30 ms lost with 163 ms against 158 | The first two reports are left out |
| With two teams, the other's turn can be held against the hub's own work | The other was always suspected, by one round trip | It is held against its own past |
| One threshold fits all | On a busy host, 0.4 ms against 0.3 was suspected every few seconds | On one host, work must also take 1.8 times the usual |
| A copy that has gained since it began will catch up | It had gained only while the gang waited, and then stayed two calls behind for good | Once the gang has waited for it, it does so until the copy is level |
| A copy that has just taken over is sound | One that was paused at that moment stopped the gang, with the old copy still there | A silent leader gives way to any trusted twin |
| A replica may lag by 2 s | When its twin was lost, the gang waited over 5 s for a copy that was three times slower | 1 s |

Not solved: a hub that becomes distant delays every team's turn alike, so it is not suspected unless its work slows too.

[Copies that lag](lagging-copies.md) has the later rules for waiting, and for a copy that is short of rows.

## Results

These runs shared a host of 32 cores with a load of 20 to 100, so they show what works and not how fast.

| Check | Result |
|---|---|
| `random_runs --replicas`, seeds 8 to 21 | No promise broken in 14 runs. In the last eight, 27 faults met 62 added members, and 5 copies took over |
| `random_runs --moves`, seeds 0 to 5 | No promise broken. 10 faults struck within 2 s of a new copy's start |
| The model of copies in the simulator | 3,000 seeds. It found four of the rows above |
| `slow_machine`, 4 members, one node three times slower; one run | Suspected after 2.0 s, and replaced after 6.4 s, with a second try for its timings. No 128 steps took over 0.58 s. The host's load rose from 22 to 85 meanwhile, so the pace afterwards says nothing |
| 4 members on one host, 0.7 ms of work and 42 KB; median step | Direct links 2.6, 2.3 and 1.8 ms. Relays, in turn with them, 3.1, 2.3 and 3.0 |

The last row is what a gang on one host pays after its first new copy. It could return to direct links, but those would have to form again inside live processes.

## A spare that was no faster than a healthy node

On a host with a load of 70, noise made a healthy node a suspect, and the only spare lost the race with turns of 6.2 ms against 5.1.
It was passed over for 2 minutes. Seconds later a test moved another node far away, and the gang fell from about 700 rows a second to 118, and stayed
there, with the spare idle. A lost race shows only that a node is no faster than that one. So its turn is remembered, and a team whose
turns take over twice as long may try it at once.
