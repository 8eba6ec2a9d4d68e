# Checksums in spill files

**Problem.** A changed byte in a spill file gave wrong rows. Blocks have digests, but of the whole block, and rows and
shuffle pieces are read by range.

| Choice | Instead of | Why |
|---|---|---|
| XXH3 of each 16 KiB | 4 or 64 KiB | From Python they ran at 6, 8 and 17 GB/s, and a small read pays for whole chunks |
| Checksums after the file's bytes | In the node's memory | 80 GB on disk would take 40 MB |
| Seeded with the file's name and the chunk's number | Plain | Another object's file would pass |
| Readers copy a spill file | Checking it and then mapping it | A mapped page can change, or be read again from the disk, after the check |
| The node fills a file through 1 MiB of memory | Receiving into a mapping | The checksums would be of bytes that had been on the disk |

Hashing runs in the reader or on the node's disk threads. A reader that finds a mismatch asks the node to read the same
bytes, and the node discards the object if it fails too. From there it is a lost object like any other.

**Cost.** The nightly job with the tight size's ratio of input to stores (2 GB, four nodes of 128 MB, eight workers, three
epochs), alternately on 16 cores of a busy host:

| | Total, s | Mean step, ms |
|---|---|---|
| Before | 7.42, 6.83, 7.38 | 1.24, 1.10, 1.25 |
| After | 7.54, 7.14, 6.90 | 1.32, 1.28, 1.18 |

That is within the noise. A value that lies on disk now takes its size in each process that gets it.
