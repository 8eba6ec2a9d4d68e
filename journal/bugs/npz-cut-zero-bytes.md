# An export to `.npz` cut zero bytes off

**Found by** an independent check of the operator's tools (a model).

**How it showed.** A salt that ended in a zero came back shorter, and an empty dict had no entry.

**Cause.** Only flat lists of floats were compared with their arrays.

**Fix.** Texts, bytes and nested lists are compared too, and a series with a time zone is refused. An empty dict becomes an empty array, as
an empty list does: a refusal would have stopped the export of any optimizer without state.

**Test.** `tests/cli/test_exports.py`.
