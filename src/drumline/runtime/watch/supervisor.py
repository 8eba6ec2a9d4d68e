"""Starts a worker's supervisor, and is its main loop. A process can have only one, so judges share it.

It never waits for the worker, whose native code may hold the GIL while it waits for an answer from here.
"""

import contextlib
import importlib
import os
import select
import socket
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple, Protocol

from drumline.system import linux, seccomp

HOLD = -2  # As an answer: ask again once a judge has heard from one of its sources.
_MOST_DESCRIPTORS = 16


class Post(NamedTuple):
    """What a judge needs. Its module has a class `Judge`, which takes the descriptors."""

    module: str
    descriptors: list[int]  # They are closed here once the supervisor has them.
    calls: Mapping[str, tuple[int, int] | None]  # As `seccomp.install` takes them.


class Judge(Protocol):
    sources: dict[int, Callable[[], bool]]  # By descriptor. Each reads one message, and is false at the end.

    def answer(self, question: seccomp.Question) -> int:
        """`HOLD`, or what `seccomp.answer` takes. It may get calls that another judge asked for."""


def start(posts: Sequence[Post]) -> None:
    """Filter this process for good. It is killed if the supervisor ends. Raises `OSError` without seccomp."""
    import subprocess  # The supervisor's own start would pay for it.

    calls: dict[str, tuple[int, int] | None] = {}
    for post in posts:
        calls |= {call: None if call in calls else condition for call, condition in post.calls.items()}
    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
    lifeline, their_end = os.pipe()
    with theirs, open(their_end, "wb") as unused_output:
        process = subprocess.Popen(seccomp.command(__name__), stdin=theirs.fileno(), stdout=unused_output)
    # It stays open. Otherwise calls would fail once the supervisor ends, and the worker might see that.
    listener = seccomp.install(process.pid, calls, ours.fileno())
    linux.kill_when_closed(lifeline, os.getpid())
    socket.send_fds(ours, [b"."], [listener])
    for post in posts:
        socket.send_fds(ours, [post.module.encode()], post.descriptors)
        for each in post.descriptors:
            os.close(each)
    ours.send(b".")
    ours.detach()  # No other socket may get the number that the filter lets pass.


def main() -> None:
    """Answer the kernel until the last process with the filter has ended."""
    worker, judges = socket.socket(fileno=0), list[Judge]()
    if not (listeners := socket.recv_fds(worker, 1, 1)[1]):
        return
    while (post := socket.recv_fds(worker, 256, _MOST_DESCRIPTORS))[1]:
        judges.append(importlib.import_module(post[0].decode()).Judge(*post[1]))
    _supervise(listeners[0], judges)


def _supervise(listener: int, judges: list[Judge]) -> None:
    sources = {fd: read for judge in judges for fd, read in judge.sources.items()}
    events = select.poll()
    for fd in listener, *sources:  # In this order, a question never shows before an earlier message.
        events.register(fd, select.POLLIN)
    held: list[seccomp.Question] = []
    while not (ready := dict(events.poll())).get(listener, 0) & select.POLLHUP:
        questions = []
        if (source := next((fd for fd in ready if fd != listener), None)) is not None:
            if not sources[source]():
                events.unregister(source)
            questions, held = held, []
        else:
            with contextlib.suppress(OSError):  # The caller was interrupted, or has had its answer.
                questions.append(seccomp.receive(listener))
        for question in questions:
            answers = (judge.answer(question._replace(arguments=[*question.arguments])) for judge in judges)
            if (answer := next(filter(None, answers), 0)) == HOLD:
                held.append(question)
            else:
                seccomp.answer(listener, question.id, answer)
