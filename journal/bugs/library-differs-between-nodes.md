# Two versions of a library gave one mixed result

**Found by** an independent check of the faults that the journal and the manual listed (a model).

**How it showed.** After one node was upgraded, a query gave rows of both versions.

**Cause.** Only a fixed list of libraries was compared.

**Fix.** A worker names the version of each library that it imports, and the driver refuses a second one. Harmless
differences are refused too, unless `DRUMLINE_MIXED_LIBRARIES` names them. Each part of a namespace package counts by the distribution that lists its file. An actor's preloaded libraries are compared before it is built. The program's own copy is not compared, since
a laptop often differs in libraries that decide nothing.

**Test.** `tests/runtime/test_resets.py`: `test_two_versions_of_a_library_on_nodes_are_refused_by_name`. Also `test_library_versions.py`, whose test of the program's copy is expected to fail.
