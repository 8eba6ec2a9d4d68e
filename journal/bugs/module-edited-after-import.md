# Workers ran a module that was edited after its import

**Found by** an independent check of the controller, nodes and tasks (a model).

**How it showed.** The program computed 2, and its task 1000.

**Cause.** A module's source was read when the program connected, or when a worker first asked for it.

**Fix.** Importing `drumline` installs a finder that records each of the user's sources as it is imported. Modules
imported before that are read at once. If one's functions do not match its file, workers refuse it by name.

**Test.** `tests/runtime/test_as_the_program.py`: the two tests of an edit.
