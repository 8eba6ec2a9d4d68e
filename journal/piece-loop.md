# From the call of `map_reduce` to the offer

## The problem

A rank of 4 slots took 1.6 to 1.7 times the bare script's step. A trace put 0.33 ms of 4.5 between the last piece and the relay's waking: the member woke, and then added 16 results that lay in other cores' caches.

The time between two pieces had looked small, since we had timed its parts with warm caches. But a piece of the nightly model leaves them cold. On a loaded host, each part took this many µs right after two pieces:

| Part | Warm, [as timed before](pieces.md#what-it-gains) | Cold |
|---|---|---|
| Seeding a piece | 7.6 | 76 |
| Keeping and putting back the generators, once in a call | 2.7 | 48 |
| Storing a result of 42 KB | | 23 |
| One call of an atomic addition | | 15 |
| The function's constants, once in a call | 7.2 | 92 |
| One thread for BLAS and back, once in a call | | 91 |

An empty call took 4. So the price goes by how much different code is touched, and hardly by its work.

## What changed

**Pieces are added as they end, in the same order as before.** Whoever ends the next piece in line adds it, and any later ones that are waiting. The others leave their result in a cell and go on, so no process waits for another.
Taking and finishing are one native call each. A take includes the shelf's key, so a fork that lags can never get a later batch's piece. Seeds are written to the generators' memory, and a test holds them to the libraries' own calls.

**The helper that ends the last piece offers the sum.** Each process shows its answer to the probe before it takes a piece, and the last offers only if all shown answers are the member's. Otherwise the member decides, as before.
An earlier patch ran the probes after the pieces, and learned of a wrong one only when the sum had left. We did not take that. Our first version [restarted the gang](bugs/a-helpers-death-in-the-offer-restarted-the-gang.md) if a helper died in the offer.

## What each gains alone

The gauge has three logical machines with a rank of 4 slots each, on one quiet host. Its library delays wake-ups and stops threads, and had one more line, so that it leaves its own memory writable in a fork.
One gang drew each variant at random for every three steps, and the effects are a regression's, with steps cut off at four times the median. The patch is in b95712af.
These are µs with standard errors, and below zero is faster. There were four runs of 1,680 steps, or 840 when robbed, and two with real rows.

| | Calm | Robbed | Rows, calm | Rows, robbed |
|---|---|---|---|---|
| **With helpers,** whose step took, in ms | 7.2 | 17.4 | 7.2 | 17.6 |
| Adding as they end, and cheaper seeds | −145 ± 38 | −330 ± 200 | −171 ± 72 | −470 ± 340 |
| The last helper offers | −43 ± 38 | −260 ± 200 | −273 ± 72 | −740 ± 340 |
| The guessed message | +42 ± 38 | −20 ± 200 | −19 ± 72 | −30 ± 340 |
| **With forks that go on with the loop** | 6.3 | 15.2 | 6.8 | 16.3 |
| Adding as they end, and cheaper seeds | −211 ± 35 | +20 ± 170 | −30 ± 64 | +440 ± 330 |
| The last fork offers (not kept) | −88 ± 35 | −490 ± 170 | −91 ± 64 | −190 ± 330 |
| A variant that changes nothing | +8 ± 35 | −270 ± 170 | −6 ± 64 | +620 ± 330 |

The last line shows that the robbed errors are too small, by about half again. Single robbed runs of one variant went from −1,080 to +670.
So the new loop gains 2 to 3% on calm machines, and the helper's offer 1 to 4%. **With forks on a robbed machine, the new loop's gain is not shown.** None of this ran on real machines.
With one slot on a loaded host, the time between two pieces fell from 108 µs to about 80, which includes some of the function's own.

### The guessed message

[It](hops.md#the-guessed-message) gains nothing in any column, and it once [gave wrong sums](bugs/a-probe-ran-on-a-guess.md). It is deleted, and 7dc22e1f is the last commit that has it.

### An offer by a fork

It gained 1.4% when calm, and perhaps 3% when robbed. But a fork runs the user's loop, and the kernel keeps it from changing anything outside its rank. To offer, it needs to write to the whole team's board, and to bind the relay to its core.
We did not give that up for so little. The rough version is in the patch above.

## What the fixes cost

Members of one slot now [compare more](bugs/members-trusted-a-digest-that-saw-no-library.md) before they trust each other's pieces. That is paid only in a call in which one takes another's piece. CPU time for the digest, in µs, on a loaded host with PyTorch imported:

| | Before | After |
|---|---|---|
| The nightly model | 85 | 196 |
| A small PyTorch model | 218 | 398 |
| That, if a name was bound anew, as in each call of `shared_backward` | 1,446 | 2,436 |

## Not built

- **The team's last rank could add the team's vectors.** The relay would still have to wake and copy the sum into its frames, so the same addition would only move, on the same path.
- **The call's start** is about 0.3 ms of cold Python on a loaded host, and the collect 0.07. The constants and the thread count are the largest parts, at about 1% of a step each. Neither was changed.
- **One pool for a machine's ranks, and repeating an overdue piece,** each gained about a tenth in the robbed script. A pool needs a digest of state that two ranks can compare, and the forks' digest goes by addresses. A repeated piece needs cells that its first taker can no longer write.
