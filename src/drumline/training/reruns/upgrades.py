"""The runs that an earlier release began for this job. Unfinished ones go on, and ended ones answer no call.

Release 0.3.0 told equal calls apart by their loops. Those before it kept no notes, and went by order.
"""

from dataclasses import replace

from drumline.data.reruns.description import nodes_of
from drumline.data.reruns.queries import with_settings
from drumline.errors import ResumeError
from drumline.protocol.call_messages import LoggedCall
from drumline.runtime.reruns.job_log import JobLog, is_main_thread
from drumline.training.driver.run_state import TrainSpec
from drumline.training.reruns.notes import TrainNote


def runs_like(
    now: TrainNote, named: list[LoggedCall], noted: list[tuple[LoggedCall, TrainNote]]
) -> list[tuple[LoggedCall, TrainNote | None]]:
    """The one that this call may be, if any. Raises `ResumeError` if there are several."""
    alike: list[tuple[LoggedCall, TrainNote | None]] = [(call, None) for call in named if call.note is None]
    for call, old in noted:
        if old.is_of_0_3 and now.may_have_moved_from(old) and (call.name or old.unstable == now.unstable):
            alike.append((call, old))
    if len(alike) > 1:
        raise ResumeError(
            "an earlier release began this job, and made several equal calls to train, so this one's "
            "round is unknown. Their checkpoints are kept, under the ids that drumline runs lists. "
            "Submit the rounds that are left as a new job"
        )
    return alike


def with_first_times(spec: TrainSpec, old: TrainNote | None) -> TrainSpec:
    nodes, kept = nodes_of(spec.plans.values()), old.kept.settings if old else {}
    return replace(spec, plans={name: with_settings(plan, nodes, kept) for name, plan in spec.plans.items()})


def check_load(log: JobLog, name: str, first_asked_at: int) -> None:
    """Refuse a question that may come before or after an ended run of that name."""
    of_0_3 = {call.index for call, old in log.notes(TrainNote) if old.is_of_0_3}
    since = first_asked_at if is_main_thread() else -1  # It noted no other thread's questions.
    for call in log.unclaimed:
        is_in_doubt = call.index > since if call.index in of_0_3 else not call.note
        if is_in_doubt and call.name == name and call.state != "open":
            raise ResumeError(
                f"an earlier release began this job, and its run {call.run} of {name!r} has ended. The "
                "program loads that name, and may mean that run, if it skips finished rounds, or the one "
                "before it. The checkpoints are kept. Submit the rounds that are left as a new job"
            )
