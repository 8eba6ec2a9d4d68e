# A caught error hid an undeclared variable

**How it showed.** A module read its changed global within `try`, and fell back on a default at `NameError`. On a worker it took the default, with no error. `except Exception` hid the refusal of a class's attribute in the same way.

**Cause.** A refusal was only an exception, and for a removed global it was Python's own, of which Drumline learnt only if nothing caught it.

**Fix.** A use by the user's code is noted as it happens. The task, block, step or gang then fails at its end, and a gang also at its next checkpoint.

| How to learn that a removed global was read | Why not, or why |
|---|---|
| A stand-in | It passes `is None` |
| Refusing each function that reads it within `try` | The `try` may be its caller's |
| `sys.monitoring` | It needs Python 3.12, and sees every exception |
| The module's own `__builtins__`, with `__missing__` | Each use of a built-in would call Python code, in all of the user's modules |
| **A key in the module's dict that has the name's hash** | The dict compares it at each look-up of that name. Python no longer specialises that one module's reads of globals |
