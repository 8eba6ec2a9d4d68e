# A restart near an epoch's end stopped the next epoch's checkpoints

After each epoch, rank 0 decides whether the next one is long enough to keep its first state, without which a snapshot
waits for the epoch's end. It timed the epoch in this process. After a restart that was only the epoch's rest, perhaps one
step, so the next epoch counted as short. An epoch that was taken up in its middle no longer decides this alone.
