# A long text in many rows was counted once

A text of 60 KB beside an `explode` took 743 MB. Polars keeps it as a constant column, and a frame's `estimated_size` counts one value of
that, so all its copies were stored as one block. We first guessed that the `explode` needed cutting within a row, but only the result's
size was misjudged. Such a column now counts for each row, and the query takes 89 MB. Earlier dataset versions keep their blocks.
