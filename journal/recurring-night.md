# A whole recurring night

**Problem.** The recurring example read a week of files each night. It had no table, took no corrections and reused nothing, so it showed none of what a second night needs.

## Choices

| Question | Options | Chosen |
|---|---|---|
| Which days are made again? | Pass the merged days to the next step and use `exists="replace"`, or name each day by the newest file that changed it and use `"reuse"` | The name. A list of changed days is wrong after a night that was abandoned between the two steps |
| Which files are merged? | Tonight's, or all after the table's newest | The second. With the first, an old night on a rebuilt cluster would undo later corrections |
| Is there a table yet? | Ask `deltalake`, append no rows each night, or catch the reader's error | The error, which is now also a `FileNotFoundError`. The library has credentials of its own, and a plain `InputError` could be an outage |

**Kept rows cost one kind of recovery.** The troubled week loses every machine in mid-training, and expects a plain retry to go on from the backup. With kept features that retry failed, loudly, since they are in no backup.
`--redo` from the features gives the same model, and a test shows it. The example first kept by default, and that night of the week opted out, which an independent check (a model) judged a weaker test. Now keeping is the option, `--keep`, and the whole week runs the default.

## Thirty nights

`python -m tests.faults.recurring` strikes each night at a random moment of a random step. It kills, wipes or pauses a node, kills the controller or every machine, or cancels the job.
It compares exit codes, published files and each night's weights with a calm run's. Each version of the table is read three ways, and compared with a Polars model of the files.

With seed 0 and 500 trips a day, all were equal, on a disk and in SeaweedFS, at a load of 25 to 150. Two nights were rejected, as in the calm run.
The 60 faults were 16 pauses, 12 losses of the controller, 12 of every machine, 10 wipes, 7 cancels and 3 kills. A struck node is chosen at random, so it is not always the program's.

## CPU

`benchmarks/preprocessing/second_night.py 300000 --on-time`, at a load of 25 to 57 on 32 cores. It counts every process, up to the end of the features.

| Night | CPU s |
|---|---|
| The first, which loads 28 files and makes 28 days | 86.0 |
| One new day, and all features anew | 52.8, 56.7, 60.6 |
| One new day | 25.5, 25.3, 28.4 |
| One new day of only 2,000 trips | 25.2 |

**The target of a tenth is missed at this size.** A new day of 300,000 trips costs too little to tell from the noise, and 27 more cost 31 s. But any night costs about 25 s.
Of that, 17 s went to five processes at 2.7 to 4.1 s each: the program, two steps and their two stored calls. Importing the engine takes 1.6 s of each. Executors took under 1 s.
So a tenth needs days of some millions of trips, which was not measured, or a cheaper start for a step.
