# In a resume, every difference of set-up is an edit

**Problem.** An analysis of bytecode let a difference pass if the loop seemed not to read it, and a replaced `f_locals` then tried to catch whoever did. The ways to read a value have no end. [Seven more](bugs/a-resume-missed-edits-that-no-code-named.md) were silent in 0.8.0.

**Rule.** Every difference in what set-up left needs a name in `changed`. That is decided before the first step. Bytecode only refuses, picks a stand-in, or chooses what more to save.

| Option | Result |
|---|---|
| Teach the analysis each new form | It had grown to 550 lines with its watch, and each check found more |
| Excuse any value that went from the old limit to the new, or from False to True | A design review (a model) tried it. A loop that read `config.values()` stayed wrong |
| Give every unnamed difference a stand-in | A test such as `is None` passes a stand-in, and the error could come hours later |
| Always require a name, even for a limit | Sound, but the manual's own resume would need one |
| Excuse a limit only in a variable that no later code names, and give it a stand-in | Chosen |

`handed_over.py` and `frame_reads.py` are gone, and so is the list of words by which other workers excused any difference.

Three cases still pass without a name, and none takes a new value in silence:

- A value that differs at every start gets its first value back, as before. Finding that out takes a second start.
- In the very same program, a value that the loop does not name is treated as in a restart. So a job's lost program goes on unattended on another host.
- A variable that only one of the two starts has, and that no later code names.

**What it cost.** Of 290 test functions that resume, about 40 needed one more name. Most had a parameter such as `rate`, which set-up had put into an optimiser, or `args.epochs` and `args.resume`. Each start digests the variables that no code reads again. With an array of 200 MB and 15,000 dicts that took a second, so a large one that no text spells is not compared, and gets a stand-in in every later start.

**What is left.** A global that no code names is compared only if a text spells it, since other functions of its module may own it. A stand-in for a limit passes `is None`. A library's callback that reads Lightning's `max_epochs` is not seen.
