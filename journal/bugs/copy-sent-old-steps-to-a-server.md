# A rank's new copy sent a server old steps

**Found by** a review of 0.5.0 (a model).

**How it showed.** During a drain with no fault, a server got 38 uploads twice, and went back in step 25 times.

**Cause.** A new copy runs `fn` behind its twin. The seccomp guard held what it did to files, and nothing else.

**Fix.** The guard also holds `connect`, and `sendto` with an address. Drumline names its own sockets to the guard by inode, and a call of a task or an actor
waits in Python. Reads are held too, since a `GET` inside TLS looks like a `PUT`. Replicas are guarded alike: one that is a second behind would put an older model over a newer.
`sendmsg` is not asked about, because sums travel by it and a filter cannot be removed.

**Test.** `test_a_call_that_would_reach_a_server_is_held` and `test_a_gang_stays_if_new_members_would_repeat_its_requests`.
