"""Which differences from the first set-up are edits, and whether `changed` names them. No I/O."""

from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from typing import Any

from drumline.errors import ResumeError
from drumline.training.member.carried.texts import is_textless
from drumline.training.member.set_up import libraries
from drumline.training.member.set_up.first_values import value_of
from drumline.training.member.set_up.late_imports import module_in
from drumline.training.member.set_up.loop_code import Reach
from drumline.training.member.set_up.record import Pair, Record

MOST_SHOWN = 12
NOT = "not "  # Before a name in `changed`, it keeps the first value.
Limits = tuple[int | None, ...]


@dataclass
class Terms:
    """What the loop was given, beside its variables."""

    limits: Limits = ()  # A resume may have others, under any name that the loop itself does not read.
    settings: dict[str, Any] = field(default_factory=dict)  # Of a trainer. They count as values of set-up.
    own_limits: Collection[str] = ()  # The names of a trainer's limits, which need no naming either.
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
    takes_all: (
        bool  # Only the size can explain a difference, or another rank is compared in this one's place.
    )
    is_no_edit: Callable[[Pair], bool]


@dataclass
class Edits:
    unread: list[Pair] = field(default_factory=list)  # They keep their new values, which no code names.
    back: list[Pair] = field(default_factory=list)  # They get their first values.
    named: list[Pair] = field(default_factory=list)
    unnamed: dict[str, str] = field(default_factory=dict)  # By name: what has changed.
    # Those that "batch_size" names if they prove to be the batch size: new values, and what has changed.
    sizes: dict[str, tuple[str, str]] = field(default_factory=dict)


def judge(pairs: list[Pair], first: Record, now: Record, reach: Reach, resume: Resume) -> Edits:
    edits, terms, is_resized = Edits(), resume.terms, resume.workers[0] != resume.workers[1]
    kept = kept_by(resume.changed)
    for pair in pairs:
        of_code = is_code(pair, first, now)
        name = pair.name.removesuffix("()") + "()" * of_code
        old, new = _shown(first, pair.first), _shown(now, pair.now)
        change = f"was {old}, and is now {new}" if old != new else "has other contents"
        is_named = is_among(name, resume.changed) and not terms.bars_edits
        is_named |= is_resized and (resume.takes_all or (old, new) == tuple(map(str, resume.workers)))
        if is_among(name, kept) and not of_code:
            edits.back.append(pair)
        elif is_among(name, terms.own_limits) or _lies_in(pair, now, terms.trial_results):
            continue
        elif not (is_named or module_in(pair.path[-1])) and resume.is_no_edit(pair):
            edits.back += [] if is_resized else [pair]  # Its first value may be of the old size.
        elif not reach.has(pair):
            edits.unread += [] if is_named else [pair]
        elif is_named:
            edits.named.append(pair)
        elif old == str(resume.batch_size) and (is_resized or "batch_size" in resume.changed):
            edits.named.append(pair)
            edits.sizes[name] = new, change
        elif _is_a_limit(pair, now, (old, new), reach, resume):
            edits.unread.append(pair)
        elif pair.label != pair.name:
            edits.unnamed[pair.label] = "has other contents"
        elif _is_a_caller(pair):
            edits.unnamed[name] = f"{'no longer' if pair.now is None else 'now'} leads to the loop"
        else:
            edits.unnamed[name] = "has been edited" if of_code else change
    return edits


def place_of(pair: Pair, now: Record) -> tuple[int, Any]:
    return id(now.objects[(pair.above and pair.above.now) or 0]), pair.path[-1:]


def _lies_in(pair: Pair | None, now: Record, places: Collection[tuple[int, Any]]) -> bool:
    return bool(pair and places and (place_of(pair, now) in places or _lies_in(pair.above, now, places)))


def _shown(record: Record, index: int | None) -> str:
    """Only numbers and times are spelt out, since any text may be a secret."""
    if index is None:
        return "absent"
    node = record.nodes[index]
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


def _is_a_limit(pair: Pair, now: Record, values: tuple[str, str], reach: Reach, resume: Resume) -> bool:
    """As `config["epochs"]` is, if the loop does not have that key."""
    holder = now.objects[pair.above.now] if pair.above and pair.above.now else None
    limits = zip(map(repr, resume.first_limits), map(repr, resume.terms.limits), strict=False)
    return type(holder) is dict and pair.path[-1] not in reach.words and values in limits


def is_among(name: str, given: Collection[str]) -> bool:
    """A given name stands for all that have its words in a row, so `lr` does for `fit.args.lr`."""
    return any(f".{each}." in f".{name}." for each in given)
