# A tracked name is the ways to its object

**Problem.** `track` noted the containers and variables that held an object at that moment, and looked at them only at checkpoints. When none fitted, the name kept its first object. So `load_checkpoint` gave the untrained model in [seven ordinary programs](bugs/a-tracked-name-exported-the-untrained-model.md), with no error.

**Rule.** Where the loop begins, a name becomes the ways to its object from the running functions' variables and globals. They are read after each step, and must agree. Ways that end in the name outrank others.

| Option | Result |
|---|---|
| Watch which of two holders still changes, as 0.8.0 did | It guesses, and depends on when it looks. Deleted |
| A design review's patch (a model's): all ways must agree | It refuses `w = train(gang, w)`, since the caller's `w` keeps the first object. It also follows a `for` loop's variable to another layer |
| Take the ways from the baseline | That lacks variables which the loop only assigns, such as `best = {...}` |
| A search of its own, with no limit on depth until the object is found | Chosen |

Three additions keep sound programs running:

- A caller's variable that is never read again does not count during the loop. Below the loop, the outermost function that has assigned one decides. If none has, and the helper's variable has another name, the run is refused: an independent check (a model) showed that a student could otherwise be saved as its teacher.
- A way whose first variable has moved to another object of set-up, as in `for layer in layers`, yields to the other ways.
- A name that is tracked inside the loop saves its ways, since a restart may never reach that call.

**Programs that must change.** Those in which two places with the tracked name come apart in the loop, even with equal values.

**What is left.** A helper may track an object that its caller replaces before any loop begins. Nothing then leads to it, as with a constant that is tracked only for export. That is refused if the caller's variable has the tracked name, or [if the helper returned it](bugs/a-helpers-tracked-object-was-left-behind.md).
