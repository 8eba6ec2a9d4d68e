"""A member's thread that tells the driver what the training function is doing, at no cost to a step."""

import contextlib
import math
import os
import select
import threading
import time
import traceback
from collections.abc import Callable
from itertools import dropwhile

import drumline
from drumline.errors import Error
from drumline.rpc.channel import Channel
from drumline.rpc.frames import ConnectionLostError
from drumline.rpc.retry import attempts
from drumline.runtime.tasks import verbs
from drumline.system.garbage import current_frames
from drumline.training import collectives
from drumline.training.member.map_reduce import piece_loop
from drumline.training.member.reporter import until_next_tick_s
from drumline.training.messages import (
    HEARTBEAT_S,
    Activity,
    AwaitRollCall,
    MemberHeartbeat,
    MemberPresent,
    Sender,
)

_OURS, _COLLECTIVES = (os.path.join(package.__path__[0], "") for package in (drumline, collectives))
# These stand for the user's loop.
_TRAINERS = tuple(_OURS + name for name in ("boosting", "lightgbm", "xgboost"))
CONNECT_AFTER_S_PER_RANK = 0.01  # So that the driver is not kept from launching a large gang.


def send_heartbeats(
    driver: str,
    key: bytes,
    sender: Sender,
    progress: Callable[[], object],
    is_in_step: Callable[[], bool],
    calls: Callable[[], tuple[int, int]],
) -> None:
    """Watch the calling thread until the process ends, and answer the roll call.

    `progress` must change whenever the thread advances.
    """
    watched, last = threading.get_ident(), progress()
    outer_frames = len(traceback.extract_stack()) - 1

    def beat() -> None:
        time.sleep(min(HEARTBEAT_S, CONNECT_AFTER_S_PER_RANK * (sender.rank + 1)))
        with contextlib.suppress(Error):  # The generation is over.
            for _ in attempts(math.inf, HEARTBEAT_S):
                with (
                    contextlib.suppress(ConnectionLostError),
                    contextlib.closing(Channel.open(driver, key, timeout_s=None)) as channel,
                ):
                    return beat_on(channel)

    def beat_on(channel: Channel) -> None:
        nonlocal last
        roll_call = channel.begin(AwaitRollCall(sender))
        (answer := select.poll()).register(channel, select.POLLIN)
        while not answer.poll(1000 * until_next_tick_s(HEARTBEAT_S) + 1):
            activity, line, awaits_call = _look_at(watched, outer_frames, is_in_step())
            channel.notify(
                MemberHeartbeat(sender, activity, line, last != (last := progress()), awaits_call, calls())
            )
        channel.finish(AwaitRollCall, roll_call)
        channel.notify(MemberPresent(sender))

    threading.Thread(target=beat, name="drumline-heartbeats", daemon=True).start()


def _look_at(thread: int, outer_frames: int, is_in_step: bool) -> tuple[Activity, str, bool]:
    """The thread's activity, its line of the training function, and whether it waits there for a call."""
    frames = traceback.walk_stack(current_frames()[thread])
    places = [(frame.f_code.co_filename, line) for frame, line in frames][::-1][outer_frames:]
    places = [place for place in places if not place[0].startswith(_TRAINERS)]
    ours = [path for path, _ in places if path.startswith(_OURS)]
    if ours and ours[-1] == piece_loop.__file__:  # It has called the user's function for a piece.
        places = [place for place in places if not place[0].startswith(_OURS)]
    if any(path.startswith(_COLLECTIVES) for path, _ in places):
        return "peers", "", False
    places = list(dropwhile(lambda place: place[0].startswith(_OURS), places))  # Those that call `fn`.
    called = next((path for path, _ in places if path.startswith(_OURS)), None)
    if not places or called not in (None, verbs.__file__):  # A task's code is the user's too.
        return "drumline", "", False
    line = f"{os.path.basename(places[0][0])}:{places[0][1]}"
    return "step" if is_in_step else "outside steps", line, called is not None
