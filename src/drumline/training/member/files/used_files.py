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
    if path.endswith(".parquet"):  # It may hold older rows too.
        return ResumeError(
            f"the program was started again, and an earlier run of this call has written {path}, which this "
            "one reads. It may build on that result. Take that run's rows out of the table, and use a new key"
        )
    return ResumeError(
        f"the program was started again, and an earlier run of this call has replaced {path}, which this one "
        "reads. It may build on that result. Put the earlier file back, or remove it, and retry. To go on "
        "from it, use a new key"
    )
