# A late batch held up its stage

With 40 TB on 300 machines, 99% of the history's 34,000 tasks took about 17 s, and the rest about 11 s more.

**Likely cause.** An attempt got a backup after four times the usual time of its whole batch. With 1,300 executors a batch may last 5 s, so the wait could be 20 s
for tasks of half a second, while every other executor was idle.

**Fix.** Batches shrink towards a stage's end, so one that outlasts the stage is already late. Once fewer tasks remain than executors are idle, a batch gets only a
single task's patience. Its tasks are backed up side by side. The gain has not been measured on real machines. A backup does not help if the input's store is what is slow.

**The start of the same job** took 18 s, for 152,000 files in 38,000 folders. On one host it takes 10 s. The folders are listed twice, for the schema and for the pin, which is
about half of that. One garbage collection while the pin was encoded took up to a second, and is now avoided. The second listing stays, since a query must see the files as they are when it runs.
