"""Which differences from the first set-up are edits, and whether `changed` names them. No I/O."""

from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from typing import Any

from drumline.errors import ResumeError
from drumline.training.member.carried.bytecode import reads_attribute
from drumline.training.member.carried.kinds import Globals
from drumline.training.member.carried.texts import is_textless
from drumline.training.member.set_up import libraries
from drumline.training.member.set_up.first_values import value_of
from drumline.training.member.set_up.late_imports import module_in
from drumline.training.member.set_up.loop_code import LoopCode
from drumline.training.member.set_up.record import Node, Pair, Record

MOST_SHOWN = 12
NOT = "not "  # Before a name in `changed`, it keeps the first value.
Limits = tuple[int | None, ...]


@dataclass
class Terms:
    """What the loop was given, beside its variables."""

    limits: Limits = ()  # A resume may have others. A variable that only set-up reads may hold them unnamed.
    settings: dict[str, Any] = field(default_factory=dict)  # Of a trainer. They count as values of set-up.
    own_limits: Collection[
        str
    ] = ()  # The names of a trainer's limits, which need no naming unless the user's code reads them.
    # Where a trainer's trial on some rows has left its results: each holder's id, and the step from there.
    trial_results: Collection[tuple[int, Any]] = ()
    bars_edits: str | None = None  # Why no edit can apply, even if it is named.


@dataclass(frozen=True)
class Resume:
    """What is known of it, apart from the two records."""

    changed: Collection[str]
    terms: Terms
    first_limits: Limits
    batch_size: int | None  # The checkpoint's.
    workers: tuple[int, int]  # The first number, and the present one.
    takes_all: bool  # Another rank is compared in this one's place.
    is_same_program: bool
    is_no_edit: Callable[[str], bool]

    @property
    def is_resized(self) -> bool:
        return self.workers[0] != self.workers[1]

    def is_by_size(self, values: tuple[str, str]) -> bool:
        return self.is_resized and (self.takes_all or values == tuple(map(str, self.workers)))

    def is_a_limit(self, values: tuple[str, str]) -> bool:
        return values in zip(map(repr, self.first_limits), map(repr, self.terms.limits), strict=False)


@dataclass
class Edits:
    withheld: list[Pair] = field(default_factory=list)  # Variables that held only a limit.
    back: list[Pair] = field(default_factory=list)  # They get their first values.
    named: list[Pair] = field(default_factory=list)
    unnamed: dict[str, str] = field(default_factory=dict)  # By name: what has changed.
    # Those that "batch_size" names if they prove to be the batch size: new values, and what has changed.
    sizes: dict[str, tuple[str, str]] = field(default_factory=dict)
    is_barred: bool = False  # Whether no name would help.


def judge(pairs: list[Pair], first: Record, now: Record, code: LoopCode, resume: Resume) -> Edits:
    """Every difference is an edit, whoever may read it. See journal/every-difference.md."""
    edits, terms, is_resized = Edits(), resume.terms, resume.is_resized
    kept, to_end, spelt = kept_by(resume.changed), code.reach_in(now, True), code.reach_in(now, False, True)
    for pair in pairs:
        of_code = is_code(pair, first, now)
        name = pair.name.removesuffix("()") + "()" * of_code
        values = old, new = _shown(first, pair.first), _shown(now, pair.now)
        is_of_call = resume.is_a_limit(values) or values == ("False", "True")  # As `--resume` is.
        is_spelt = spelt.has(pair) and (not is_of_call or name.rpartition(".")[2] in spelt.words)
        change, is_barred = described(old, new), bool(terms.bars_edits) and is_spelt
        is_named = (is_among(name, resume.changed) and not is_barred) or resume.is_by_size(values)
        is_own_limit = is_among(name, terms.own_limits)
        is_own_limit = is_own_limit and not any(reads_attribute(e, str(pair.path[-1])) for e in spelt.code)
        # A variable that only one start has, and no code names, cannot have given the steps another value.
        is_idle = None in (pair.first, pair.now) and not to_end.has(pair) and _is_a_variable(pair, now)
        if is_among(name, kept) and not of_code:
            edits.back.append(pair)
        elif is_own_limit or is_idle or _lies_in(pair, now, terms.trial_results):
            continue
        elif not (is_named or module_in(pair.path[-1])) and resume.is_no_edit(pair.name):
            edits.back += [] if is_resized else [pair]  # Its first value may be of the old size.
        elif is_named:
            may_apply = to_end.has(pair) and not (is_of_call or terms.bars_edits)
            edits.named += [pair] * (is_spelt or may_apply)
        elif resume.is_a_limit(values) and not to_end.has(pair):
            edits.withheld.append(to_end.border_above(pair))
        elif resume.is_same_program and not (is_resized or of_code or spelt.has(pair)):  # As in a restart.
            edits.back.append(pair)
        elif old == str(resume.batch_size) and (is_resized or "batch_size" in resume.changed):
            edits.named.append(pair)
            edits.sizes[name] = new, change
        else:
            edits.is_barred |= is_barred
            if pair.label != pair.name:
                edits.unnamed[pair.label] = "has other contents"
            elif _is_a_caller(pair):
                edits.unnamed[name] = f"{'no longer' if pair.now is None else 'now'} leads to the loop"
            else:
                edits.unnamed[name] = "has been edited" if of_code else change
    shared = {pair.name.rpartition(".")[2] for pair in edits.named}  # As with a closure that reads it.
    edits.withheld = [pair for pair in edits.withheld if pair.name.rpartition(".")[2] not in shared]
    return edits


