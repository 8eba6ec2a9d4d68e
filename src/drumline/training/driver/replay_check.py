"""The driver's side of the check of repeated steps, which outlasts the driver."""

import asyncio
from collections.abc import Callable

from drumline.protocol.control_messages import GetSummaries, Run, StoreSummaries
from drumline.protocol.types import Artifact
from drumline.runtime.session import Session
from drumline.training.messages import StepSummary
from drumline.training.replays import Replays, StoredSummaries

SEND_AFTER_S = 0.05  # Lets the ranks' summaries, and those of quick steps, share one write.


class ReplayCheck:
    """Owns a run's summaries, and keeps the controller's copy of those after the saved checkpoint.

    A commit takes along the summaries that have already arrived, so quick steps cost no further write.
    """

    def __init__(self, session: Session, warn: Callable[[str, str], None]) -> None:
        self.replays = Replays()
        self._session, self._warn = session, warn
        self._of_other_code = Replays()
        self._run, self._workers = "", 0
        self._code: str | None = None
        self._saved: Artifact | None = None
        self._sent: dict[Artifact, int] = {}  # How many summaries the controller has been sent with it.
        self._timer: asyncio.TimerHandle | None = None

    async def load(self, run: Run, code: str | None) -> None:
        """Take over what an earlier attempt of the job left, or the run that this one resumes."""
        self._run, self._code = run.id, code
        if run.saved and (data := await self._session.leader.call(GetSummaries(run.saved.artifact.owner))):
            stored = StoredSummaries.decode(data)
            is_same_code = stored.run == run.id or self._has_code_of(stored)
            (self.replays if is_same_code else self._of_other_code).adopt(stored)
            self._workers = stored.workers

    def begin_generation(self, saved: Artifact | None, workers: int) -> None:
        if not saved or workers != self._workers:
            self.replays, self._of_other_code, self._sent = Replays(), Replays(), {}
        self._workers = workers
        if saved:
            self.on_saved(saved)

    def difference(self, summary: StepSummary) -> str | None:
        """Keep the summary, and say so if the same code got other numbers in this step before."""
        if name := self._of_other_code.differing(summary):
            self._warn(
                "edited",
                f"got other values for {name} in step {summary.position.step - 1} than before it was "
                "resumed. Its function or a value that it uses has changed. If that should not affect the "
                "steps, some state was not saved",
            )
        self._send_soon()
        return self.replays.difference(summary)

    def to_store_with(self, artifact: Artifact) -> bytes:
        summaries = self.replays.after(artifact.step, self._workers)
        self._sent[artifact] = len(summaries)
        modules = self._session.modules.served if self._session.modules else {}
        stored = StoredSummaries(self._run, self._code, self._workers, summaries, modules)
        return stored.encode() if summaries else b""

    def on_saved(self, artifact: Artifact) -> None:
        self._saved, self._sent = artifact, {artifact: self._sent.get(artifact, 0)}
        self.replays.forget_up_to(artifact.step)
        self._send_soon()

    def tell_again(self) -> None:
        self._sent = {}
        self.send()

    def send(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._timer, saved = None, self._saved
        if saved and len(self.replays.after(saved.step, self._workers)) > self._sent.get(saved, 0):
            data = self.to_store_with(saved)
            self._session.tell_leader(StoreSummaries(self._session.caller, self._run, saved, data))

    def _has_code_of(self, stored: StoredSummaries) -> bool:
        library = self._session.modules
        is_edited = any(not library or library.digest(name) != old for name, old in stored.modules.items())
        return self._code is not None and stored.code == self._code and not is_edited

    def _send_soon(self) -> None:
        self._timer = self._timer or asyncio.get_running_loop().call_later(SEND_AFTER_S, self.send)
