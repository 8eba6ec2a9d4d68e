# A flag in a closure hid a library's set-up

**Found by** an independent check (a model).

**How it showed.** After the program had called `only_once(mimetypes.add_type)`, a task skipped it and got `None` for the type.

**Cause.** The flag travelled, and only global flags were looked for.

**Fix.** If the code behind the flag, or a function that it calls, acts on a library, the worker gets a stand-in that refuses the test. The right answer is not known: the program's arguments are gone, and such a decorator often guards what must not happen twice. It also refuses a call whose effect the task does not need.

**Left.** A library's call whose result is kept, and flags of other shapes. [Simpler rules](../simpler-rules-for-flags.md) did worse.

**Test.** `tests/runtime/test_closures_flags.py`.
