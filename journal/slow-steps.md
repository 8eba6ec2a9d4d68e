# The cause of a slow step

## The problem

[The record of step times](step-times.md) holds means. On real machines a step's p99 was three to four times its median, and nothing said why.

## Options

Only the last was built.

| Design | Verdict |
|---|---|
| Every rank sends every step's times | 256 ranks would send 100,000 numbers a second to a driver that is already busy |
| Hubs name the last team | A gang on one host has no hubs, and a hub cannot tell rows from work |
| **A rank tells only of its own slow steps** | Chosen. An ordinary step costs a few subtractions, and no message |

Rank 0 tells of each step that took over three times its median. Another rank does so only if it lost half a usual step by itself, so a late message costs one record and not 256.
The driver waits a second for all of them. It names the rank that lost most in that step or the one before, since work after a step's last call holds up the others' next step.
If no rank accounts for a third of the lost time, all were waiting in the exchange. The cause is then a snapshot or the loop's own work if the step made more calls than usual, a move if one
was under way, and otherwise a late message.

## Limits

- Each slow step is counted, but only the eight longest of each cause are kept, since a run's progress is sent four times a second.
- A rank that is kept from its core while it computes looks like `work`, and while it waits like a `late message`.
- A late message during a move counts as the move's.
- The counts include steps that a restart undid, and begin again if the program does.
