# A leaked recovery key opened the new token

**Who found it.** An independent check (a model) of the operator's tools.

**How it showed.** A rebuilt cluster had its token in the environment. After the three steps for a change of token, `backup upgrade` said "is sealed", but the old key still opened the backup and gave the new token.

**Cause.** `token --new` retired recovery keys only if the folder had a token's file. `backup upgrade` took any usable key to mean that nothing was to be done, since it also served to print the key.

**Fix.** `token --new` always retires them, and a key that is retired anywhere is not used, nor taken by `backup unlock`. `upgrade` always ends under the present token's own key, says if nothing changed, and refuses a token that the folder knows to be old. `backup key` prints the key.

**Test.** The last two tests of `tests/formats/test_sealed_backup.py`.
