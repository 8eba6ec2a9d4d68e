# Keeping checkpoints on a node's disk

**Problem.** A checkpoint comes about twice a second and has a few parts for each rank: mostly small ones that
differ, and large ones that repeat between ranks or between checkpoints. It must be durable before the node
answers, and must not delay heartbeats.

**Layouts considered** (reasoning; only the last was built):

| Layout | Fsyncs | Trouble |
|---|---|---|
| A file for each part | One a part: over 64 for a gang of 64 | Slow on any real disk |
| One pack for each checkpoint, pointing into older packs | 2 | A 1 KB part that never changes keeps a dead 100 MB model, unless packs are compacted |
| SQLite | 1 or 2 | Large parts are written twice, and one damaged page can cost every bundle |
| **Small parts in the bundle's file, large ones in shared files** | 2, and 1 for each new large part | A small part that repeats is stored again in each live bundle, usually two |

With 17 parts, holding a bundle took 7 to 11 ms when the largest had 84 KB, and 9 to 19 ms when it had 1 MB
(medians of 20, in four runs on a busy VM). The 256 KiB boundary is a guess, not tuned.

A commit note is an empty file with the revision in its name. It needs one fsync, cannot be torn, and takes
no data block on a full disk.

**A part is hashed again before it is reused.** Otherwise a part that never changes, once damaged, would spoil
every later checkpoint on that node while each was confirmed as stored.

**Damage is not a newer format.** The header's seal covers the format number. A flipped bit there is damage,
and the copy is dropped; an intact header with an unknown number stops the node and deletes nothing. Likewise
only a missing file or an I/O error condemns a copy, not a shortage of descriptors or memory.

**The node never deletes an intact bundle by itself.** Expiring bundles with no commit note is tempting and
wrong: the controller may have committed one and died before sending the note, and the next leader resumes from
it. So the node reports copies that stay unnoted for 10 s, and the controller notes or prunes them.

**Silent holders get a rival, not a timeout.** No timeout suits both a paused node and a slow disk with a large
model. After 1.5 s, plus 1 s for each 50 MB, the writer asks another node as well, and takes the first two
answers. The wait doubles each time, so uniformly slow disks cause no stampede.

**Not tested:** real power loss. The tests check the order of fsyncs and renames, and kill processes.
