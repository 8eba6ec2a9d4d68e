# Districts: two levels of hubs

## The problem

A hub reads and answers its teams one after another. [`fleet`](forty-terabytes.md)'s gang lay on 109 machines, so each of its three hubs sent 109 answers of 14 KB in a step.
That is 1.5 MB, or 5.6 ms at the 270 MB/s of those links. More slices would not help enough, since each message also has a fixed cost.

## The design

Teams are split into 4 or 8 *districts*, along the top of the tree in which ranks are added. Each district has its own hub for each slice. That hub adds its teams' parts, sends the
sum to the same slice's hub in every other district, adds what those send, and answers its own teams. So with 109 teams a hub sends 21 messages, at the price of one more one-way trip.
Every addition is still one of the old tree, so no bit changes.

- A root above the districts' hubs would cost two more trips, and not one.
- A hub keeps its district's last two parts and sends them to any new holder of a post, just as teams do. So replacements and replicas need no new rule.
- Each district's first hub times its teams' turns. Every route includes that post, so unmatched calls are still seen.
- Vectors of 1 MiB or more keep one level, since there the bytes are the limit.

## Results

We had 11 machines of 8 cores, and ran four logical nodes on each: 44 teams of two members, 2,048 rows each, with no rows to fetch. The routes took turns every 12 steps in one gang.

| ms | One level, 3 slices; about 100 steps | 4 districts, 2 slices; eight other sets of about 100 |
|---|---|---|
| A hub's time from the last part to the last answer | 1.04 | 0.39 to 0.49 |
| From a team's first answer to its last | 2.14 | 1.30 to 1.54 |
| The median step | 13.5 | 12.3 to 13.0 |
| The mean step, with each capped at twice the median | 13.9 | 12.9 to 13.6 |

Two equal routes differed by 0.4 ms in such turns, so the gain of about 0.6 ms is only just visible. Fewer slices may be part of it.

**A wrong guess:** earlier sums of two floats took 2.1, 3.3 and 4.8 ms among 4, 16 and 32 machines, and we read that as 0.09 ms of the hub's time for each. An answer really takes the hub 0.025 ms, and
plain sockets 0.01 to 0.02. The rest is the slowest of more messages. So districts begin above 36 teams, and not above 20 as first built. Their gain at 109 teams is not measured.
The hub's time alone predicts 2 ms, less the extra trip.
