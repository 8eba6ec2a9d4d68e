# Packing a shuffle's pieces by bits

**The problem.** At 40 TB both passes of the shuffle write pieces of about 16 KB. Compressing and decompressing with Blosc was a sixth of the samples on one of [`fleet`'s machines](forty-terabytes.md).

These are 1,000 pieces of the nightly job's arrivals, on one thread of a busy host, as the best of at least five turns.

| Option | Writing, ns a byte | Reading | Size |
|---|---|---|---|
| Blosc with LZ4, as before | 0.93 | 0.49 | 0.377 |
| Its level 1 | 0.80 | | 0.396 |
| No compression in the second pass. Not built: a bucket would take 7.3 GB, and spill | | | 1 |
| Bit packing, with the width in a variable | 0.59 | 0.23 | 0.326 |
| **Bit packing, with a loop for each width** | 0.34 | 0.15 | 0.326 |

`storage/_bit_packing.c` knows no schema. It takes the bytes as 8-byte numbers in groups of eight, and joins groups into a run while that is smaller than a new run's header.
A run stores its least number and each one's distance from it. Floats with up to seven decimals become integers first, if dividing gives the same bits back.
The first pass is a seventh smaller for it, and so are the bytes on the links. Compiling for AVX-512 gained nothing that we could tell from the noise.

**Where it loses.** It finds no repeats and no steps. The sorted segments took 0.26 of their size, against Blosc's 0.15, and Blosc is quick on large blocks. Texts and 4-byte numbers hardly shrink.
So an object tries both on one piece in 128, and one of under 16 pieces always gets Blosc. Neither form is in any record.

**On one host** with ample stores, pieces stay plain. Packing them there too took 39 and 42 s of CPU at `host`, against 55 and 43. That was within the noise, so we left it.
