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
