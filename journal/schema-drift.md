# Files whose columns drift

**Problem.** A year of logs is not one schema. Polars 2.2, given two files:

| The second file has | CSV | Parquet |
|---|---|---|
| The columns in another order | Error | Right |
| Integers where the first had only nulls | The column becomes String | Error |
| Floats where the first had integers | Float64 | Error |

And a plan needs its schema before anything runs, so that mistakes are reported by the call that makes them.

| Option | Verdict |
|---|---|
| The first file decides | The oldest file is the least like tonight's, and may be empty |
| Read every file's head | Exact for Parquet, but 100,000 opens in the driver before the first task, each a round trip on S3 |
| Let each block keep its types, and unify at the shuffle | An expression would mean different things in different blocks, such as `//` or an overflow |
| **Sample ten files from first to last, and hold all others to the result** | A bounded start. A surprise later is an error with the file, the place and the option |

These were compared by reasoning. The rules are in `data/io/drift.py` and `docs/files.md`. A Parquet column
outside the sample is cast, and cast back, and accepted only if it is unchanged. Comparing types alone would
refuse an Int64 file of small numbers in an Int32 dataset.

**Detect, never adapt.** A semicolon or a title line could be sniffed and handled. But a sniffer that is wrong
once misreads silently, so `csv_advice.py` only ever raises, and only about an option that the user left alone.
That was reversed later, as were the three differences under Variants: see [text-files.md](text-files.md).

**Where Polars loses values silently,** found by putting one odd line after 300 plain ones:

- A JSON key that the sample lacked is dropped. The reader compares the number of keys in the text with the
  number of values parsed, and looks line by line only if they differ.
- If every sampled list was `[]`, the type is `List(Null)`, and a late `[1.5]` is read as `[null]`. The key count
  missed this, since items have no keys. Such columns are now parsed a second time, as text, and compared.

**A Parquet column that is null in all ten samples** had the type Null, and the first value elsewhere ended the job. Reading every footer
would cost the driver 160,000 requests for a column that is always null. It reads at most 1,000, and only if the stored type is one that
writers use for want of values.

**Variants.** One CSV and one NDJSON sample were saved again in 125 ways, as spreadsheets and people do. No variant
changed a value silently. Three differ from the clean file and were left as Polars reads them, because Polars
writes the same bytes for other data: a line of separators alone, `""` for an empty cell, and a separator at the
end of each line. Dates and numbers in forms that Polars does not know stay text.
