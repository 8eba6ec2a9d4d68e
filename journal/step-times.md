# Where steps go

## The problem

In 0.3.0 the driver added each rank's seconds in data, compute and all-reduce to totals for the whole run, and the
controller named the rank with the largest total. In a trial of a few minutes it took 28 s to name a slow rank, and named
a healthy one for a minute. Both delays grow with the run, so in a night of ten hours the name meant nothing. The totals
also held set-up, and the time of a rank's earlier machines. They were seconds, where a user's budget is milliseconds a
step. Nothing said when a run had been slow. Moves kept samples of their own, so there were two sources of times.

## What a member does

Nothing new. It already times its wait for rows and for collectives, calls the rest its own work, and sends the three
sums five times a second. So the record adds no code to a step, and no message. Times of single steps would give
percentiles, but need a list in each step and in each message. `benchmarks/training/turns.py` measures those when needed.

## What "recent" means

Only the last was built. The others were set aside on paper.

| Option | Why not, or why |
|---|---|
| The last N steps | Steps take from microseconds to minutes, so no N suits all |
| An exponential mean | It needs no queue. But one wait of a minute stays visible for several time constants, and "the last 5 s" is easier to explain |
| The last 5 s by the driver's clock | It is empty when a step takes longer, and reports that queue up in a busy driver land in the wrong window |
| The reports that cover a rank's last 5 s, by its own sums | It always holds a whole step, and needs no clock |

A process's first report is dropped, since it holds set-up. A report that ends no step, as from validation, joins the
next one. So the three times add up to the wall time of a step, and validation counts as the step that follows it.

With 8 ranks on one host, one rank's work went from 6 to 18 ms, 40 s or more into the run. `status` named it after 1.6,
1.9, 1.7 and 2.4 s, and ceased to after 5.4, 5.1 and 5.1 s. These include the time of the command.

## The history holds running sums

A run's reported numbers already had a log that is thinned, rewound by a restart, sent to a new leader and carried into
a resumed run ([run-history.md](run-history.md)). It thins by dropping points, which is wrong for times: a sample would
miss a pause, or stretch it over an hour. Running sums make dropping exact, since the difference of two kept points is
the sum over all that lay between. So the times are five more series in that log, and need no new message or record. The fifth
counts the timed steps, because each generation's first step is not timed, nor is the part of a run that 0.3.0 did.
Each series keeps at most 200 points, and all five take under 16 KB.

A series for each node would be 125 times as large at 1,000 ranks. So a node has only its recent step and its mean over
the run, which stays after the gang has left it. The series of the slowest rank shows when one held up the rest. At first
that used the 5 s window, and on the page its line rose seconds after the step had. It now uses each second's own steps.

Release 0.3.0 stored totals for each rank of an ended run. They open divided by the run's steps.

## What it costs

`python -m benchmarks.training.step_record --ranks N` feeds made-up reports, with 8 ranks a node. These are milliseconds
of CPU in each second, in three runs on a busy shared host.

| | 256 ranks | 1,000 ranks |
|---|---|---|
| Driver: taking reports | 1.8, 1.6, 2.5 | 12.3, 12.0, 11.0 |
| Driver: the summary, once a second | 2.2, 2.0, 3.1 | 11.9, 12.3, 11.1 |
| Driver: encoding the progress | 0.2, 0.1, 0.2 | 0.9, 0.9, 0.8 |
| Controller: decoding it | 0.3, 0.3, 0.4 | 5.0, 4.5, 4.6 |
| The progress, sent four times a second | 25 KB | 99 KB |

That is 2.5% of the driver's core at 1,000 ranks, so it stays plain Python.

## What else the dashboard got wrong

- **The rate froze while a gang waited for rows.** Only a report changed it, and a waiting member sends none. Letting
  the 30 s mean decay would show a false rate for half a minute, and a time left that grows without end. Now a tick
  notices that no step has ended for 2 s and for three of the usual gaps, and says that instead.
- **"Waits for 2 slots; 2 are available".** The text knew of one cause. The queue now notes whom it held the others
  back for, and the text tells that apart from slots that are scattered or out of reach.
- **"Why it failed" showed a handled error.** A submitted job sent no traceback, so the controller guessed its last run's.
  The guess is gone, and the program sends the error that it dies of.
- **An exception was headed by its last line.** Two functions took a traceback's last line for the exception. One now
  finds the line after the last frame. Errors are stored as text, so a separate field would not have mended old records.
- **The generations bar** ended at the run's next event of any kind. Now only the end of a generation or run ends it.

A column for each of 1,000 ranks, with its numbers formatted by locale, held the page for 0.36 to 0.55 s at each refresh. With at
most 128 columns, each the slowest of its ranks, and plain formatting, no refresh in 4 s took over 50 ms.
