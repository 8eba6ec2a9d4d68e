# Whoever can write to the backup can run code on the cluster

**Found by** a check of the limits that the manual listed (a model).

**How it showed.** A copy's description was changed without the token, and was accepted. Its checkpoint is a pickle.

**Cause.** Copies have digests against damage, and no signature.

**What failed.** The commit "Try signing each copy in the backup" put SHA-256 digests of the packs in the description, signed that with the
token, and refused any other. A cluster that was rebuilt with the old token worked. But no earlier release's backup opened, and nor did any
under a new token: four of the five controls of the operator's check failed, as did the stored fixture.

No softer default helps a rebuilt cluster, though an option to require signatures would. A backup of 0.6.0 holds no secret, so a forged one can be the same, byte for byte, as a true one, and
a forger can remove any mark that says "signed from here on". A cluster that opens those by default opens the forgery.

**Left.** Refusing by default, with a command by which the operator signs what is there, would close it. That adds a step to every upgrade and to
every recovery without the token, which today need none. It is open until a release may break that.

[Nodes' and controllers' disks](disks-are-not-encrypted.md) are not encrypted either.

**Test.** `tests/formats/test_backup_layout.py`: `test_a_copy_that_was_described_without_the_token_is_refused`, an expected failure.
