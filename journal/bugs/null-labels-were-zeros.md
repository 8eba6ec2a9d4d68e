# LightGBM trained on null labels as zeros

`dataset` handed a float column's nulls to LightGBM as NaN, which it reads as 0 in a label or a weight. With a third of the labels null, a model predicted 68 where every label was about 100.
`matrix` and `dataset` now refuse such a column by name. They also refuse a set whose features are other columns, or in another order, which both libraries scored by place.
An independent check (a model) found both.
