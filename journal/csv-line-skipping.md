# Skipping the CSV lines that a filter rejects

## The problem

Polars' parser was 36% of the executors' time in the nightly job, and the scan's filter another 4% (`py-spy`, 4 GB on six
executors). Four lines in five are pings, which were parsed and then dropped. One Polars process pays the same, but Drumline
also pays for a shuffle, so it could not catch up without saving here.

## Options

| Option | Result |
|---|---|
| Drop lines in NumPy | [Tried before](preprocessing-speed.md#what-did-not): the passes over the bytes cost more than they saved |
| In C, drop each line whose field is not the wanted text | Not built. A damaged value in a dropped line would go unreported. Worse, rows under a second header with another column order would vanish in silence, where they now fail to parse |
| **In C, drop a line only if it is rejected and sure to parse** | 33 MB file: 63 to 70 ms before, and 43 to 44 ms with three chunks in four skipped. With all four, 37 to 56 ms against 75 to 88 on a busier host |

"Sure to parse" is narrow: the right number of fields, printable ASCII without quotes, and numbers that have no leading zero, no
exponent and too few digits to overflow or be rounded. Any other line stays, and Polars judges it as before. If that fails, the
whole chunk is parsed again, so that the message has the right line. So rows, errors and counts of bad records are those of
parsing everything, which the tests compare for 17 kinds of odd line.

## Which lines are rejected

My first plan was to recognise `column == "text"` in the expression. Trying the filter is simpler and covers more: the eight
commonest texts of a sample go through each part of the filter that reads only that column, and those that fail are the
unwanted ones. That handles `!=`, `is_in` and `str.contains` alike. It applies only if they make up half of the sample, so a
filter that keeps most lines pays for the sample alone.

The first sample was the chunk's first 16 KB. The generator sorts lost clocks first, so each file's first chunk looked like all
arrivals and was not skipped. It is now eight windows spread over the chunk.

## What it costs

- The C loop takes about 0.4 ns a byte, and is now as large in the profile as the parser: 10% against 11%.
- The rows are the same, but Polars' `estimated_size` is not, since a column whose nulls were all dropped has no validity bitmap.
  That size decides where blocks are cut, so it is a feature of the plan, and resumed runs of earlier releases parse every line.
- It helps only a filter on a text with few values, in files whose needed columns are texts and numbers. A column of dates turns
  it off.

## 64 bytes at a time

The byte loop had become the largest single cost of the job, at 17% of the executors' samples. On x86-64 with AVX2, a line is now
tested in windows of 64 bytes, with a bit for each byte. Any doubt goes to the byte loop, which other processors use for all lines,
so both drop the same ones. On a busy host, 8 MB of logs took 0.40 to 0.47 ns a byte, against 0.73 to 0.83. I had expected three times
the speed, but a window takes many instructions, and no one of them stands out in the profile. On an idle host the scan's tasks took
37.1, 33.1 and 33.4 s, against 40.0, 38.1 and 36.5 s just before each.
