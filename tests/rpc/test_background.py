"""Who hears of a background task's end."""

import asyncio
import contextlib

from drumline.rpc.background import BackgroundTasks
from drumline.rpc.retry import attempts_async


async def fail(text):
    raise ValueError(text)


def test_an_owner_hears_of_failures_that_nobody_awaits_and_cancels_what_is_left():
    async def run():
        failures = []
        with BackgroundTasks(failures.append) as tasks:
            endless = tasks.spawn(asyncio.Event().wait())
            await asyncio.wait([tasks.spawn(fail("loose")), tasks.spawn(fail("awaited"), is_awaited=True)])
            assert not endless.done()
        await asyncio.wait([endless])
        assert endless.cancelled()
        assert list(map(str, failures)) == ["loose"]

    asyncio.run(run())


def test_a_slow_first_attempt_is_not_the_last():
    async def run():
        count = 0
        async for _ in attempts_async(0.2, 0):
            await asyncio.sleep(0.3)
            count += 1
        return count

    assert asyncio.run(run()) == 2


def test_there_is_always_one_attempt_and_a_pause_only_between_two():
    async def run(timeout_s):
        events = []
        async for _ in attempts_async(timeout_s, 0, lambda: contextlib.nullcontext(events.append("pause"))):
            events.append("attempt")
            if len(events) > 1:
                break
        return events

    assert asyncio.run(run(-1)) == ["attempt"]
    assert asyncio.run(run(float("inf"))) == ["attempt", "pause", "attempt"]
