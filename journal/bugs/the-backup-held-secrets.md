# The backup held secrets

**Found by** an independent check (a model) of 0.6.0.

**How it showed.** A token that the loop fetched, or read from `os.environ`, lay in the backup as plain text. Set-up's texts were encrypted, but each had a plain digest against which guesses could be tested.

**Cause.** Only the texts that set-up left were sealed. The digests let a cluster with another token compare them.

**Fix.** Format 6 takes every text and bytes out of the carried state's pickles into one encrypted table. Only what is known to be no data stays: names of code and attributes, and the bytes of numbers. The record of set-up, the marks of an epoch and the loop's logs are sealed too, digests included.

Encrypting whole pickles would have been shorter, but then a lost token would end every run. A digest that another token can check is one that any reader can check, so a resume under another token now needs the old one if the loop can read a text. Large bytes are copied and encrypted at each checkpoint, which was not timed.

**Test.** `tests/training/test_secrets.py`, `tests/training/test_sealed_texts.py` and `tests/formats/test_sealed_state.py`.
