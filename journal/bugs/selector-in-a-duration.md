# A selector inside `pl.duration` raised `DuplicateError`

**Found by** an independent check (a model).

**Cause.** To check `all_horizontal(duration(seconds=selector) > limit)`, its operand is written out for each column. The operand's outputs were counted by selecting them,
which fails since all are named `literal`. So did those of `1 + selector`.

**Fix.** They are numbered for the count. Versions before 6 still leave such an expression whole, since their saved runs were planned so.

**Test.** The cases with `all_horizontal`, `any_horizontal` and `max_horizontal` of a selector in `tests/data/test_arithmetic.py`.
