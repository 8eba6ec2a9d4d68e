"""Errors as users should read them: the first cause once, in their own frames."""

import dis
import errno
import os
import sys
import threading
import traceback
from types import FrameType, TracebackType

import drumline
from drumline.errors import Error, TaskError
from drumline.protocol.error_text import headline
from drumline.rpc.failure import Failure
from drumline.system.garbage import current_frames

MAX_SUMMARY_CHARACTERS = 200
PACKAGE = os.path.dirname(drumline.__file__) + os.sep
_PLUMBING = (PACKAGE, "<frozen importlib.")
_OF_THE_MACHINE = {
    *(errno.ENOMEM, errno.ENOSPC, errno.EDQUOT, errno.EMFILE, errno.ENFILE),
    *(errno.EIO, errno.EROFS, errno.ESTALE),
}


class MachineError(Error):
    """Carries an error that another machine might not raise. Its lines are the cause, a class and a text."""

    @property
    def cause(self) -> str:
        return str(self).partition("\n")[0]

    def original(self) -> Error:
        _, kind, message = str(self).split("\n", 2)
        return Failure(kind, message).error()


class UnseenExit(SystemExit):
    """The program called `sys.exit`. Python tells nothing that runs at exit with which code."""


def machine_error(error: Exception) -> MachineError | None:
    """If the error came of the machine's memory, disk or mounts."""
    link: BaseException | None = error
    while link is not None:
        if isinstance(link, MemoryError) or (isinstance(link, OSError) and link.errno in _OF_THE_MACHINE):
            shown = error if isinstance(error, Error) else task_error(error, "a task")
            return MachineError(f"{in_one_line(link)}\n{type(shown).__name__}\n{shown}")
        link = link.__context__
    return None


def task_error(error: BaseException, where: str) -> TaskError:
    """Describe an exception of user code, such as `where="rank 3"`. One that is already described stays."""
    if isinstance(error, TaskError):
        return error
    return TaskError(f"{where} failed:\n\n{user_traceback(error)}")


def user_traceback(error: BaseException) -> str:
    report = traceback.TracebackException.from_exception(error)
    _hide_plumbing(report)
    return sendable("".join(report.format()).rstrip())


def in_one_line(error: BaseException) -> str:
    """For a table. Of a remote traceback, this keeps where it was raised and what."""
    shown = TaskError(str(error)) if isinstance(error, TaskError) else error  # Not by a subclass's name.
    text = "".join(traceback.format_exception_only(shown)).removeprefix("drumline.errors.")
    return sendable(headline(text))[:MAX_SUMMARY_CHARACTERS]


def passed_through_user_code(error: BaseException) -> bool:
    frames = traceback.walk_tb(error.__traceback__)
    return any(not frame.f_code.co_filename.startswith(_PLUMBING) for frame, _ in frames)


def sendable(text: str) -> str:
    """A file name that is not valid text leaves characters that no message can carry."""
    return text.encode(errors="backslashreplace").decode()


def _hide_plumbing(report: traceback.TracebackException) -> None:
    report.stack[:] = [frame for frame in report.stack if not frame.filename.startswith(_PLUMBING)]
    for other in (report.__cause__, report.__context__, *(report.exceptions or ())):
        if other is not None:
            _hide_plumbing(other)


def _print_uncaught(error: Error | KeyboardInterrupt) -> None:
    """Show where the program called Drumline, and the error, without what lies beneath the call."""
    frames = traceback.extract_tb(error.__traceback__)
    own = [frame.filename.startswith(PACKAGE) for frame in frames]
    shown = traceback.StackSummary.from_list(frames[: own.index(True)] if True in own else frames)
    heading = ["Traceback (most recent call last):\n"] if shown else []
    sys.stderr.write("".join([*heading, *shown.format(), *traceback.format_exception_only(error)]))


def shorten_uncaught_errors() -> None:
    previous = sys.excepthook

    def on_uncaught(kind: type[BaseException], error: BaseException, tb: TracebackType | None) -> None:
        if isinstance(error, Error | KeyboardInterrupt):
            _print_uncaught(error)
        else:
            previous(kind, error, tb)

    sys.excepthook = on_uncaught


def fatal_error() -> BaseException | None:
    """At exit: the exception that ended the program. At a prompt, none does."""
    return None if hasattr(sys, "ps1") else getattr(sys, "last_value", None)


def outermost_frame() -> FrameType | None:
    frame = current_frames().get(threading.main_thread().ident or 0)
    while frame and frame.f_back:
        frame = frame.f_back
    return frame


def cause_of_exit(outermost: FrameType | None) -> BaseException | None:
    """At exit. None if the program ran to its end."""
    last = dis.opname[outermost.f_code.co_code[outermost.f_lasti]] if outermost else ""
    # Native code may have printed an error that it handled, which Python then keeps as it does a fatal one.
    return None if last.startswith("RETURN_") or hasattr(sys, "ps1") else fatal_error() or UnseenExit()
