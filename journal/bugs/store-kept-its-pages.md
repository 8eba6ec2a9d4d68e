# An empty store kept its memory

**How it showed.** A task that fitted on a new node was ended for its memory after a large job.

**Cause.** The arena never gave a page back, since fresh ones are slow.

**Fix.** It gives back its free pages when the node is short of memory, before any task is ended, and once it has been empty and without workers for 5 s.

**Test.** `test_a_task_has_the_memory_that_an_earlier_jobs_objects_took`.
