# A new run mixed kinds of processor

**Who found it.** The project's own notes admitted it, and an independent check (a model) showed it on a real cluster.

**How it showed.** With one of two like nodes down or busy, a new gang took a third of another kind, and got other bits.

**Cause.** Only a run that had trained waited for a kind.

**Fix.** A new run waits until one kind has room. It still mixes kinds if no kind has enough nodes, counting dead ones for 300 s.

**Test.** `test_a_new_run_waits_for_one_kind_of_processor` in `tests/control/test_trouble.py`.
