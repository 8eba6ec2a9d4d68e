# Which old runs resume

## The problem

Up to 0.7.0, a half-finished run of any release resumed with that release's bits. That took 30 switches, tested at about 130 places in the planner and the operators, an old planner of joins, old fingerprints, and a `random_split` by place that ran only for old runs. Each change to the planner had to keep seven releases' blocks. It also kept their flaws on purpose: six known issues came of it, and two were silent.

## The rule

Stored data opens for ever, and a half-finished run resumes in the next release. A night lasts a day, and the first step of an upgrade was already to let jobs end.

| Option | Verdict |
|---|---|
| Resume old runs with today's plan | Their consumed rows would no longer be the plan's first rows. Digests would stop most, but late, and with a message about lost data |
| Keep the switches of 0.6.0 too | That keeps 8 of the 30, among them the ones behind the silent issues |
| Ignore `DRUMLINE_DATASET_VERSION` | A program that sets it to 3 for a nested `random_split` would silently get other sides. It is refused |
| Keep `random_split` by floats, as 0.5.0 drew it | 0.4.0 drew them otherwise, and nothing says which a model had |

The refusal reads the checkpoint, since the controller's record does not say which release began a run. If the run's terms differ too, the checkpoint is read before that is reported, so the message names the real cause.

## How it was checked

Each switch was replaced by its value for version 7 by a script, and the dead branches were then removed. Release 0.7.0 wrote the records of seven datasets that earlier releases had planned otherwise, the summaries of the shuffles' pipelines, and a cluster with a half-finished run. `tests/formats` holds this release to their blocks and bits.
