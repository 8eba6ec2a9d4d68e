"""The files that a training function reads or writes by itself, on which its run's result depends."""

from drumline.errors import ResumeError
from drumline.runtime.reruns.file_watch import FileWatch, watch_calls_for
from drumline.training.member.driver_link import DriverLink
from drumline.training.messages import Launch, MemberCutOff


class UsedFiles:
    """Only a submitted program's members are watched."""

    def __init__(self, launch: Launch, link: DriverLink) -> None:
        self._link, self._watch = link, None
        if (call := launch.spec.call) is not None:
            # The kernel lets a process have one supervisor, and a replica's is its guard.
            self._watch = FileWatch(call, launch.spec.leftovers, asks_kernel=not launch.sender.replica)
            watch_calls_for(call, launch.spec.leftovers)

    def report(self, has_raised: bool = False) -> None:
        """Before the member's last word. It halts if the function has met a replaced run's file."""
        if not (watch := self._watch):
            return
        link = self._link
        if barred := link.guarded(watch.report, True):
            link.halt_for(own_result_error(barred))
        if has_raised and watch.set_aside:  # The function may have seen it there a moment before.
            link.halt(MemberCutOff(link.sender, f"{watch.set_aside} of a replaced run has been set aside"))


def own_result_error(path: str) -> ResumeError:
    """Often only the file's time is known, and not who wrote it."""
    # A table's file may hold older rows too.
    verb, way_back = (
        ("written", "take that run's rows out of the table, and use a new key")
        if path.endswith(".parquet")
        else ("replaced", "put the earlier file back, or remove it, and retry")
    )
    return ResumeError(
        f"the program was started again, and this run reads {path}, which has changed since an earlier run "
        f"of this call began. If that run or the code below it has {verb} the file, this one may build on "
        f"that result: {way_back}. If it is new input, or to go on from it, keep it and use a new key"
    )
