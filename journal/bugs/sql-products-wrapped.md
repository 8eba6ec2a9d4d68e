# Products from `pl.sql_expr` wrapped round

`group_by(k).agg(pl.sql_expr("MAX(v * v)"))` raised nothing for an Int32 of 50,000. Polars writes SQL's `*` as a function of its own, and
turns it into a product only once it has types. Our check looked for `Multiply` alone. Outside `agg`, such functions were refused,
which hid the gap. The check now first turns an SQL product of integers into a plain one.
