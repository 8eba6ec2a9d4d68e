# Boosted trees on a gang

## The problem

XGBoost and LightGBM own their loop, want all rows at once, and open connections that are neither encrypted nor
fenced. XGBoost's workers listen on every interface, with no option to change that. And when a peer died, a library's
exception raced the node's report of the death, so that about one run in five ended where it should have restarted.

## The exchange

LightGBM takes two functions in place of its sockets. It passes its reducer as a bare pointer, so Drumline tries each
one on two numbers. One that adds doubles becomes an all-reduce, and any other gets all ranks' bytes.

For XGBoost only the last option was built. The others were rejected after reading its source.

| Option | Why not |
|---|---|
| Its federated plugin, which has TLS | The CPU wheel is built without it |
| A network namespace for each member | It needs privileges |
| Play its tracker, and swap its listeners afterwards | It copies a private protocol, and still listens everywhere for a moment |
| **Redirect `bind` and `connect` in that one library** | Chosen. It knows nothing of the protocol, and stops with an error if it finds no such import |

At first the library still listened, on loopback, where any user of the host could connect. Now `listen` and `accept` are
redirected too, and every connection enters by the member's gate. Inside a host the authenticated socket is then handed
to the library, so no bytes are relayed. Checking the caller's user id was rejected, because two nodes of one host may
run as different users. The first stand-in for the listener was a Unix socket, and the tracker hung; it became a TCP
pair, which works. LightGBM and the PyTorch backend needed no change, since they use only the gang's collectives.

## The same bits

A model does not hold the libraries' generators, so each round is seeded from its number. XGBoost 3.2 also keeps a
column sampler in its updater, which is therefore made anew in each sampled round. LightGBM ignores a new bagging seed
unless the fraction changes too. Where no seed reaches the state, as with GOSS, the saved rounds are computed again.
Rebuilding the booster every few rounds would cover those too, but needs a prediction over all rows each time.

Two things failed in the test of moves. The first version saved only tracked state, and a trial found that the test's own
metric had lost its list, so the objective and the metric are now carried. And a throttled XGBoost rank was never
noticed: both ranks showed 29 s of arithmetic and under 1 s of waiting. The library's `poll` is now timed as well.

## Whose error it is

Matching the error's text would miss the next library. A fixed wait would slow every real error, and still lose to a late
report. So the first failure starts a roll call, and stands once every member has answered, or after 5 s with no sign of
a loss. The simulator sends libraries' errors up to 3 s before the news of the loss, and catches a roll call of no length.

## Timings

`benchmarks/training/boosting.py` compares a gang on four cores with one process of four threads on the same cores, from
rows in memory to the model. These are three alternating runs on a quiet AMD EPYC host, with 24 features and sampling.
Starting the gang and delivering its rows added 1.6 to 3.5 s.

| Library | Rows, rounds | Alone (s) | 2 workers | 4 workers |
|---|---|---|---|---|
| XGBoost, depth 8 | 4 M, 40 | 16.7–18.5 | | 1.12–1.16x |
| XGBoost, depth 8 | 1 M, 100 | 7.7–8.1 | 1.73–1.88x | 2.01–2.08x |
| LightGBM, 63 leaves | 4 M, 40 | 15.5–16.3 | | 0.87–0.93x |
| LightGBM, 63 leaves | 1 M, 100 | 7.0–7.5 | 1.08–1.35x | 0.92–1.17x |

Three more runs sent all of XGBoost's bytes through the relay, as between hosts but without TLS. They gave 1.15x and 1.16x
at 4 M rows, and 2.4x to 3.0x at 1 M, and three of their nine timings passed the 50 s limit of a whole run. LightGBM,
which that change does not touch, took 1.21x to 1.50x at 1 M rows in them.

The target of 1.2x is met with a million rows for each core, and missed with a quarter of that. XGBoost's extra cost is
55 to 86 ms a round at both sizes, and most of that is its own exchange. Without Drumline, in one run on a lightly loaded
host, four XGBoost processes took 121 and 135 ms a round at 1 M rows, and one process with four threads took 69 ms.
With a new updater in each round, the four took 133 and 134 ms.

## Metrics that are not means

Both libraries' areas under curves were averages of the ranks' own areas, and could drive early stopping. The ranks now gather
their predictions. XGBoost evaluates them itself, as the base margins of a model without trees. LightGBM's two areas are computed
in NumPy, and a test compares both with the library on one machine. The cost of the gathering was not measured.

A user's metric was still the mean of the ranks' values, which is wrong for F1, RMSE, a median or a sum, and could stop training at another round.

| Option | Verdict |
|---|---|
| Test in the first round whether it is a mean | A metric can pass by chance, as F1 does while it is 0 on every rank |
| Always give it all ranks' rows | A metric that adds up its parts, as the manual advised, would count each row once for every rank |
| Call it with the rank's rows, and again with all if it made no collective | Every ordinary metric gets an extra call, which one that keeps a list would show |
| **Give it all rows, and stop it at its first collective** | Chosen. Only a metric that combines its own parts is begun twice, once in a run, since the state notes it |

