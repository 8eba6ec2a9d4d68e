# A stored call could not read its step's temporary folder

**Cause.** A step's process removed its temporary folder at its exit, and the next process makes the step's calls. Under plain `python`, a later step makes materialized rows again, and failed likewise.

**Fix.** The folder of a step that returns stored calls goes with the job. It is still on one node's disk, so a call that reads it from another host, or in a retry, fails with the file's name.

**Test.** `test_a_temporary_folder_lasts_for_its_steps_stored_call_and_goes_with_the_job`.
