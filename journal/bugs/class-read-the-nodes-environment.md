# An enum or a pydantic model read the node's environment

**How it showed.** A value or default that came from an environment variable of the program's differed on workers, silently.

**Cause.** Workers make classes by importing their modules, and are then given the program's variables. An `IntEnum`'s member and pydantic's compiled validator are fixed by then.

**Fix.** The program notes which environment variables each import reads. If the module has a class with a metaclass of its own, a worker's import reads the same values.
Libraries' imports, and all later code, still read the node's. Copying members and defaults instead would have missed bounds, and models that contain the model.
Refusing any difference would have hit a default such as `os.cpu_count()`.

**Test.** `tests/runtime/test_programs_settings.py`: `test_classes_have_what_they_read_from_the_programs_environment`.
