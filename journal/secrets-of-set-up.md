# Secrets in set-up's variables

**Problem.** The record of set-up kept every small value, unless a pattern took its name for a secret's. `login = "..."` was readable in the backup. So was a secret in a dict to which the loop added a key, since that is saved whole.

| Option | Outcome |
|---|---|
| Seal all carried state | A cluster that is rebuilt without its token could resume no run |
| Store only digests of texts | A fresh id or a temporary folder could not come back after a restart |
| Key the digests with the token | Under another token every text would look edited |
| Seal set-up's texts, each beside a plain digest | Chosen. The others were rejected on paper |

Under another token, set-up nearly always makes the same texts again, and the digests find them. Only a text that it does not make again needs the old token, and the resume says so. The price is that a reader can test guesses at a weak password, as the marks of format 3 already allowed.

Only what can hold a text is sealed. At first NumPy's scalars and dates were too, so a drawn number needed the old token.

The patterns for names stay, since they also decide that a renewed key is not replaced by the first.

**Test.** `tests/training/test_sealed_texts.py`.
