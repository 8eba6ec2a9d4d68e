# The report blamed an equal line

**Who found it.** An independent check (a model) of 0.8.0.

**How it showed.** Two steps had the same line. When the second became slow, `report --against` named the first.

**Cause.** A line was known only by its text.

**Fix.** Lines of equal text are also known by their function, and their order in it. A line that stands once keeps its mark, so it still pairs with a job of 0.8.0.

**Test.** `tests/dashboard/test_causes.py::test_equal_lines_have_marks_of_their_own_that_outlast_a_move`
