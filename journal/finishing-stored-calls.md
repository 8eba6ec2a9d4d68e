# Runs and writes that outlast their program

## The problem

A program [runs at most once](../docs/programs.md), so a lost one leaves only the calls that it had stored. The first prototype stored one call at a time. An independent check (a model) broke it in three ways:

- The nightly job ended with the right bits, but made all its rows twice: 2.21 to 2.25 passes over its input, where 0.7.0 took 1.23 to 1.25. Equal bits had hidden that.
- A retry of a failed run began at step 0.
- A run that the program had given up went on, and blocked the one that it wanted. Runs in threads went on one after another.

## Adopting blocks

| Option | Result |
|---|---|
| Always check the rows that the run has read | The prototype. A whole pass |
| Never check | A file that is replaced by one of its size and time would be mixed with blocks of the old one |
| **Store the files' inodes or ETags, and put their digest in the names of the blocks** | Built. With the same files, all that survives is adopted. With others nothing is, and a run's checkpoint is checked first |

Hosts that each have their own copy of the input have other inodes. 0.7.0 took another host's file for a copy, which was a guess. They now keep their blocks [once the record has a digest of all input](bugs/a-successor-on-another-host-kept-no-rows.md).

Materialized rows are stored as their plan, their prefix in the stores and their query's record. A later process adopts what is there, and makes a lost block only when it is read, checked against its digest.
The prototype made them all at once, and also those that they were made from.

`tests/steps/test_nightly.py` counts the rows that `segments` is given: 0.25 GB, four nodes and three ranks on one busy host, one run each. The figures vary with the lost machine's share of the blocks.

| Passes, when a machine is lost | Another machine | The program's | The program's, as steps |
|---|---|---|---|
| Three quarters through preprocessing | 1.17 | 1.19 | 1.16 |
| In training | 1.28 | 1.14 | 1.18 |

## Which runs go on

Any error that leaves `train` is logged. It also carries its call's index, and the starter looks for that in the error that ends the program, and in its causes. So "its error ended the program" is a fact, not a reading of the log's order.
Taking the last run that raised would have finished a run that the program had dropped for another model. An error that was only being handled counts unless the handler had begun another write or run.

## A step's calls

`dl.later` pickles its call at once, and the call is always made from that pickle. Made from the live objects at the step's end, every `lambda` of a sweep would have had the last round's rate.
It keeps only the id of an `init_from` run, since a model may be larger than a job can store.

A dataset that is given to several calls is materialized first. It must be the very object, with the same files and variables. Equal fingerprints would have shared more, but a fingerprint can miss what a function reads.

A gang's wait counts toward `queue_timeout` only while none of its siblings works. The driver simply asks again after such a refusal, so the controller knows nothing of siblings.

## Writes

A stored write has its tag beforehand, and logs each commit before its verdict. After a loss, that tag's receipt shows that it was made, and a staging folder without a verdict that it was not. With neither, it fails.
It replaces only files of the versions that it first saw. The prototype compared names and sizes.

A gang's write has a tag from its folder and a number that `train` draws. A run's id would not do, since two clusters can both have `r1`. The rank and step are in the tag too, which can only refuse:
without them, a loop that wrongly writes one folder in each epoch would fail on a clean night, and keep stale rows after a restart. A resume is another run, and so is refused the folders of the steps that it repeats.
