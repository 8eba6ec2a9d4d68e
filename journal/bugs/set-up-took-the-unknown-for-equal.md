# The record of set-up took what it did not look into for equal

**Found by** an independent design review (a model), and the known issues of 0.8.0.

**How it showed.** Set-up loaded a teacher's checkpoint, another run of that name finished, and a member died. The restart went on with the new teacher, and gave 44 where a clean run gives 12. A resume likewise missed an edit of a large read-only array, a `StringIO`, a set's members, a native function and a library's object without a pickle. What the loop changed inside a loaded `Checkpoint` was not saved.

**Cause.** All of Drumline's objects were exempt, and wherever the record did not look into a value, it wrote a summary that always matched.

**Fix.** Only listed handles are exempt. A `Checkpoint` and a `Result` are plain objects. A node has a further digest of whatever its summary and edges leave out. Older records lack it, so they match as they did. A large read-only array is now hashed at each start.

**What is left.** A `Dataset` and an `ObjectRef` are handles, since their pickles differ at every start. A large read-only mapped file is known by a sample.

**Test.** `tests/training/test_unknown_values.py`.
