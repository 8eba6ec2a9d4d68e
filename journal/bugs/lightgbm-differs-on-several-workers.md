# LightGBM on several workers predicts otherwise than alone

**Found by** an independent check of real training programs (a model).

**How it showed.** Twelve set-ups without sampling had other predictions than the library alone, with similar scores.

**Cause.** It is the library's. That check's set-ups were not kept, so we drew 100 others, over nine objectives, weights and twelve settings. On two workers, 80 differed from LightGBM alone. We then ran LightGBM's own data-parallel mode without Drumline, in two processes over its own sockets, with the same shares and bins and without `boost_from_average`. **All 100 predicted exactly as the gang's models did.**

The first split that differed showed two reasons:

- Alone, LightGBM counts a new leaf's rows. Across machines it keeps its estimate from the hessians, which then decides `min_data_in_leaf`. That hit nearly every set-up with weights or with another loss than a squared one.
- Alone, it gives up a feature that could not split a leaf's parent. Across machines it tries again. In each such case that we looked at, the gang's split had the higher gain.

The same estimate made `min_data_in_leaf=0` crash on several workers, when it came to no rows.

**Fix.** That limit is now passed on as 1. The manual states the two differences. Removing them was judged on paper: the ranks would have to repeat every split in Python and rewrite the library's private messages, to get trees that are no better.

**Test.** The last two in `tests/boosting/test_like_the_library.py`.
