# A chain of choices never finished planning

**Found by** a comparison of long expressions with release 0.4.0 (a model).

**How it showed.** The total of a `when` chain with arithmetic in its tests took 4 s for 8 branches, and did not end for 40.

**Cause.** A test's check repeats all earlier tests, with their checks, so each branch doubled the expression. A total or window was also checked
twice, as itself and as the aggregate that runs it.

**Fix.** It is checked once. A test whose checks have grown past 20,000 characters no longer narrows the rows of later branches. A wider
guard can only refuse more, and in chains of up to 30 branches it refused no row that an earlier branch takes. Building the guard from unchecked tests was rejected, since a test that wraps
would then null the values of rows that pass.

**Test.** `tests/data/test_arithmetic.py`: `test_the_checks_of_a_chain_of_choices_do_not_double_with_each`, and the test after it.
`test_a_late_choice_need_not_fit_in_rows_that_an_earlier_one_takes`.
