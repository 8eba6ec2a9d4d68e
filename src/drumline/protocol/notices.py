"""What `submit --notify` posts. The URL is a secret, so no command line, log or error has it."""

import asyncio
import contextlib
import secrets
import signal
import sys
from typing import Literal

import msgspec
from msgspec import Struct, field

POST_TIMEOUT_S = 20

NoticeKind = Literal["late", "overdue", "finished", "failed", "cancelled", "unreachable", "refused"]


class Notice(Struct, kw_only=True):
    """Times are seconds since 1970."""

    id: str = field(default_factory=lambda: secrets.token_hex(8))  # The same if it is posted again.
    event: NoticeKind
    text: str  # Chat services show this field.
    time: float
    job: str | None
    name: str
    key: str | None
    series: str | None
    due_at: float | None
    projected_at: float | None = None
    exit_code: int | None = None


async def post(url: str, notice: Notice) -> str | None:
    """Returns the problem, if any. A process of its own does it, so that no receiver can hold this one up."""
    pipe = asyncio.subprocess.PIPE
    try:
        command = sys.executable, "-P", "-m", __name__
        poster = await asyncio.create_subprocess_exec(
            *command, stdin=pipe, stdout=pipe, stderr=asyncio.subprocess.DEVNULL
        )
    except OSError as error:
        return f"no process could be started: {error}"
    try:
        said, _ = await poster.communicate(msgspec.json.encode((url, notice)))
    finally:
        with contextlib.suppress(ProcessLookupError):
            poster.kill()
    if poster.returncode == -signal.SIGALRM:
        return f"no answer came in {POST_TIMEOUT_S} s"
    return said.decode().strip() or (
        f"its process ended with {poster.returncode}" if poster.returncode else None
    )


def _post_as_told() -> None:
    signal.signal(signal.SIGALRM, signal.SIG_DFL)
    signal.alarm(POST_TIMEOUT_S)
    import requests

    url, notice = msgspec.json.decode(sys.stdin.buffer.read())
    try:
        status = requests.post(url, json=notice, allow_redirects=False, stream=True).status_code
        print("" if 200 <= status < 300 else f"the answer was {status}")
    except requests.RequestException as error:
        print(type(error).__name__)  # Its text has the URL.


if __name__ == "__main__":
    _post_as_told()
