# A step between machines, hop by hop

## The question

On 47 shared machines, 64 workers with pieces took [14.6 to 16.7 ms a step, and bare sockets 9.2 to 9.6](shape.md#on-48-real-machines). The width was not the cause. Where is the rest?
One host wakes a process in microseconds and has no tunnels, so it cannot say. Sixteen machines of 8 cores are enough to have hubs and a slow machine, with the night's 2,048 rows on each core.

A build made for this noted the time at each hand-over. It also drew every variant at random for each four or five calls, so drift cancels and all steps count for each variant. We ran it twice, for about four minutes.
**Both fleets were badly robbed:** bare sockets took 17.5 ms on the first, and 21.9 and 28.3 on the second. So this says little about calm machines. The second run's traces were lost, and only its printed effects remain.

## Where the time goes

Mean ms since the machine was given the last sum, over 610 steps of the first run. A rank had 4 slots, and its helpers were [woken early](#what-each-change-gained-alone).

| | The three calmest machines | The last machine of each step | The calmest, with 8 members and no helpers |
|---|---|---|---|
| The members wake | 0.21 | 1.25 | 0.24 |
| They have updated the model, and call `map_reduce` | 0.62 | 2.57 | 0.65 |
| The helpers' message is written | 1.62 | 6.32 | |
| A member begins its first piece | 1.91 | 7.71 | 0.82 |
| A helper does | 2.30 | 10.0 | |
| The last piece ends | 6.23 | 24.7 | 4.59 |
| The last offer | 6.48 | 26.1 | 4.65 |
| The relay has sent | **6.90** | **27.9** | **5.09** |
| The next sum is there | 36.0 | 35.3 | 32.7 |
| The mean piece, and the longest | 0.81, 1.78 | 2.48, 11.9 | 0.78, 1.27 |

The third column is from the next gang, and one of its three machines had few ranks. Over bare sockets the calmest machines had their sum ready after 3.8 ms, not counting its way in and out of the sockets.

- **A step is the most robbed machine's turn, and 7 ms for its messages.** Two machines of 16 were last in 87% of the steps. Every stage is three to six times as long there, so each millisecond of ours counts so many times.
- **Of a calm turn, about 3 ms are ours, and 1.8 of those come with helpers.** Most of that passes before the first piece, with three cores idle. About 0.3 ms was the benchmark's own fault: its function reached 512 KB of constant rows, which helpers copied in each step.
- **Stolen time is largely the wait to be woken.** With idle loops keeping all cores awake, the robbed machines began their pieces 25 to 40% sooner. But the messages then took 42 to 44% longer, and the step 15 to 21%.
- **A host also stops a core in mid-piece,** and we think sooner if it has polled. Polling between a member and its helpers lost in two gangs of three.

## What each change gained alone

Shares are of the step, with their standard errors. Where both gangs of the second run had a variant, the figure is their weighted mean, of steps of 29 and 42 ms.

| Change | Gain | Kept |
|---|---|---|
| The member offers straight from the pieces, and checks the call afterwards (f9ebf2ed) | About 0.07 ms of work leaves the turn, by timers on one host | Yes |
| The helpers' message is checked without `id` (3649e5f9). Each call of it ran a member's two audit hooks | 0.43 to 0.30 ms for a message, on one host | Yes |
| Helpers are woken as the call begins, and poll for the message (e934bca1) | **It lost** 6 ± 2% | No (31078245) |
| They are woken with the sum | It lost about as much | No |
| **They get a guessed message at once** (50d8874f) | 1.0 ± 0.7 ms | [Deleted later](piece-loop.md#the-guessed-message) |
| A member and its helpers sleep while they wait (73cbb8f5) | With no polling at all, 4 ± 2%. The member's part alone, 0.9 ± 0.7 ms | Yes |
| A helper that has no piece is awaited only after the offer (a859cce7) | Not timed alone | Yes |
| A hub answers first those whom it saw come last (c6262495) | 0.8 ± 0.8 ms | Replaced by the next |
| **It answers first those who report the longest turns** (569d5d10) | 1.5 ± 0.8 ms, without the round trip that was added later | Yes |
| No [nudges](lost-packets.md) | 0 to 4%, in four gangs | No. Their gaps now double instead (1065b348), which was not timed |
| Eight slices instead of three | It lost 9 to 10% | No |
| One slice | 1.5 to 4.7%, in four gangs | No. On 32 calm machines one hub would send 1.3 MB in a step |
| The relay has a real-time priority, or the members the lowest. The relay is bound to a core, or helpers are not. No probe | Nothing that two gangs agreed on | No |

No kept gain is beyond two standard errors, and **the changes were not timed together on real machines.** On one host, with two namespaces of one rank and 4 slots, six alternating turns took
8.25, 7.28, 7.18, 8.20, 7.04 and 8.07 ms before, and 7.37, 6.38, 7.43, 6.34, 7.11 and 7.24 after, with equal bits. The load was 13 to 21 on 32 cores.

### The guessed message

Finding what a function reaches, and whether it has changed, takes the member longer than copying the arrays. In most loops only the arrays' bytes change. So once two messages have been alike,
the member sends the same again with the new bytes, and checks it while the helpers wake and read it. **No helper runs the function before the verdict.** A wrong guess costs one more message.
When the gain above was timed, they also ran the probe meanwhile. That [gave wrong sums](bugs/a-probe-ran-on-a-guess.md), so part of the gain may have gone.

### The order of answers

A hub's answers leave one after another, and we estimate that they reach 32 machines over 1 to 3 ms. The bare script answers its worst machines first, since it ranks them before each turn. Ours answered by the ranks' numbers.
We replayed the turns of 31 machines from `night`, with three hubs, answers spread over 3 ms, and distances that we drew. The first order is perfectly sorted by distance. Mean ms until the last part, with pieces:

| Order | Like distances | Distances that differ by a half |
|---|---|---|
| Farthest first | 8.74 | 8.45 |
| By each hub's own times | 8.42 | 8.34 |
| By the teams' own turns | 8.01 | 8.93 |
| **By those and the round trip** | 7.96 | 8.06 |

A hub's own times follow its order, and three hubs then disagree, while a team needs all three answers.

## What is in the way

- The member still has about 0.7 ms of checks and its probe before its first piece, and a rank's 16 pieces are too coarse for three helpers to make that up.
- A robbed machine is woken at least four times in a row: the tunnel, the relay, the member and the helpers. The bare script has three, and any of its cores may be late.
- Sharing among all of a machine's cores was not built. With 8 members it is there already, and the most robbed machines then had turns of 21 and 16 ms, against 25 and 18 with helpers and a little more or less stolen.
- Computing an overdue piece again was not built. On the last machine the member waited 3.4 ms for its helpers, and a piece took 2.5.
- The choice of machines outweighs all of this. On the first fleet the mean turns ran from 5 to 25 ms.
