# Colours showed as boxes

**Who found it.** An independent check (a model) of 0.8.0.

**How it showed.** A worker's coloured output had boxes and digits on the page.

**Cause.** The terminal's control sequences were shown as text.

**Fix.** The page leaves them out.

**Test.** `tests/dashboard/test_misleading.py::test_coloured_output_is_shown_plain`
