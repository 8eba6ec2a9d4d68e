"""The actor that relays one copy's sums, or is only a hub. It runs none of the user's code."""

import gc
import os
import traceback

from drumline.rpc.channel import Channel
from drumline.rpc.frames import ConnectionLostError
from drumline.runtime.context import current_worker
from drumline.training.collectives.connect import Listener
from drumline.training.collectives.relay.loop import Relay
from drumline.training.collectives.relay.reports import Report
from drumline.training.relay_messages import HAND_OVER_FLAG, FromRelay, RelayLaunch, RelayOrder


class RelayActor:
    def __init__(self, generation_key: bytes) -> None:
        self._worker = current_worker()
        self._listener = Listener(generation_key, self._worker.host, self._worker.advertise, self._worker.key)

    def introduce(self) -> str:
        return self._listener.address

    def run(self, launch: RelayLaunch) -> None:
        """Ends the process once the driver is out of reach, or on an error, which the driver then sees."""

        def tell(report: Report) -> None:
            channel.notify(FromRelay(launch.sender, launch.relay, report))

        def obey() -> None:
            order = channel.receive(RelayOrder)
            if order.layout:
                relay.use(order.layout)
            if relay.team and order.command == "hand over":
                relay.team.own_flags |= HAND_OVER_FLAG
            elif relay.team and order.command == "accept":
                relay.team.replayable = None
            elif order.command == "lift":
                relay.lift_guards()

        try:
            channel = Channel.open(launch.driver, self._worker.key)
            relay = Relay(launch.relay, launch.layout, self._listener, launch.sender.generation, tell)
            if relay.team and launch.sender.copy:
                relay.team.replayable = {}
            relay.poller.add(channel.fileno(), obey)
            gc.freeze()  # A full collection would hold up the whole gang.
            while True:
                relay.run_once()
        except ConnectionLostError:
            pass
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(1)
