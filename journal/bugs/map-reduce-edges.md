# map_reduce gave empty pieces, dropped a draw and failed on a renamed column

**Found by** an independent check of the gang (a model).

**How it showed.** 17 rows in pieces of 1 gave seven empty pieces. A call changed NumPy's next normal draw. A renamed last column
raised `KeyError`.

**Cause.** The count of pieces was not computed again from their length. Setting a bit generator forgets the kept draw. A batch
was matched with its shelf without its names.

**Fix.** Each is mended where it arose. Keeping the draw costs a copy of NumPy's state in each call. Runs that 0.4.0 began go on
dropping it, so their bits stay.

**Test.** `tests/training/test_map_reduce_edges.py`.
