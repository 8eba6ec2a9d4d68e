# A store searched all its holes for every object

**How it showed.** With 7,000 holes, a node used six times the CPU for each reducer. The cost was old, and stood out once executors read their own node's pieces themselves.

**Cause.** Each object that fitted no hole walked all of them. It then tried thousands of victims, none of which made room.

**Fix.** Holes are also listed by size. An object that can go to disk tries only as many victims as that write is worth.

**Test.** `tests/node/store/test_holes.py`.
