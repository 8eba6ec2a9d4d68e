# Thirty ordinary programs

## The problem

Rules have replaced the guesses about [variables](declared-variables.md), [a loop's files](loop-files.md) and [set-up](declared-set-up.md). Is an ordinary program still silently wrong, and how many need a line?

## The method

An independent check (a model) wrote 30 programs with no declarations, from the guides to training and tasks, before it read the rules' code or tests. 24 train, with NumPy, PyTorch, Lightning, XGBoost, LightGBM or scikit-learn, and 6 use tasks, actors or queries.
Each ran on three nodes of one host, clean and with a kill in mid-step: of a node for the odd ones, and of a process for the even ones. Results were compared by their bits, and so were the files left.
The nodes shared a disk, so no program met a machine that lacked its files.

## The counts

| Outcome | Programs |
|---|---|
| Same bits with no line | 18, one of them only after [a fix](bugs/compiled-model-stopped-each-restart.md) |
| Refused in the first run, and same bits with the advice | 11: five for a variable, four for a file or a folder, one for accumulated gradients and one for its own LightGBM matrix |
| Refused only after the kill, and same bits with the advice | 1, which kept its process's id in a tracker |
| Another result with no error | 0 |

Each refusal named its variable, file or call. One line got past all but accumulation, which takes two. Two messages did not give that line, and are mended: one named only the first of two globals, and one gave `unchecked=` for a folder that is new in each run.
Two programs that list their folder were refused only below the loop, after all their steps.

One program left a wrong file: its log, opened with `"w"`, lacked the saved steps. That is [mended](bugs/set-up-emptied-saved-files.md). A logger that set-up opens in a new folder at each start still parts its lines between two, and lost steps' files stay as `.NAME.lost`.

## Then, against the rules

Another 43 small programs aimed at the rules' edges. They found [half-written files](bugs/half-written-files-were-saved.md), [unseen tests and listings](bugs/tests-and-listings-went-unseen.md), [the environment](bugs/environment-of-set-up-stayed-new.md) and [a pattern of names](bugs/compilers-globals-known-by-name.md).
Two sound habits were refused, and now run: a sync of a folder, and a clean-up below the loop of files that it read. What is still missed is in the README.
Set-up's unseeded SciPy objects and random arguments of a `partial` stop a restart by name.
