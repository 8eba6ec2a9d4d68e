# Logs that were put right wrongly, or not at all

An independent check (a model) compared 18 ways of writing files with an uninterrupted run.

| What happened | Cause | Now |
|---|---|---|
| A gzip log that was held open failed its checksum, or silently lacked lines | The checkpoint had half a stream, and the compressor's state went with the process | A log that is held open, and not directly as text, is never rewritten. Reading it stops the run |
| A resumed run moved the lines of a sweep's other runs out of their shared log | All bytes past the checkpoint counted as lost steps' | The program knows which of its runs wrote a log since. Such a log is left alone, and reading it stops the run |
| A log opened with `"w+"` or `"a+"` was read back wrong | Only write-only descriptors were looked for | Text streams count in either mode |
| A finished run that went on read only its new lines | With no lost steps nothing was put right, but set-up had emptied the file | It is put right if it does not begin with the saved lines |
| After a drain, a log on the machine's own disk lacked its earlier lines | A new copy has no lost steps either | The same, but the copy keeps that to itself, since its twin's file has the same name |
| `os.replace(last, previous)` stopped a restart | A rename counted as a read | The doubt passes to the new name |

`logging.basicConfig` stays unwatched. All ranks usually share that file, so it could not be put right, and a run that only copies it at its end would be refused.
