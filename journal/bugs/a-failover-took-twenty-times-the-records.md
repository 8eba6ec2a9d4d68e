# A failover took twenty times the records in memory

**Who found it.** An independent check (a model) of the limits of size.

**How it showed.** With 240 MiB of results in the records, a new leader and its etcd took up to 6.5 GiB.

**Cause.** A page had 1,024 keys of up to 768 KiB each, as Base64 in JSON. A slow read was begun again beside itself, and the sealed, the opened and the decoded records were all kept.

**Fix.** A page's count follows the size of the last, and is at most 32 among jobs' notes. Only a page is ever repeated. Records are opened in place, and dropped once decoded. The state is built on a thread, so the other controllers go on hearing from the leader.

**Test.** `tests/control/test_records_size.py`.
