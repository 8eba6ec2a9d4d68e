# "Node n0 is slow" stayed in `status` for good

**Found by** a model that watched the dashboard in a browser.

**How it showed.** The note stayed after the node had recovered, and on finished runs.

**Cause.** Nothing cleared a run's last note about moves.

**Fix.** A note about a present state goes after 15 s without trouble, and with its generation. One about a finished
move stays.

**Test.** `tests/training/test_passing_over.py`: `test_a_gang_is_calm_again_a_while_after_its_last_trouble`.
