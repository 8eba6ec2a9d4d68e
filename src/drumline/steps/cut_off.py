"""What is left of the writes and runs of a program or a step that did not finish.

`since` is the index of the entry with which that program or step began.
"""

import contextlib
import sys
from collections.abc import Collection, Iterator

from drumline.errors import Error
from drumline.runtime.context import is_submitted
from drumline.runtime.replay.deeds import RAISED_BY, Deed, deeds_since
from drumline.runtime.replay.job_log import job_log
from drumline.steps import making
from drumline.steps.progress import redo_flags


@contextlib.contextmanager
def noting_failure() -> Iterator[None]:
    """If an error ends the program or the step, a run that it came from stays stored for a retry."""
    try:
        yield
    except BaseException as error:
        if is_submitted():  # Not in a fork.
            _note_failure(error)
        raise


def _note_failure(error: BaseException) -> None:
    log, errors, seen = job_log(), [(error, False)], set[int]()
    while errors:
        each, was_handled = errors.pop()
        if id(each) in seen:
            continue
        seen.add(id(each))
        if raised := log.find("raised", call=vars(each).get(RAISED_BY, -1)):
            # A handler that has gone on to other work has given the run up.
            if not (was_handled and deeds_since(raised[0].index)):
                with contextlib.suppress(Error):  # The job is over.
                    log.add("fatal", call=raised[0].fields["call"])
            continue
        parts = each.exceptions if isinstance(each, BaseExceptionGroup) else ()
        errors += [(each.__context__, True)] if each.__context__ else []
        errors += [(cause, was_handled) for cause in (*parts, each.__cause__) if cause]


def go_on(since: int) -> str:
    """Finishes its runs. Returns a line on each of its writes and runs."""
    deeds = [deed for deed in deeds_since(since) if not deed.fields.get("is_later")]
    runs, errors = list(filter(_goes_on, deeds)), {}
    for deed in runs:
        print(f"drumline: goes on with {deed.fields['what']}", file=sys.stderr)
    if runs:
        outcomes = making.side_by_side([making.load(deed, {}) for deed in runs])
        errors = {deed.index: outcome.error for deed, outcome in zip(runs, outcomes, strict=True)}
    lines = [f"  {deed.fields['what']}: {_fate_of(deed, errors.get(deed.index))}" for deed in deeds]
    return "\n".join(["It began these itself:", *lines, ""]) if lines else "It began no write or run itself. "


def redo_names(since: int) -> set[str]:
    """What `--redo` may name besides the program and its steps."""
    return {name for deed in deeds_since(since) if (name := _name_of(deed))}


def harm_of_redo(since: int, unfinished_since: int, named: Collection[str]) -> str | None:
    """Why `--redo` is refused: it would drop a checkpoint, or repeat a write, that it does not name."""
    harms = {}
    for deed in deeds_since(since):
        # A finished step's kept rows may be lost, and redoing it is the way to make them again.
        if (name := _name_of(deed)) in named or (
            deed.fields.get("is_keep") and deed.index < unfinished_since
        ):
            continue
        if deed.fields.get("is_later") and "tag" in deed.fields and _is_written(deed):
            harms[name] = f"{deed.fields['what']} has been made, and would be made again"
        elif _goes_on(deed) and (step := _saved_step(deed)) is not None:
            harms[name] = f"{deed.fields['what']} has a checkpoint of step {step:,}, and would be given up"
    if not harms:
        return None
    return (
        f"{', and '.join(harms.values())}. To keep that, submit the unedited program without --redo. "
        f"Otherwise add {redo_flags(harms)}, and give resume=True to a new run that is to take a checkpoint"
    )


def half_made_runs(since: int, given_up: Collection[str]) -> list[str]:
    going_on = (deed for deed in deeds_since(since) if _goes_on(deed) and _name_of(deed) not in given_up)
    return [deed.fields["what"] for deed in going_on if _saved_step(deed) is not None]


def _goes_on(deed: Deed) -> bool:
    """A run that has neither returned nor raised does, and one whose error ended its program."""
    is_stored_run = deed.fields.get("is_run") and deed.fields["is_stored"]
    return bool(is_stored_run and not deed.ending and (deed.find("fatal") or not deed.find("raised")))


def _name_of(deed: Deed) -> str:
    return deed.fields.get("name") or ((run := deed.run) and run.run) or ""


def _saved_step(deed: Deed) -> int | None:
    return job_log().saved_step(run.run) if (run := deed.run) and run.run else None


def _is_written(deed: Deed) -> bool | None:
    if deed.fields.get("is_keep") and not deed.ending:
        from drumline.data.kept.calls import is_made

        return is_made(deed)
    if deed.ending or not deed.find("committing"):
        return bool(deed.ending)
    from drumline.data.lake import delta_writes  # Other jobs are spared the engine's imports.
    from drumline.data.write import writes

    return delta_writes.settle(deed) if deed.fields.get("is_delta") else writes.settle(deed)


def _fate_of(deed: Deed, error: BaseException | None) -> str:
    if "tag" in deed.fields:
        with contextlib.suppress(Error):
            if (is_written := _is_written(deed)) is not None:
                return "made" if is_written else "not made"
        return "cut off as it committed, so look at its rows"
    if deed.ending:
        return "finished"
    if error:
        return f"failed, and a retry goes on with it: {type(error).__name__}: {error}"
    if deed.find("raised"):
        return "raised an error, which the program caught"
    return "not finished, since it could not be stored. resume=True continues it from any checkpoint"
