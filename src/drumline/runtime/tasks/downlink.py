"""The driver's end of the connection over which a worker's own code gives orders."""

import asyncio

from drumline.rpc.connection import Connection
from drumline.runtime.tasks.messages import Answer, OrderBatch
from drumline.runtime.tasks.numbered import Numbered

CONFIRM_AFTER_S = 0.2


class Downlink:
    def __init__(self, connection: Connection, outlasts_resets: bool) -> None:
        self.connection, self.outlasts_resets = connection, outlasts_resets
        self._numbered = Numbered[Answer]()
        self._is_confirming = False

    def answer(self, answer: Answer) -> None:
        if self.outlasts_resets:
            self._numbered.sending(answer).batches = self._numbered.received
        self.connection.notify(answer)

    def note(self, batch: OrderBatch) -> None:
        if self.outlasts_resets:
            self._numbered.received += 1
            self._numbered.confirm(batch.answers)
            if not self._is_confirming:  # The worker keeps its batches until then.
                self._is_confirming = True
                asyncio.get_running_loop().call_later(CONFIRM_AFTER_S, self._confirm)

    def resume(self, connection: Connection, answers: int) -> int:
        """Return how many batches have come."""
        old, self.connection = self.connection, connection
        old.abort()
        for answer in self._numbered.missed(answers):
            connection.notify(answer)
        return self._numbered.received

    def _confirm(self) -> None:
        self._is_confirming = False
        self.connection.notify(Answer(0, [], self._numbered.received))
