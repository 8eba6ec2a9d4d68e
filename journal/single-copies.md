# Copying a file into S3 once at most

**The problem.** A commit copied each staged file into place. A request that got no answer was repeated, and the first could still land after the next overwrite. Drumline's readers left such a file out by slips and times. Other libraries read it.

A multipart upload is completed once at most, and can be aborted. On SeaweedFS, a completion that was sent again after the next overwrite gave `NoSuchUpload`, and left no file. Amazon's S3 was not tried.
What remains is the upload of a process that was paused before it completed. Whoever ends the write must find and abort that.

| Option | Requests for each file | Verdict |
|---|---|---|
| A plain copy | 1 | It can land late |
| List the bucket's open uploads | 3 | No. By Amazon's reference that right is for the whole bucket, and a grant of one prefix should be enough |
| Put the uploads' ids in the plan | 1 in the commit, 2 before it | Not built. It would shorten the time in which other libraries are shut out, but needs a new format of the plan |
| A note beside the source names the upload before it is filled | 5 | Chosen |

An upload that has bytes had its note before the source was deleted. So deleting the sources, and then aborting all that have notes, leaves none that can land.

Markers, slips and receipts are still plain copies. A late one of those can cause a refusal, and no wrong rows. The slips that told late rows from restored ones are no longer written, and are read only in old tables.

**Its cost.** On SeaweedFS over loopback, on a busy host, a write of 200 tiny files took 5.8 to 6.7 s against 2.5 to 2.6 with plain copies, and one of a single file 0.5 to 0.6 s either way (three alternating runs each, without a first that started the cluster).
The further 17 ms a file are requests that the program makes. From 256 files on, the executors share them.
