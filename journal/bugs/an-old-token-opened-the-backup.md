# An old token gave away the new one

**How it showed.** After a change of token, whoever had the old one could get the new one in three ways. They could read it in the same backup, which keeps each token under its unchanged key. In a new backup, they could replace `seal/` with files under the old token's key, and the cluster then wrote its token there. Or they could plant a job's log, and so run code.

**Cause.** Old tokens must go on opening the cluster's own disks, and the backup believed them too.

| Option | Why not, or why |
|---|---|
| The cluster remembers its backup's key | It mends only the second way, and a cluster that has lost its disks forgets |
| **Only the present token's key counts, and one that was given to `backup unlock` since** | It needs no memory. The price is a `backup upgrade` after each change of token, which rewrites the backup under the new key |

Jobs' logs are now sealed under the backup's key, and no longer under any of the cluster's tokens. The upgrade's mark holds the keys that it takes files from, so a killed upgrade goes on, even under a third token. `token --new` marks unlocked keys as `old-`, and does not drop them, since the upgrade needs them and they may be the last copy.

An upgrade believes what it finds, as it always has. So a backup to which a stranger may have written before it must be replaced.
