"""The options `--due` and `--notify` of `submit`."""

import asyncio
import contextlib
import math
import re
import time
from collections.abc import Callable, Iterator
from datetime import datetime, timedelta
from urllib.parse import urlsplit

import typer

from drumline.cli.common import ClusterClient
from drumline.cli.output import note, printable
from drumline.errors import ClusterUnavailableError, Error, InputError
from drumline.protocol.notices import Notice, post
from drumline.protocol.status_messages import GetStatus, JobStatus
from drumline.rpc.retry import every

MAX_URL_LENGTH, LONGEST_DUE_S = 2000, 366 * 86400
NOTICE_WAIT_S, NOTICE_POLL_S = 5.0, 0.2
_UNITS_S = {"": 1, "s": 1, "m": 60, "h": 3600, "d": 86400}


def seconds_in(text: str) -> float:
    found = re.fullmatch(r"(\d+(?:\.\d+)?)([smhd]?)", text)
    if not found or not 0 < (seconds := float(found[1]) * _UNITS_S[found[2]]) < math.inf:
        raise typer.BadParameter("give a time above zero, such as 90s, 30m or 6h")
    return seconds


def due_time(text: str) -> float:
    """In seconds since 1970. A time of day is the next one, by this host's clock."""
    now = time.time()
    with contextlib.suppress(ValueError, OverflowError):
        if found := re.fullmatch(r"(\d\d?):(\d\d)", text):
            today = datetime.fromtimestamp(now).replace(
                hour=int(found[1]), minute=int(found[2]), second=0, microsecond=0
            )
            return next(at for days in (0, 1) if (at := (today + timedelta(days)).timestamp()) > now)
        # A bare number could be an hour as well as seconds, and a bare date has no hour.
        if text.endswith(("s", "m", "h", "d")):
            at = now + seconds_in(text)
        else:
            at = datetime.fromisoformat(text if ":" in text else "").timestamp()
        if abs(at - now) < LONGEST_DUE_S:
            return at
    raise typer.BadParameter("give a time within a year, such as 06:00, 2027-01-08T06:00 or 6h")


def check_url(url: str) -> None:
    with contextlib.suppress(ValueError):
        parts = urlsplit(url)
        is_plain = url.isprintable() and " " not in url and len(url) <= MAX_URL_LENGTH
        if is_plain and parts.scheme in ("http", "https") and parts.hostname and parts.port != 0:
            return
    raise InputError("--notify takes a URL that begins with https:// or http://")


async def await_notices(client: ClusterClient, is_own: Callable[[JobStatus], bool]) -> None:
    """For a moment, since the cluster may be stopped as soon as `submit` has ended."""
    with contextlib.suppress(Error, TimeoutError):
        async with asyncio.timeout(NOTICE_WAIT_S):
            async for _ in every(NOTICE_POLL_S):
                if not any(
                    job.unsent_notices and is_own(job)
                    for job in (await client.ask(GetStatus(only_jobs=True))).jobs
                ):
                    return


@contextlib.contextmanager
def telling_failure(
    url: str, name: str, key: str | None, series: str | None, due_at: float | None
) -> Iterator[None]:
    """The notices that no leader can post, since it is out of reach or has no such job."""
    try:
        yield
    except (Error, OSError) as error:
        if url and not isinstance(error, BrokenPipeError):  # As with `submit | head`, whose job goes on.
            is_lost = isinstance(error, ClusterUnavailableError | ConnectionError)
            notice = Notice(
                event="unreachable" if is_lost else "refused",
                text=printable(f"The cluster cannot run {key or name}: {error}"),
                time=time.time(),
                job=None,
                name=printable(name),
                key=key,
                series=series,
                due_at=due_at,
            )
            if problem := asyncio.run(post(url, notice)):
                note(f"drumline: the notice could not be posted: {problem}")
        raise