def _is_a_variable(pair: Pair, now: Record) -> bool:
    return len(pair.path) == 1 or type(now.objects[(pair.above and pair.above.now) or 0]) is Globals


def described(old: str, new: str) -> str:
    return f"was {old}, and is now {new}" if old != new else "has other contents"


def why_withheld(name: str, changed: Collection[str]) -> str:
    return f"{name} has changed since the run began. To use it, pass changed={[*changed, name]} to train"


def place_of(pair: Pair, now: Record) -> tuple[int, Any]:
    return id(now.objects[(pair.above and pair.above.now) or 0]), pair.path[-1:]


def _lies_in(pair: Pair | None, now: Record, places: Collection[tuple[int, Any]]) -> bool:
    return bool(pair and places and (place_of(pair, now) in places or _lies_in(pair.above, now, places)))


def _shown(record: Record, index: int | None) -> str:
    return "absent" if index is None else shown(record.nodes[index])


def shown(node: Node) -> str:
    """Only numbers and times are spelt out, since any text may be a secret."""
    is_number = node.kind == "value" and (value := value_of(node)) is not None and is_textless(value)
    are_numbers = node.kind == "array" and node.summary[:1] == "[" and {"'", '"'}.isdisjoint(node.summary)
    if is_number or are_numbers or node.kept == [None]:
        return node.summary.partition(" #")[0]
    return node.cls.rpartition(":")[2] if " " in node.cls else f"a {node.cls.rpartition(':')[2]}"


def kept_by(changed: Collection[str]) -> list[str]:
    return [each.removeprefix(NOT) for each in changed if each.startswith(NOT)]


def _is_a_caller(pair: Pair) -> bool:
    """A function above the loop that only one of the two starts has, such as a wrapper."""
    return len(pair.path) == 1 and str(pair.path[0]).endswith(".<globals>") and None in (pair.first, pair.now)


def is_code(pair: Pair, first: Record, now: Record) -> bool:
    if _is_a_caller(pair) or (len(pair.path) == 1 and str(pair.path[0]).endswith("()")):
        return True
    if module_in(pair.path[-1]):
        return True
    if pair.first is None or pair.now is None:
        return False
    cls = first.nodes[pair.first].cls
    return cls == now.nodes[pair.now].cls and cls.startswith("builtins:function")


def refusal(unnamed: dict[str, str], given: Collection[str], barred: str | None = None) -> ResumeError:
    names = sorted(unnamed, key=lambda name: (name.count("."), name))
    lines = [f"  {name} {unnamed[name]}" for name in names[:MOST_SHOWN]]
    if (more := len(names) - len(lines)) > 0:
        lines.append(f"  and {more} more")
        names = list(dict.fromkeys(".".join(name.split(".")[:2]) for name in names))
    advice = (
        f"To apply them from the checkpoint on, pass changed={[*given, *names]} to train. Otherwise undo the "
        "edit, or start a new run with init_from"
    )
    if values := [NOT + name for name in names if not name.endswith("()")]:
        advice += (
            ". If a value differs only because set-up saw a later gang.step, the clock or a file of this "
            f"run, write its name as {values[0]!r} to keep the first"
        )
    if own := [name for name in names if not name.endswith("()") and name not in libraries.BY_NAME]:
        advice += f". {declaring(own[:1])}"
    head = "the loop's code or values are not those that the run was saved with:"
    end = f"But {barred}" if barred else advice
    return ResumeError("\n".join([head, *lines, f"{end}. The checkpoint is kept"]))


def declaring(names: Collection[str]) -> str:
    listed = ", ".join(map(repr, sorted(names)[:MOST_SHOWN]))
    return f"If each start needs its own, as of a credential, call gang.per_process({listed}) in set-up"


def is_among(name: str, given: Collection[str]) -> bool:
    """A given name stands for all that have its words in a row, so `lr` does for `fit.args.lr`."""
    return any(f".{each}." in f".{name}." for each in given)
