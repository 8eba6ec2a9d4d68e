"""A worker's connection from the program that leased it."""

import contextlib
import select
import threading

from drumline.rpc.auth import Gate
from drumline.rpc.channel import Channel
from drumline.rpc.frames import ConnectionLostError
from drumline.runtime.messages import Setup
from drumline.runtime.tasks.messages import Define, Reported, Resume, RunCalls
from drumline.runtime.tasks.numbered import Numbered


def _first_caller(gate: Gate) -> tuple[Channel, Setup]:
    while True:
        for channel in map(Channel, gate.admit(timeout_s=60)):
            try:
                return channel, channel.receive(Setup)
            except ConnectionLostError:
                channel.close()


class DriverChannel:
    """A worker whose connection is reset waits for the program to dial again, until its node ends it."""

    def __init__(self, gate: Gate, lease: str) -> None:
        self._gate, self._lease = gate, lease
        self._channel, self.setup = _first_caller(gate)
        self._numbered, self._sending = Numbered[Reported](), threading.Lock()
        self._ready, self._listening = select.poll(), threading.Lock()
        if self.setup.outlasts_resets:
            self._ready.register(gate, select.POLLIN)
            self._ready.register(self._channel, select.POLLIN)
        else:
            gate.close()

    def receive(self) -> RunCalls | Define:
        """Raises `ConnectionLostError` if the worker should end."""
        if not self.setup.outlasts_resets:
            return self._next()
        with self._listening:
            return self._receive_through_resets()

    def mend(self) -> None:
        """Take a new connection that the program has made, while calls keep this worker from `receive`."""
        if self.setup.outlasts_resets and self._listening.acquire(blocking=False):
            try:
                if self._gate.fileno() in dict(self._ready.poll(0)):
                    self._admit()
            finally:
                self._listening.release()

    def _admit(self) -> None:
        for caller in self._gate.admit():
            with contextlib.suppress(ConnectionLostError):
                self._resume(Channel(caller))

    def _receive_through_resets(self) -> RunCalls | Define:
        while True:
            if self._gate.fileno() in dict(self._ready.poll()):
                self._admit()
                continue
            try:
                request = self._next()
            except ConnectionLostError:
                self._ready.unregister(self._channel)
                continue
            self._numbered.received += 1
            if isinstance(request, RunCalls):
                with self._sending:
                    self._numbered.confirm(request.reports)
            return request

    def send(self, report: Reported) -> None:
        if not self.setup.outlasts_resets:
            return self._channel.notify(report)
        with self._sending, contextlib.suppress(ConnectionLostError):
            self._channel.notify(self._numbered.sending(report))

    def _next(self) -> RunCalls | Define:
        request: RunCalls | Define | Resume = self._channel.receive(RunCalls, Define, Resume)
        if isinstance(request, Resume):  # Nothing came over the program's first connection.
            self._channel.notify(Resume(self._lease, 0))
            return self._next()
        return request

    def _resume(self, channel: Channel) -> None:
        channel.receive(Setup)
        received = channel.receive(Resume).received
        with self._sending:
            with contextlib.suppress(KeyError):
                self._ready.unregister(self._channel)
            self._channel.close()
            self._channel = channel
            self._ready.register(channel, select.POLLIN)
            channel.notify(Resume(self._lease, self._numbered.received))
            for report in self._numbered.missed(received):
                channel.notify(report)
