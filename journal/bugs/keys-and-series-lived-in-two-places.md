# Keys and series lived in two places

**Who found it.** Three independent checks (models), of the operator's tools, of steps and of jobs under faults.

**How it showed.** A new backup swapped two nights. A night that was turned away was skipped after a move of the backup, and posted no notice. `sync` confirmed a backup that had lost a series' entry or its token. A moved cluster repeated a lost cluster's finished step. A refused `submit` relabelled a log, blocked another series, or abandoned a key. Two clusters took one place at once. A retry that was turned away posted its old cancel. A rebuilt cluster forgot a key's due time.

**Cause.** With a backup, a series' order was only in the backup, and a `submit` was judged there before the controller's own checks. Without one, it was the order of jobs' ids.

**Fix.** The records have every open key's place, whichever cluster took it, and which keys another cluster has left unfinished. The backup is a copy, which each listing is compared with. All checks come before any write, and one function turns a night away. A key whose log stayed in an earlier backup is refused, there and on later clusters, since what it did cannot be known. The test of random histories found one more: a finished key's `submit --abandon` abandoned on a living cluster, and not on a rebuilt one.

**Test.** `tests/backup/test_series.py`, `tests/control/test_series.py` and `tests/backup/test_rebuilt.py`.
