# An SQL window sorted all its columns like the first

`pl.sql_expr("LAG(v) OVER (ORDER BY a DESC, b)")` sorted `b` downwards too, and raised nothing. Polars writes an order of several columns
with a list of directions, and one of places for nulls. `over` puts a single value in each list, so we read only the first. SQL puts in
one for each column. An independent check (a model) found it by comparing with Polars. Each column now takes its own.
