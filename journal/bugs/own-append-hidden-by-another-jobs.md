# Another job's append hid the program's own from a read above it

**Found by** an independent check (a model). Release 0.6.0 has it too.

**How it showed.** A job trained on a table and appended to it, and another job appended too. The restart trained on all three, with exit code 0.

**Cause.** A read knew its writes by the tags in its files' names, which were now the other job's.

**Fix.** A read of another job's files also counts the job's own finished appends to that folder. So a query gets its first answer, and a run is refused.

**Test.** `test_a_query_keeps_its_answer_under_another_jobs_append` and `test_rows_from_further_down_are_refused`.
