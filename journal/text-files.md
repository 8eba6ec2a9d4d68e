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
a title above a table. Release 0.3.0 mended only those whose supposed header came again, and took the title otherwise.
That lost the first rows of a column of film genres.

## A valid file is read as it stands

Each tidying rule of 0.3.0 had been tried on the untidy files that it was for, and several then dropped rows of files that Polars
had written. Now a rule applies only if the plain reading is impossible.

| 0.3.0 dropped | Now |
|---|---|
| Any row like the header, in any letter case | Only one whose fields do not parse as the columns' types. The dataset's types decide, so the columns that a query needs do not matter |
| Every twin of a row that `skip_rows_after_header` skipped | Only one below a repeated header |
| The first rows of one column, as a title | Only if numbers or dates stand below the supposed header. Texts between bars stay one column. Between semicolons or tabs both readings are ordinary, so that is refused |
| Rows of nulls at the end | [Kept](#empty-rows) |

Two guesses remain. A line that copies the title is dropped without a look at what follows it, since that may lie in
another task's part of the file. And a header among numbers is dropped though the column could be text, since
otherwise no joined file could be read.

`tests/data/test_round_trips.py` has three libraries write tables with such values. 2,500 further seeds, written by Polars
or pandas and each read with and without a schema, gave no difference and no refusal.

## One notation for a dataset

With a notation for each file, `1.200` was 1200 in a file that also had `2.500,5`, and 1.2 in the next.

| Option | Verdict |
|---|---|
| Look at every file first | The driver would open 160,000 files |
| Force the first file's notation on all | Refuses folders that mix `0,5` and `0.5`, which have one reading each |
| **Pool the sampled files' evidence, for the two doubtful spellings only** | Chosen. It costs ten heads, however many files there are |

A file outside the sample is held against that decision when it is read. Our first rule allowed thousands only if a sampled
file showed them. Comparing it with 0.3.0 on pairs of files showed that it refused a plain American folder whose first `2,500.5`
came late, so the other decimal mark now counts as evidence too. One text among remarks, such as `1.200,5`, had also turned
another column's `2.125` into 2125, so columns with words no longer count.

Tiny files with equal layouts are parsed together, which decides where frames are cut. `Notation.is_borrowed` keeps apart the
files that 0.3.0 kept apart, so that its runs get the same blocks.

## Runs that began on an older reader

Keeping the old readers for old runs would keep their wrong rows. Instead the first three versions of the dataset's record get a
check: the saved blocks are made again, and their digests compared. A run of 0.3.0 pays that pass at each resume, if it reads CSV.

| Difference that changes no row | How the run is still recognised |
|---|---|
| 0.2.0 guessed Int64 for an unused `0042`, and its fingerprint holds every type | `old_types.py` has Polars guess as it did, for the fingerprint alone |
| An unused Parquet column was Null, and now has a type | The fingerprint holds the types of the sample, before the search |
| A sheet's last empty rows now need `empty_rows="skip"`, and options are in the fingerprint | For a record of version 3, the terms are tried without that option too |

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
| Refuse them all | Empty rows below a table are common, and so are rows of nulls |
| Go by their place, as 0.3.0 did | A frame lost its last rows of nulls, with a message, and was refused for others |
| **Keep them unless the file has a title, and say so** | Chosen. A sheet's count can be too high, with a message that names the option |

No rule is right for both writers. A row too many is there to be seen and filtered, and a lost one is not. Keeping them also removed
the reading ahead that told a table's end from its middle.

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

A search for the whole header broke Polars' limit on the size of a regular expression at half a megabyte, so it now takes the
first 200 bytes. Looking names up in lists took 3.9 s for 8,000 columns. With sets, 20,000 take 0.44 s.

The rules for valid files and one notation cost the nightly scan nothing. In six runs side by side on a very busy machine, each the
best of nine passes, 0.3.0 took 0.48 to 0.60 CPU s and the new code 0.48 to 0.51. Four runs in turn were too noisy to tell (0.45 to
0.64 against 0.48 to 0.64). The driver makes no more calls for each of 40,000 files.

## Variants

A CSV and an NDJSON sample were saved again in 123 ways, and read alone, with a declared schema, and after the clean
file. That found full-width decimal points turning a column into text, the refusal of `NaN`, and advice that could not
work, such as `infer_schema_length=` for a declared schema. The differences that remain are in the files themselves: a
no-break space in a text, `12.0` read as a float, a date saved as a serial number, quoted JSON numbers, and columns that
are added or reordered. The common refusals that remain are listed in `docs/files.md`.

Three CSV samples in 162 forms were read by 0.3.0 and by the present rules. Two silent misreads became refusals: `1.200` beside `35`
between semicolons, and group names above a header of texts. Bare separators below the data became rows, with the message. Nothing
else changed. A sample with semicolons showed that a padded title above texts was taken for a column's name, which is mended.

A later pass with five samples, among them tables of texts alone and one with tabs, still found silent misreads.

| The file | It was read as | Now |
|---|---|---|
| A phrase, `#` lines or a code fence directly above texts between semicolons or tabs | One column | Refused, or read if one column is impossible or the name ends in `.tsv` |
| A second header, or units, above a single column of numbers | Texts, with the wrong names | Refused from three numbers on. It took two such columns before |
| `1.200` beside `35` between tabs | 1.2 | Refused if a value ends in 0. R writes `1.125` beside `35`, but then also `1.2` |
| `1 200`, `1'200` or `1.200.000` beside `35` (from reading the patterns) | Texts | Refused. Without a plain integer they stay texts, as phone numbers and versions must |

A no-break space between groups has one meaning, and is now read. `"1,200,300"` was not added, since a list of ids looks the same.
One word above `a;b` stays one column: refusing it would refuse every column of pairs that Polars writes.
