"""A step's calls are made by the next process, so what the step patches or starts does not reach them."""

import inspect

from tests.independent.program import with_its_calls  # That program must stay a single file.

WITH_ITS_CALLS = f"\n{inspect.getsource(with_its_calls)}\n"  # For programs that are written as text.
