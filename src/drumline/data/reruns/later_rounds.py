"""The runs of a name that an earlier attempt finished on top of this attempt's last.

The program may be on its way to them, have skipped them by its own marks, or lack them after an edit.
"""

import ast
import functools
import linecache
import sys
import traceback

from msgspec import Struct

from drumline.data.logical.code_forms import parse
from drumline.data.reruns.description import digest_of
from drumline.data.reruns.program_code import Code
from drumline.runtime.reruns.job_log import JobLog, is_main_thread
from drumline.runtime.reruns.retries import variable_digests
from drumline.runtime.session import Session


class Site(Struct, frozen=True):
    """Where the script makes a call."""

    calls: set[str]  # A digest of each of its expressions that was running.
    lines: int  # Up to the last of those.
    above: str  # A digest of these lines.
    code: Code | None = None  # The modules that the program had imported, which may hold its settings.
    variables: dict[str, str] = {}

    @property
    def is_gone(self) -> bool:
        """Whether the script no longer has the call as it was written."""
        return not self.calls.issubset(_calls().values())

    def is_edited(self, session: Session) -> bool:
        """Whether anything that led the program to the call is not as it was."""
        is_same = (self.above, self.variables) == (digest_of(_script()[: self.lines]), variable_digests())
        return not is_same or bool(self.code and self.code.edit(session))


class _RunNote(Struct, frozen=True):
    after: int | None = None  # Release 0.4.0 kept neither.
    site: Site | None = None


class LaterRound(Struct, frozen=True):
    index: int
    run: str
    may_be_dropped: bool  # The program has been edited above its call.


def current_site(session: Session) -> Site:
    main = vars(sys.modules["__main__"])
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()) if frame.f_globals is main)
    ends = {list(frame.f_code.co_positions())[frame.f_lasti // 2][1::2] for frame in frames}
    lines = max((line or 0 for line, _ in ends), default=0) if is_main_thread() else len(_script())
    calls = {digest for end, digest in _calls().items() if end in ends}
    return Site(calls, lines, digest_of(_script()[:lines]), Code.imported_so_far(session), variable_digests())


def later_rounds(log: JobLog, name: str, on_top_of: int | None = None) -> list[LaterRound]:
    """In order. One whose call has been taken out of the script is none, nor is any that was built on it."""
    notes = {call.index: note for call, note in log.notes(_RunNote)}
    own = log.last_ended(name) if on_top_of is None else on_top_of
    own_site, chain, found = notes.get(own, _RunNote()).site, {own}, []
    for call in log.unclaimed:
        note = notes.get(call.index, _RunNote())
        if call.run and (call.name, call.state) == (name, "finished") and call.index > own:
            its_calls = note.site.calls - own_site.calls if note.site and own_site else set()
            if note.after in (None, *chain) and its_calls.issubset(_calls().values()):
                is_edited = bool(note.site and note.site.is_edited(log.session))
                chain.add(call.index)
                found.append(LaterRound(call.index, call.run, is_edited))
    return found


def doubt_about(name: str, rounds: list[LaterRound]) -> str:
    """Why it is not known whether the name means the last of them, if it is not."""
    if not any(each.may_be_dropped for each in rounds):
        return ""
    runs = " ".join(each.run for each in rounds)
    return (
        f"the script has been edited, or a setting, and an earlier try went on to train {name!r} once more. "
        "The name may mean that run, if it was skipped, or this try's. If the edit has dropped it, run "
        f"`drumline checkpoints delete {runs}` and retry. Otherwise use a new key"
    )


@functools.cache
def _script() -> list[str]:
    return linecache.getlines(sys.modules["__main__"].__file__ or "")


@functools.cache
def _calls() -> dict[tuple[int | None, ...], str]:
    """By where each ends."""
    nodes = (node for node in ast.walk(parse("".join(_script()))[0]) if isinstance(node, ast.Call))
    return {(node.end_lineno, node.end_col_offset): digest_of(ast.dump(node))[:12] for node in nodes}
