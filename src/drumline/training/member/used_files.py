"""The files that a training function reads or writes by itself, on which its run's result depends."""

import os
import sys
import threading
from collections.abc import Callable
from typing import Any

from drumline.data.reruns import opened_files
from drumline.data.reruns.side_files import MOST_FILES, UNSEEN
from drumline.data.reruns.unseen_reads import is_unseen
from drumline.storage import spill_files
from drumline.training.member import own_files
from drumline.training.member.driver_link import DriverLink
from drumline.training.member.own_results import StartCheck
from drumline.training.messages import FilesUsed

_SOME_FILE = "written://"  # Stands for what native code wrote and had not read, which counts only if named.
# One digests files for checkpoints. The other's hold stored values, and go with the job.
_NOT_FOR_THE_FUNCTION = own_files.__name__, spill_files.__name__
member_of: int | None = None  # The index of the call whose member this process is, in a submitted job.


def watch_files(link: DriverLink, call: int | None, check: StartCheck) -> Callable[[], None]:
    """In a member: from now on, reports each new path that is read, and each that Python writes.

    Only this thread reports, so the paths of others wait for its next one, or for the function returned.

    A file that is only appended to is a log, and neither. Reading back what was written makes it no input.
    """
    global member_of
    member_of = call
    if call is None:
        return lambda: None
    read, written, results, starts = lists = [list[str]() for _ in range(4)]
    sent = [0] * len(lists)

    def send() -> None:
        if threading.get_native_id() == thread and (counts := list(map(len, lists))) != sent:
            news = [each[first:end] for each, first, end in zip(lists, sent, counts, strict=True)]
            sent[:] = counts
            link.notify(FilesUsed(link.sender, *news))

    def add(paths: list[str], path: str) -> None:
        if len(paths) <= MOST_FILES and path not in paths:
            paths.append(path)
            send()

    def on_read(name: Any) -> None:
        if (path := opened_files.data_path(name, folder)) and path not in written:
            check.on_read(os.fsdecode(name))
            add(read, path)

    def on_write(name: Any, is_native: bool = False) -> None:
        if path := opened_files.data_path(name, folder):
            check.on_write(os.fsdecode(name))
            add(written, _SOME_FILE if is_native and path not in read else path)
            if starts:
                add(results, path)

    def hook(event: str, arguments: tuple[Any, ...]) -> None:
        opened_files.note_temporary(event, arguments)
        if is_unseen(event, arguments):
            add(read, UNSEEN)
        elif event == opened_files.NATIVE_READ:
            on_read(arguments[0])
        elif event == "open" and not arguments[2] & os.O_APPEND:
            caller = sys._getframe().f_back
            if not caller or caller.f_globals.get("__name__") not in _NOT_FOR_THE_FUNCTION:
                (on_read if opened_files.is_read(event, arguments) else on_write)(arguments[0])
        elif event in (opened_files.NATIVE_WRITE, own_files.WRITTEN_EARLIER):
            on_write(arguments[0], is_native=event == opened_files.NATIVE_WRITE)
        elif event == "os.rename":
            on_write(arguments[1])
        elif event == own_files.SET_UP_ENDS:
            add(starts, check.on_loop())

    folder, thread = os.getcwd(), threading.get_native_id()
    opened_files.watch_native_code()
    opened_files.watch_tasks_of(call)
    sys.addaudithook(hook)
    return send
