# Writes to a folder and to one inside it left the table unreadable

**Found by** an independent check of writes, S3 and file formats (a model).

**How it showed.** The write to `events/2027-01-09` was confirmed. That to `events` failed, and its markers stayed.

**Cause.** A writer looked for rivals above it only through `key=value` names.

**Fix.** `Enclosing` looks in every folder above, which costs two listings of each for a write. On S3 they ask only for the staging prefix. It passes over a folder such as `/tmp`, where any user could leave a plan, and writes that the user has no right to stop.

**Test.** `test_a_write_to_an_inner_folder_and_one_to_the_outer_exclude_each_other`.
