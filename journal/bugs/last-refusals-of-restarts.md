# Sound restarts that the newest checks refuse

**Found by** two independent checks (models) of those fixes. **Open.** None loses rows. There was no time to mend them, and only the first has a test, `test_a_file_that_the_program_saves_further_down_is_no_obstacle`.

| How it shows | Cause |
|---|---|
| A named sweep is refused if the program has listed a folder in which its function tests for a file that has come since | [That may be a mark](named-round-got-an-earlier-rounds-run.md) |
| An edited retry that renames or moves a run is refused for a file of status or metrics that the program keeps | [That may hold the run's result](moved-call-trained-a-night-twice.md) |
| On S3, a run that reads two partitions and appends to one is refused when a third has grown | A read of two partitions counts as one of their table |
| After [grown input](old-merge-stood-for-grown-input.md) has been staged, moving it away does not get a retry past the refusal | The staged table has lost a file. The message now says to take the finished writes out, which an independent check (a model) followed with success |
