# Where a job's time went

**Problem.** In a user study, a night of 52 s had about 40 stages, which added up to 21 s. They had names such as `sort > shuffle`, and no line of source. Nothing covered the program's own code, the queue, set-up or a restart. A job of steps lost its stages with each new process. The user could not tell why a night was slow.

**Choice.** The session already reports four times a second. Before each report, it looks at its own threads, and gives the time since the last look to the line where they stand. The engine splits a query's moment among its running stages, and a run splits its moments as its ranks' reports do. The leader names the gaps between sessions by the job's events. So the rows add up to the wall time by construction, and what is missing can be seen: it is the time for which a live program has not reported.

## Options

Only the first was built. The others were turned down on reading the code.

| Option | For | Against |
|---|---|---|
| Sampling in the program (chosen) | Covers every call and the user's own lines, with one hook in `Session.run` | A line's time is right only to 0.25 s |
| A span around each public call | Exact | Every call needs one, also future ones. Spans nest and overlap, and the user's own code stays one lump |
| Building it from events and stages when asked | No new record | Events roll off after 1,500, which one stormy night fills. Stages have no start, overlap, and go with their process |
| The leader counts time by each report's state | The program keeps nothing | An outage of the leader would become a hole, though the job went on |

- **Bounds.** Rows are sums by line, not a log, so a loop of a million queries is one row. Beyond 80 rows, 10 parts of a row or 8 stretches, the smallest is merged. With the longest texts a timeline is under 64 KB, and 80 rows of usual texts took 6 KB.
- **Losses.** A session sends its whole timeline each time, so a new leader gets all of it. The leader stores it every 10 s and at each of the job's events. If both are lost, up to 10 s count toward that fault.
- **Steps are counted late.** Splitting each moment by the last known shares would give a wait of 30 s for rows to "own work", since ranks report only when the step ends. So the seconds are held until a report comes.
- **Lost steps count where they are done again,** up to the step that the run had reached. The first time, nobody knows that they will be lost.
- **A process's start and end are not the user's code.** At first all time outside a session was one `code` part, "starting, ending or not connected", which was half of a 13 s job of steps. The job's log already tells the leader when a step's function begins and returns, so that gap is now cut in three. In a job of four steps and 17.2 s, at a load near 20, 5.8 s went to starting eight processes and 2.1 s to ending them. A step that slept for 2 s had 2.0 s.
- **Matching lines.** One added import would move every line, and make the whole night a difference. So a line of the script is known by a checksum of its text, which is read once, off the loop. The text is not stored, as it may hold a secret.
- **`sys._current_frames` can deadlock before Python 3.11.9,** if the cycle collector starts inside it (CPython's gh-106883). We never saw that, but a night now calls it 100,000 times, so the collector is off during the call.

## Figures

The test's night has five planted causes. Against the usual night they came out as the first five rows, and 100% of 36.1 s was accounted for.

| Planted | Found |
|---|---|
| One rank sleeps 0.1 s in each of 150 steps | `steps` +14.8 s, with 7.0 s of waiting for its node |
| Another job holds all slots for 4 s, and until a `cancel` arrives | `queue` +5.0 s |
| A rank is killed after step 40, with no checkpoint | `fault` +5.0 s, with 4.8 s of steps done again |
| A function of a query sleeps 4 s | `query` +4.0 s, at its line and stage |
| The script sleeps 4 s | `code` +4.0 s, at its line |

Costs, as CPU time at a load of 40:

| Who pays | Cost |
|---|---|
| A rank | Nothing in a step. One more number in each of five reports a second, and one addition for a snapshot |
| The program, with 4 ranks | 0.14 ms a second, or 0.014% of a core (`benchmarks.training.step_record`) |
| The program, with 2,400 ranks | 14 ms a second, beside 76 ms for the record of steps |
| A blocking call | 2.5 µs |
| The leader | 45 µs to decode a full timeline |

An empty step on one rank took 14.0, 17.7 and 16.7 µs before, and 17.4, 17.4 and 15.4 µs after, alternately. That noise hides anything under 20%, so the claim of under 0.5% rests on the table.
