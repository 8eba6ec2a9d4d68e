# Large sums: threads in the relay lost

## The problem

One relay adds, copies and encrypts all of a machine's bytes. For 4 MB among 2 namespaces of 8 members it uses 9 to 13 ms of CPU in a call of 13 to 16, while its members wait.
38% of that is adding, 23% the kernel, 15% copies and 12% the cipher. The target was a call 1.8 times as fast, with the same bits. **It is missed, and nothing has changed.**

## Options

| Design | Verdict |
|---|---|
| Members add the vector in stripes, and the relay carries it | A prototype gained 1.2 times |
| Members also carry their stripes, over links of their own | A prototype, which was the exchange of one host with no relays at all, gained 1.5 to 2.2 times. Not built: see below |
| The relay adds, copies and sends on up to 8 threads | Built and reverted: the commit "Let a relay add, copy and send a long vector on several threads" |

Members' own links cost what the relays give. A replica cannot share them, so such a gang could be moved only by a restart, and it would lack the nudges against [lost packets](lost-packets.md).
Ranks that disagree on a call's size would wait on different transports, unless each long call began with an empty one through the relays. Closing the links for a hand-over takes one more flag. Opening them again needs the driver to say that no replica is left or coming.
The test machines' tunnels need 37 ms for these bytes, so there the design would pay all that and gain nothing.

Threads keep the protocol, and so all of that. They also dropped the relay's copy of its own part.

## What the threads did

On a quiet host, in turn, three times each. Median ms of a call, and the best call. All had the same bits.

| | Median | Best |
|---|---|---|
| 0.7.0 | 14.0, 13.2, 12.5 | 9.8 to 10.3 |
| Threads | 16.7, 15.7, 17.2 | 4.9 to 5.6 |
| Each bound to a core | 18.1, 17.1, 16.0 | 6.0 to 6.5 |
| The same with four threads | 17.8, 14.6, 17.1 | 5.1 to 6.2 |
| Bound, in parts of 512 KB and not 256 | 15.0, 13.9, 15.5 | 4.6 to 4.7 |
| Bound, but the relay's own thread sends | 17.0, 15.5, 15.2 | 9.0 to 10.7 |
| No threads, and only without that copy | 13.5, 12.3, 12.9 | 9.7 to 10.0 |

The best call is 2.2 times as fast, and only if another thread sends. But the usual call is slower, and the relay uses half as much CPU again. On a crowded host we saw Linux wake all the threads on one core, and guessed that this was the cause. Binding them did not help.
We did not find the cause. Page faults in fresh buffers, the GIL, which the cipher holds, and the waking of idle virtual cores are all untested.

## `average_gradients` does not overlap the backward pass

PyTorch's public hooks would do, so it needs no patch. But the call comes after the pass, and only then says that these gradients are to be averaged, and by what weight. Until then a loop may accumulate or clip them, or make another collective call, and a rank with no rows may skip its pass.
Sending early would be a guess that all ranks must make and withdraw alike. `DistributedDataParallel` states all that beforehand, and overlaps already.