Either way the ranks must return one value, or the metric is refused. That catches one that holds arrays of its own share. It is given the
program's own matrix with other getters, and not a copy, because metrics ask `rows is training` and a copy would need the features.
A run of version 1 keeps the mean, since its saved best score is one.

## The library's own answer, or a refusal

Both libraries' distributed modes were trusted, and only a few settings were refused. Small programs then showed silent errors: categories
coded by each rank, a rare flag that LightGBM never used, linear trees grown on one share, and a low 99th percentile. So the rule was
turned round. Several workers accept a list of settings, and a test fails if a listed one is not compared with the library alone.

The list came from reading every collective call in both libraries' sources, and then from the comparison. Its three shares are uneven,
weighted and sorted by label, and one rank has no rows to evaluate. A run takes about 0.3 s, so each setting can have its own.

| Found | How | Now |
|---|---|---|
| LightGBM takes a feature's bins from one rank | The rare flag | One sample of all ranks, by LightGBM's own indices |
| Its starting score is the plain mean of the ranks' scores, or of their logarithms | Reading | Computed from all rows, and sent in place of each rank's own |
| `interaction_constraints` reads leaf -1 | `bad_array_new_length` in the comparison | Refused |
| Forced bins land on the first feature of every rank | Feature 6 had the bounds of feature 0 | Refused |
| `poisson` and `tweedie` fail on a rank whose labels are all 0 | The comparison | Refused, with the rank |
| The metric `cross_entropy_lambda` divides by rows, not weights | The library's definition | Merged by rows |
| An XGBoost rank without rows loses the columns' types | The final comparison of the ranks' trees | They are set for it |

At first no LightGBM setting gave equal trees: predictions differed by up to 3. Across machines it estimates a leaf's rows from the
hessians, and those counts decide `min_data_in_leaf`. With equal hessians, or with the limit given in hessians, predictions agree to
1e-14. With weights and the default limit, the gang's error after six rounds was 3.88 and the library's 4.07. XGBoost agrees to 3e-6
when features have few values. With many, eight draws gave errors from 3% below the library's to 3% above. The first test of that used one draw,
failed at 4.6%, and now takes the mean of four.

### The cost of shared bins

The sample becomes a reference Dataset, which takes every kind of input but loses the bundling of sparse features. Turning off
`feature_pre_filter` was not tried, since a rank that lacks a value still gives it no bin. These are CPU seconds of rank 0 of four, in three
alternating runs on a host with a load of about 70, so wall times meant little.

| Rows of a rank, rounds | Before | After | Growing trees, before and after |
|---|---|---|---|
| 250,000 by 24, 50 | 4.4–5.0 | 4.1–5.6 | 1.5–1.6, 1.3–1.7 |
| 250,000 by 1,000 one-hot, 50 | 4.2–4.7 | 5.8–6.6 | 1.9–2.1, 1.8–2.2 |
| 50,000 by 300, 10 | 4.5–5.4 | 16.7–17.8 | 0.8–1.2, 1.0–1.2 |

The cost is paid once for each generation. The last row is the worst case: every rank bins a sample four times as large as its share.
Giving a rank only the columns that LightGBM assigns to it should remove most of that, and was not built.

### Medians and quantiles

LightGBM, and XGBoost 3.2, set each leaf to the mean of the ranks' own quantiles. With one row of a leaf on each rank, that is their mean.
On 8,000 rows with log-normal noise, the held-out loss grew with the workers:

| | Alone | 2 workers | 8 workers |
|---|---|---|---|
| LightGBM, `l1` | 1.325 | 1.325 | 1.349 |
| XGBoost 3.2, `reg:absoluteerror` | 1.335 | 1.343 | 1.365 |
| XGBoost 3.4, `reg:absoluteerror` | 1.360 | 1.360 | 1.360 |

At the 90th percentile the same rows showed no clear loss, but at the 99th the bias fails a test of coverage. Two ways to keep these objectives
were rejected. A least leaf size for each worker holds only if a leaf's rows are spread evenly over the ranks, which cannot be checked.
Exact leaves need every tree grown twice, because LightGBM tells which rows a leaf has only after it has updated its scores. So they are
refused. XGBoost 3.4 uses smooth losses, and gives equal trees. Only its starting score is still averaged, which on sorted shares left the
loss at the 99th percentile at 0.081 against 0.070, so it needs a `base_score`.

### Early stopping, and runs of 0.3.0

LightGBM stops when any metric stalls, and never for its training set. Following that needs a best round for each score, so the state is at
version 2. New bins or a new rule would change a half-finished run, so a run keeps the version that it began with. Three runs that 0.3.0
left at round 10 ended with the bits of 0.3.0's uninterrupted runs. An old run whose ranks coded categories differently is refused.

DART with early stopping could keep a copy of the best model, but LightGBM itself turns stopping off, and XGBoost returns the last model.
The pair is refused. Ranking on one worker could have had its rows put back in order, but that would change `gang.share` for old runs.
