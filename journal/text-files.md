# Text files as people save them

**Problem.** Release 0.2.0 detected semicolons and titles only to refuse them, on the argument that a sniffer which is
wrong once misreads silently ([schema-drift.md](schema-drift.md)). But the silent misreads were elsewhere, in what we
left to Polars. The stops `0042`, `042` and `42` became one key in a join. A space after `100` made the column text, so
that its maximum was `3`. Empty spreadsheet rows were counted. And types guessed from 100 rows ended jobs on ordinary
weather and timetable files.

## Who finds the layout

One table was saved in 24 ways (they are among `SAVED_AS` in `tests/data/test_text_files.py`). To find
false alarms, 1,200 small clean tables were generated, with texts such as `a;b` and `x|y|z` and many nulls.

| Option | The 24 forms | The 1,200 clean tables |
|---|---|---|
| DuckDB 2.0.1's reader, a 66 MB library | The clean rows for 10 | Not tried |
| Python's `csv.Sniffer` on the raw text | The right separator for 20. Titles mislead it | Not tried |
| CleverCSV 0.8.5, for the separator only | The right separator for all | 15 refused or misread |
| **`csv.Sniffer` on runs of lines, with the values masked** | The clean rows for all | 0 |

The forms and the generator were written with our reader at hand, so they favour it. Still, no library settled the
larger part, which is the title, the trailing separator and the types. `csv_layout.py` does that, from the first lines
alone, so that every task that reads a part of a file comes to the same answer.

The generator did find a fault. Six files of one column, such as `tags`, a blank line, `a|b`, `c|d`, `a|b`, were read as
a title above a table. A supposed header that comes again without its title is now taken for a value. Without that
repeat the two readings are the same bytes. We take the title, which we judge far more common, and say so in the docs.

## Types

Polars' guess cannot be steered: it has no notion of an id, and takes `NA` for a word. So the sample is read as text,
each value is put into a kind by a pattern, and the type follows from the kinds in all sampled files together.

Past the sample, Polars parses straight into the types. Reading everything as text first would be simpler, but every
clean file would pay for it. Instead a chunk takes that path only if Polars fails, if a guessed column of numbers has a
field that begins with a zero and a digit, or if a float is past 2⁵³.

| Choice | Why |
|---|---|
| `07` is a number in a column named `month` | Otherwise the usual `month=07` folders would turn into text |
| A bare `NaN` in JSON is a null | Python writes it for a missing value, also among texts. `Infinity` is still refused, since a null would lose it |
| A column declared as `pl.Date` is refused if all its dates look like `01/02/2027` | The type does not say which comes first, and Polars always takes the day |
| A quoted JSON number stays text unless the type is chosen | Writers quote ids on purpose |

## Empty rows

A spreadsheet's empty row and a data frame's row of nulls are the same bytes.

| Rule | What is wrong with it |
|---|---|
| Keep them all, as 0.2.0 did | A sheet's count is too high, with no sign of it |
| Drop them all, as we did next | A frame that Polars wrote loses rows, with no sign of it |
| Go by CRLF or a byte-order mark | pandas writes CRLF on Windows and can write the mark, and LibreOffice need write neither |
| Refuse them all | Empty rows below a table are too common, and nearly always mean nothing |
| **Go by their place** | Chosen. A frame whose only rows of nulls are its last still loses them, so that is printed with the option that keeps them |

A task whose part of a file ends in empty rows reads on until it finds a value or the end. So the answer does not
depend on the cuts, and other files pay only for a look at each chunk's last line. Writing the tests showed two more
losses: rows of empty texts were dropped too, and so were the first nulls of a single column without a header.

## Cost

CPU seconds of the reader alone, in one process with one Polars thread. Old and new ran side by side on a busy
machine, and each figure is the best of five passes (two, below the first row).

| Scan | 0.2.0 | Now |
|---|---|---|
| The nightly job's, 250 MB with its declared schema, eight runs | 0.55 to 0.64, median 0.60 | 0.55 to 0.64, median 0.60 |
| The same with guessed types, eight runs | 0.53 to 0.59 | 0.60 to 0.75 |
| Guessing those types, in the driver | 0.03 to 0.07 | 0.10 to 0.15 |
| One of its files with texts quoted, eight runs | 0.10 to 0.13 | 0.11 to 0.13 |
| One of its files as NDJSON, five runs | 0.46 to 0.53 | 0.46 to 0.52 |
| 5,000 files of one row, eight runs | 0.10 to 0.11 | 0.21 to 0.24 |

Two searches of the bytes looked free and were not. Looking for a repeated header and for rows of spaces took 6% of the
nightly scan. A column that parsed as numbers without a null already proves that there is neither, so the search now
runs only without one. Looking for `NaN` slowed NDJSON by 13 to 21%, and now runs only after Polars has failed. The search
for leading zeros stays, because nothing else stops a late `0042` from becoming 42. A declared schema avoids it.

## Variants

A CSV and an NDJSON sample were saved again in 123 ways, and read alone, with a declared schema, and after the clean
file. That found full-width decimal points turning a column into text, the refusal of `NaN`, and advice that could not
work, such as `infer_schema_length=` for a declared schema. The differences that remain are in the files themselves: a
no-break space in a text, `12.0` read as a float, a date saved as a serial number, quoted JSON numbers, and columns that
are added or reordered. The refusals that remain are listed in `docs/text-files.md`.
