# A missed set-up is found by its values

**Problem.** A flag travels, and the connection or listed variable that it guards does not. Earlier fixes watched one name for `None` or for a length.
A number, a replaced entry, a connection in a list or a slot, and any second name still gave a silent wrong answer.

**The rule.** A call that uses something of a process's own, which its caller or checkpoint has set up, and leaves it as the import made it, is refused by name.

- "Set up" and "as the import made it" compare the digest of the whole value (`first_values.py`). Each process compares with its own import, so a process id in the value does no harm.
- A use is a look-up of any name that leads to the value, as the garbage collector's references show (`gaps.py`). So the kind of holder no longer matters. What a call holds under no name counts as used.
- Bytecode now only excuses a use that is seen to be harmless. Before, any function with code that adds entries was excused, and so was any `table[key]`.
- A checkpoint passes on the connections that its process still lacks, and whether it has used them. Otherwise a refused run could be resumed into a silent success.

## What no system can tell

| One program | Another with the same values | The answer |
|---|---|---|
| A flag guards `T["a"] = 2`. The task runs `T["b"] = 1` and returns `len(T)`, and needs 2 | The flag guards a banner, which notes itself in this process's statistics `T`. The same task needs 1 | Listed variables do not travel, so it is 1. A refusal would hit every cache and counter |
| A flag guards `STOP_WORDS.clear()` | The program frees its own copy of a listed table | Workers keep their own |
| The program sets up a module before it imports Drumline | The import makes that value, differently in each process | Workers keep their own, unless that is `None` or shorter |
| A flag guards `N = 2`, and the task only reads `N` | `N` counts the program's calls, another variable is a setting, and the task reports its worker's 0 | Refused, since the second is rare. Without any variable that could be a flag, it is 0 |

## Options

| Option | Verdict |
|---|---|
| A stand-in that raises, for each connection without a name | Not built. It refuses `if self.db is None` in every class with slots |
| Refuse whatever a call's code can reach | Not built. It refuses paths that never run |
| Refuse each read of a listed value that differs, with no regard to flags | Built first. It refused a task that only reads its counter |
| Any use of a dict counts for a connection in it | Chosen, but for a look-up of one entry. At first it held only for a dict without settings, which left `values()` silent. It refuses a call that passes on such a dict and never connects |

**Cost.** The program looks closely only when something that travels has changed, as a flag must have. In CPU time on a loaded machine, 8 MB of array took 9 ms at import, 0.014 ms a call, and 0.13 ms for a close look. A pandas frame of a million rows took 35 ms at import and 8 ms for a close look.

**Objects.** A library's look-up of an attribute counts too. A use of the whole object counts only if the user's code has `vars` or `__dict__`, or every method call would be refused. A library that lists an object's `__dict__` by itself is not seen, nor is a search of all of a module's globals.

An independent check (a model) judged both to be the contract: such code asks for the process's state, and gets it.

**A listed name that the import never defines** had no key to watch, so `getattr(module, name, 0)` gave 0 unnoticed. The worker's namespace now gets another key with the same hash, which each failed search meets.

Reading the source for flags (`guards.py`) stays, since it gives right answers where this rule could only refuse, and alone covers libraries' hidden state.
