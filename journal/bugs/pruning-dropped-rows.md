# Skipping files dropped rows that pass the filter

**Found by** an independent check of 0.8.0 (a model).

**How it showed.** A text that was compared with an Enum's value lost its rows, and so did a key of Paris in 1900.

**Cause.** The bounds were tested in the Enum's order. The folder's name lacked the seconds of the zone's offset.

**Fix.** An Enum's value skips nothing, and is kept from Polars' own scan, which has the same fault.
 Such a key is named in UTC.

**Test.** `test_a_texts_bounds_are_not_compared_in_an_enums_order` and
`test_a_key_in_a_zone_whose_offset_had_seconds_keeps_its_instant` in `tests/data/test_others_tables.py`.
