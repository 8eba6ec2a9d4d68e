# An upgrade sealed sealed files

`backup upgrade` took any file that its key did not open for a plain one. If a purge had removed `seal/`, a cluster with another token called the backup "not sealed" and advised the upgrade, which sealed every model a second time. The recovery key then opened nothing. Two upgrades at once did the same, since each read a file twice, and in a folder they also shared its draft.

A backup with a mark of format 2 and any description now counts as sealed. A file is read once, and upgrades of a folder take turns. The command no longer makes up a token, which let each host of a cluster seal under its own key.

The format showed only in claims, so 0.7.0 wrote plain copies into a sealed backup that nobody had claimed yet. `init` and `upgrade` now leave a mark that it refuses.
