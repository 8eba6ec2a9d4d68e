"""The files that a training function reads or writes by itself, on which its run's result depends."""

import os
import sys
import threading
from collections.abc import Callable
from typing import Any

from drumline.data.reruns import opened_files
from drumline.data.reruns.side_files import MOST_FILES, UNSEEN
from drumline.data.reruns.unseen_reads import is_unseen
from drumline.training.member import own_files
from drumline.training.member.driver_link import DriverLink
from drumline.training.messages import FilesUsed

_SOME_FILE = "written://"  # Stands for what native code wrote and had not read, which counts only if named.
member_of: int | None = None  # The index of the call whose member this process is, in a submitted job.


def watch_files(link: DriverLink, call: int | None) -> Callable[[], None]:
    """In a member: from now on, reports each new path that is read, and each that Python writes.

    Only this thread reports, so the paths of others wait for its next one, or for the function returned.

    A file that is only appended to is a log, and neither. Reading back what was written makes it no input.
    """
    global member_of
    if (member_of := call) is None:
        return lambda: None
    read: list[str] = []
    written: list[str] = []

    sent = 0, 0

    def send() -> None:
        nonlocal sent
        if (counts := (len(read), len(written))) != sent:
            link.notify(FilesUsed(link.sender, read[sent[0] : counts[0]], written[sent[1] : counts[1]]))
            sent = counts

    def add(paths: list[str], name: Any) -> None:
        path = opened_files.data_path(name, folder) if len(paths) <= MOST_FILES else None
        if path and path not in paths and path not in written:
            paths.append(path)
            if threading.get_native_id() == thread:
                send()

    def hook(event: str, arguments: tuple[Any, ...]) -> None:
        opened_files.note_temporary(event, arguments)
        if is_unseen(event, arguments):
            add(read, UNSEEN)
        elif event == opened_files.NATIVE_READ:
            add(read, arguments[0])
        elif event == "open" and not arguments[2] & os.O_APPEND:
            caller = sys._getframe().f_back
            if not caller or caller.f_globals is not vars(own_files):  # It digests them for checkpoints.
                add(read if opened_files.is_read(event, arguments) else written, arguments[0])
        elif event == opened_files.NATIVE_WRITE and (path := opened_files.data_path(arguments[0], folder)):
            add(written, path if path in read else _SOME_FILE)  # A change to its input is then no edit.
        elif event == own_files.WRITTEN_EARLIER:
            add(written, arguments[0])
        elif event == "os.rename":
            add(written, arguments[1])

    folder, thread = os.getcwd(), threading.get_native_id()
    opened_files.watch_native_readers()
    opened_files.watch_native_writers()
    sys.addaudithook(hook)
    return send
