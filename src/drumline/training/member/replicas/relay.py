"""The actor that relays one replica's sums. It runs none of the user's code."""

import gc
import os
import traceback

from drumline.protocol.node_messages import RESET_EXIT_CODE
from drumline.rpc.channel import Channel
from drumline.rpc.frames import ConnectionLostError
from drumline.runtime.context import current_worker
from drumline.system.linux import boot_s
from drumline.training.collectives.connect import Listener
from drumline.training.collectives.relay.loop import Relay
from drumline.training.collectives.relay.reports import Report
from drumline.training.collectives.relay.spill import Spill
from drumline.training.guard_orders import LET_APPEND, LIFT
from drumline.training.member.replicas.lease import FileLease
from drumline.training.relay_messages import (
    FILE_LEASE_S,
    HAND_OVER_FLAG,
    FromRelay,
    LeaseTerms,
    RelayLaunch,
    RelayOrder,
)


class RelayActor:
    def __init__(self, generation_key: bytes) -> None:
        self._worker = current_worker()
        self._listener = Listener(generation_key, self._worker.host, self._worker.advertise, self._worker.key)
        self._lease: FileLease | None = None

    def introduce(self) -> str:
        return self._listener.address

    def run(self, launch: RelayLaunch) -> None:
        """Ends the process once the driver is out of reach, or on an error, which the driver then sees."""

        def tell(report: Report) -> None:
            twin = self._lease.twin if self._lease else None
            channel.notify(FromRelay(launch.sender, launch.relay, report, boot_s(), twin))

        def obey() -> None:
            order = channel.receive(RelayOrder)
            if order.lease:
                self._keep_lease(order.lease)
            if order.layout:
                relay.use(order.layout)
            if order.command == "hand over":
                relay.team.own_flags |= HAND_OVER_FLAG
            elif order.command == "accept":
                relay.team.replayable = None
            elif order.command == "lift":
                relay.tell_guards(LIFT)
            elif order.command == "let append":
                relay.tell_guards(LET_APPEND)

        try:
            channel = Channel.open(launch.driver, self._worker.key)
            spill = Spill(lambda: current_worker().scratch)
            relay = Relay(launch.relay, launch.layout, self._listener, launch.sender.generation, tell, spill)
            if launch.sender.replica:
                relay.team.replayable = {}
            relay.poller.add(channel.fileno(), obey)
            gc.freeze()  # A full collection would hold up the whole gang.
            while True:
                relay.run_once()
        except ConnectionLostError:
            os._exit(RESET_EXIT_CODE)
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(1)

    def _keep_lease(self, terms: LeaseTerms) -> None:
        if self._lease and self._lease.twin == terms.twin:
            return self._lease.hold_until(terms.heard_s + FILE_LEASE_S)
        if self._lease:
            self._lease.release()
            self._lease = None
        if terms.twin is not None:  # The driver relies on it only once a later message has named it.
            self._lease = FileLease(terms.twin, terms.members)
            self._lease.hold_until(boot_s() + FILE_LEASE_S)
