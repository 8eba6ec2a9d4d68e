# Splitting CSV that has quoted line breaks

**Problem.** One huge file must be read by many tasks, each starting at a byte offset. The next line end may lie
inside a quoted field, and nothing near it says so. On a 7.4 MB sample in which every third row has a text of
three lines, "start after the next line end" was wrong at 16 of 100 random offsets. The halves of such a record
often parse, since Polars pads short rows with nulls, so the mistake would be silent.

| Option | Cost | Verdict |
|---|---|---|
| Never split a file that may have quotes | One core for the file | Any CSV may have quotes |
| Ask the user whether values hold line breaks | None | A wrong default gives wrong rows |
| A first pass that counts each split's quotes | Counting takes 2.5 ms for the sample and parsing 10 ms, but the input is read twice, behind a barrier | Exact. At 40 TB on S3 it doubles the dearest part |
| Count quotes from the top for each split | Quadratic | Kept as the last resort |
| **Try both readings on what follows, and let the neighbour check** | About 3 ms for a boundary | Right at 100 of 100 offsets |

Only the last two were built. The times are single-thread CPU times on a busy host.

**How it works** (`CsvSyntax.boundary`). The next megabyte is scanned as if it began outside a quote, and as if
inside. The wrong reading nearly always meets a quote in the middle of a field, or records of the wrong width. If
both or neither make sense, quotes are counted from the top of the file.

**Why a guess is safe.** The task before computes the same boundary as its end. By induction from the header it
knows the true state there, and it fails if it would stop inside a quote. So a wrong guess is an `InputError`,
never wrong rows. It takes a quoted text of over a megabyte that itself looks like the file's records;
`test_a_huge_quoted_text_that_looks_like_records_is_never_misread` builds one.

**The structure check.** Polars sees neither long rows nor stray quotes in columns that it skips, so records are
checked apart from parsing. Python's `csv` module took 59 ms for the sample, six times the parse. Bit masks in
NumPy, with a prefix parity for the quotes, take 10 ms. Without quotes and with most columns parsed, Polars' own
errors and the last column's nulls prove the same, and the check is skipped.

**A cost that hid.** A boundary took 9 ms, more than parsing a 4 MB split. Each stray quote is checked again with
a regular expression, because `5" x 7"` is legal in an unquoted field, and the wrong reading has thousands of
them. Looking at 4 KB first, where one stray settles it, brought that to 3.5 ms with the same decisions.
