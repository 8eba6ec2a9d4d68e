"""Builds a member's parts, and says in which order they hear of the loop's events."""

from functools import partial

from drumline.runtime.context import current_worker
from drumline.training.checkpoints.format import Position
from drumline.training.collectives.group import CollectiveGroup
from drumline.training.member.determinism.arithmetic import arithmetic
from drumline.training.member.determinism.one_model import OneModel
from drumline.training.member.determinism.summaries import Summariser
from drumline.training.member.driver_link import DriverLink
from drumline.training.member.lockstep.following import Follower
from drumline.training.member.loop.calls import Calls
from drumline.training.member.loop.ending import Ending
from drumline.training.member.loop.events import Listeners
from drumline.training.member.loop.listeners import HandingOver, Holders, Saving, Shelving, Watched
from drumline.training.member.loop.orders import Orders
from drumline.training.member.loop.rows import Rows
from drumline.training.member.loop.state import LoopState
from drumline.training.member.loop.way_back import WayBack
from drumline.training.member.map_reduce.purity import Purity
from drumline.training.member.map_reduce.sharing import MapReduce
from drumline.training.member.replicas.replicating import Replicating
from drumline.training.member.reporter import Reporter
from drumline.training.member.state.resizing import Resizer
from drumline.training.member.state.snapshots import Snapshots
from drumline.training.member.state.tracking import Tracker
from drumline.training.member.tables.states import TableStates
from drumline.training.member.tables.tables import Tables
from drumline.training.messages import Launch


class Parts:
    """Each is given those that it needs, which are all above it. Make them before any of the user's code."""

    def __init__(self, launch: Launch, link: DriverLink, group: CollectiveGroup, tracker: Tracker) -> None:
        worker, spec, resumption, handed = current_worker(), launch.spec, launch.resumption, launch.hand_over
        self.link, self.group, self.tracker = link, group, tracker
        has_data, kind = "data" in spec.tickets, arithmetic(spec.threads)
        start, done = (resumption.position, resumption.rows) if resumption else (Position(), 0)
        self.state = state = LoopState(start, done, handed.keeps_start if handed else has_data)
        self.pieces = pieces = MapReduce(group, Purity(group, tracker, kind), spec, worker.lease.slots)
        one_model = OneModel(launch, group, tracker, kind, pieces.inputs)
        self.snapshots = snapshots = Snapshots(launch, link, group, worker.store, tracker, one_model)
        if resumption and resumption.is_resized:
            tracker.resize = Resizer(launch, group, tracker, snapshots).restore
        self.replicating = replicating = Replicating(launch, link, group, state, tracker, snapshots, pieces)
        orders = Orders(launch, group, worker.key, pieces)
        self.reporter = reporter = Reporter(link, group, state, lambda: pieces.slots, orders.look)
        self.rows = rows = Rows(launch, link, group, state, reporter)
        states = TableStates(launch, link, tracker, snapshots)
        self.summariser = summariser = Summariser(
            launch, link, state, tracker, snapshots, reporter, states.digests
        )
        self.calls = calls = Calls(link, group, state, pieces, snapshots, summariser)
        self.tables = tables = Tables(launch, group, state, calls, rows, pieces, states)
        self.way_back = WayBack(launch, link, group, state, tracker, snapshots, tables, replicating)
        self.ending = Ending(state, snapshots)
        pieces.lockstep.on_fork = partial(Follower, self)
        self.listeners = Listeners(
            [
                self.ending,  # It captures the state before the others let go of the loop.
                Watched(state, tracker, snapshots),
                Holders(tracker),
                Shelving(state, group, rows, pieces),
                summariser,
                reporter,
                replicating,
                orders,
                Saving(
                    state, group, snapshots, reporter, summariser, replicating, has_data and not group.rank
                ),
                tables,  # They add to an epoch's first state, once that has been kept.
                HandingOver(state, group, tracker, snapshots, reporter, replicating),
            ]
        )
