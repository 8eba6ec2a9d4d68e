# A function that holds a dataset had another fingerprint

**How it showed.** A half-finished run of 0.7.0 was refused on resume, as if its data differed, if its `map_batches` function held a dataset.

**Cause.** Such a dataset is digested by the attributes of Drumline's own objects, and three classes had changed since. Comparing the two releases attribute by attribute showed a second cause. A local file's record has the time of its listing, so a held reader of local files had another digest in every process, under 0.7.0 too.

**Fix.** The digest takes those classes' attributes as 0.7.0 had them, and leaves that time out. Readers of S3 and splits now have 0.7.0's digests, which we compared with the release itself. A test holds the readers' attributes fixed. Digesting the held plan's fingerprint would be sounder, but would refuse the very runs in question.

A run of 0.7.0 that holds a reader of local files has a clock's reading in its stored digest. No release could resume it, and it is still refused.
