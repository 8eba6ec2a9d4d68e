"""Performs the instructions of `state.py`: leases, relays, new members, and orders to relays."""

import asyncio
import contextlib
from collections import Counter, defaultdict, deque
from collections.abc import Coroutine, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, Protocol

from msgspec.structs import replace

from drumline.errors import ActorDiedError, Error
from drumline.protocol.drain_messages import Vacating
from drumline.protocol.move_messages import EndReplica, LeaseRelays, LeaseReplica, NoteMove
from drumline.protocol.types import Lease
from drumline.rpc.background import BackgroundTasks
from drumline.rpc.connection import Connection
from drumline.runtime.api import ActorHandle, exit_of, kill
from drumline.runtime.leases.groups import admission
from drumline.runtime.tasks.remote import ActorClass
from drumline.training import messages
from drumline.training.checkpoints.saver import Saver
from drumline.training.collectives.connect import Peer
from drumline.training.collectives.relay.layout import Layout, first_layout, teams_of
from drumline.training.driver import generation_state
from drumline.training.driver.generation_state import MemberExited, NoBetterCause
from drumline.training.driver.replicas import messages as m
from drumline.training.driver.replicas.fences import Fence
from drumline.training.driver.replicas.snapshots import RankSnapshots
from drumline.training.driver.replicas.state import ReplicasState
from drumline.training.driver.replicas.teams import Stage
from drumline.training.driver.replicas.timing import AMPLE_SLOTS
from drumline.training.driver.run_state import RunState
from drumline.training.messages import FromMember, HandOver, Launch, Sender, SnapshotTaken
from drumline.training.move_messages import AwaitRelays, HandedOver, LeftLoop, StateDigested
from drumline.training.relay_messages import FromRelay, LeaseTerms, RelayLaunch, RelayOrder

LEADER_TIMEOUT_S = 5.0  # Training goes on while no controller leads, and a new replica can wait.
END_WAIT_S = 2.0  # For the last output of muted members.
REPORTS_KEPT = 64  # Of a member that does not lead, to fill the gap if it comes to.
_PRINTED_ONCE = "gang moved", "gang stays", "replica missing", "copy took over"
_OF_THE_MOMENT = "gang stays", "copy started", "copy ended"  # `status` shows these only while they hold.


class Host(Protocol):
    """The generation."""

    number: int
    key: bytes
    saver: Saver
    tasks: BackgroundTasks

    def handle(self, event: generation_state.Event) -> None: ...
    def remote(self, actor: type) -> ActorClass: ...
    def launch_for(self, sender: Sender, peers: list[Peer], relay: str | None) -> Launch: ...
    def save(self, taken: SnapshotTaken) -> None: ...
    def move(self, rank: int, node: str, pid: int | None) -> None: ...


@dataclass(eq=False)
class Crew:
    """One replica's processes."""

    id: int
    ranks: tuple[int, ...]
    number: int  # Its members', in their leases and messages.
    node: str = ""
    leases: list[Lease] = field(default_factory=list)
    members: list[ActorHandle] = field(default_factory=list)
    pids: list[int | None] = field(default_factory=list)
    relay: ActorHandle | None = None
    relay_lease: Lease | None = None
    is_relay_launched: bool = False
    is_guarded: bool = False
    fence: Fence = field(default_factory=Fence)
    connection: Connection | None = None
    unsent: list[RelayOrder] = field(default_factory=list)  # Until its relay has connected.
    work: asyncio.Task[None] | None = None
    answers: defaultdict[type, dict[int, Any]] = field(default_factory=lambda: defaultdict(dict))  # By rank.
    handed: list[HandedOver] = field(default_factory=list)  # By its members, until a new replica takes that.
    given: tuple[str, Sequence[HandedOver]] = "", ()  # To its members, and by which node.
    unrecorded: deque[tuple[int, Mapping[str, bytes]]] = field(default_factory=deque)


class Replicas:
    """Owns a generation's relays and every replica of its teams, and leaves none running after `stop`.

    Of the members' messages, it lets through only those that speak for their rank.
    """

    def __init__(self, host: Host, run: RunState, leases: Sequence[Lease]) -> None:
        self._host, self._run, self._session, self._first_leases = host, run, run.session, leases
        self._name = leases[0].pool
        self.state = ReplicasState([], run.judge, False)
        self._crews: dict[int, Crew] = {}  # By id.
        self._peers: list[Peer] = []
        self._team_of: dict[int, int] = {}  # By rank.
        self._nodes: dict[int, str] = {}  # Of every set of members that has been added, by its number.
        self._snapshots: defaultdict[int, RankSnapshots] = defaultdict(RankSnapshots)
        self._steps: dict[Sender, int] = {}
        self._relays: asyncio.Future[dict[int, str]] = asyncio.get_running_loop().create_future()
        self._lifting: dict[tuple[int, ...], asyncio.Task[None]] = {}  # Each team's latest, by its ranks.
        self._is_lent = self._shows_trouble = False
        self._muted: set[str] = set()
        self._loan = f"generation {host.number} of {self._name}"

    @property
    def leaders(self) -> list[ActorHandle]:
        return [each for team in self.state.teams for each in self._crews[team.leader.id].members]

    def ranks_by_node(self) -> Counter[str]:
        """With those of replicas."""
        nodes = [crew.node for crew in self._crews.values() for _ in crew.leases]
        return Counter(nodes or [lease.node for lease in self._first_leases])

    def node_of(self, sender: Sender) -> str:
        return self._nodes[sender.replica] if sender.replica else self._first_leases[sender.rank].node

    def begin(self, members: Sequence[ActorHandle], peers: list[Peer], pids: Sequence[int | None]) -> None:
        """The first members have all started."""
        self._peers, spec = peers, self._run.spec
        for id, ranks in enumerate(teams := teams_of(peers)):
            crew = self._crews[id] = Crew(id, ranks, 0, self._first_leases[ranks[0]].node)
            crew.leases = [self._first_leases[rank] for rank in ranks]
            crew.members, crew.pids = [members[rank] for rank in ranks], [pids[rank] for rank in ranks]
            self._team_of |= dict.fromkeys(ranks, id)
        unchecked = "with deterministic=False, the steps of new members cannot be checked"
        placed = [(ranks, self._first_leases[ranks[0]].node) for ranks in teams]
        obstacle = None if spec.member.deterministic else unchecked
        # Ranks that share slots differ by their crowding, and have no free node to go to.
        slow_teams = self._run.slow_teams if all(lease.slots for lease in self._first_leases) else None
        self.state = ReplicasState(placed, self._run.judge, spec.replicas > 1, obstacle, slow_teams)
        ticking = self._host.tasks.spawn(self._tick())
        ticking.add_done_callback(lambda _: self._session.health.gang_nodes.pop(self, None))

    async def start_relays(self) -> dict[int, str] | None:
        """Those of the first replicas. Returns the address of each rank's, or None if one has been lost."""
        crews = [self._crews[id] for id in range(len(self.state.teams))]
        try:
            addresses = await self._start_relays(crews)
        except (ActorDiedError, LookupError):
            return None
        layout = first_layout(self._peers, addresses)
        self._arrange(layout)
        for crew in crews:
            self._host.tasks.spawn(self._follow_relay(crew))
        self.handle(m.RelaysStarted(layout))
        return {rank: address for crew, address in zip(crews, addresses, strict=True) for rank in crew.ranks}

    def lend(self, lent: bool) -> None:
        self._is_lent = lent
        leases = [lease for crew in self._crews.values() for lease in crew.leases] or self._first_leases
        self._session.lend([lease.id for lease in leases], self._loan, lent)

    def vacate(self, report: Vacating) -> None:
        draining = self._session.drains.nodes
        for node in {team.leader.node for team in self.state.teams if team.must_leave} - draining:
            self.handle(m.Stay(node))
        for node in draining:
            self.handle(m.Leave(node, f"node {node} is draining"))
        for team in self.state.teams:
            if team.must_leave and team.refusal:
                report.staying[self._name] = team.refusal

    def retire(self) -> None:
        for crew in self._crews.values():
            for lease in crew.leases:
                self._session.workers.retire(lease)

    def stop(self) -> None:
        for crew in self._crews.values():
            for actor in filter(None, (*crew.members, crew.relay)):
                kill(actor)
        self._host.saver.close({*self._nodes.values(), *(lease.node for lease in self._first_leases)})
        self._relays.cancel()
        self._forget_trouble()
        loop, workers = asyncio.get_running_loop(), self._session.workers
        loop.call_later(END_WAIT_S, workers.muted.difference_update, self._muted)

    def on_end(self, sender: Sender, reason: str, cause: generation_state.Event) -> None:
        """One of a replica's processes has ended, or cannot go on."""
        if not self._crews:
            self._host.handle(cause)
        elif crew := self._crew_of(sender):
            self.handle(m.Lost(crew.id, reason, cause))

    def leads(self, sender: Sender) -> bool:
        return not self._crews or ((crew := self._crew_of(sender)) is not None and self._leads(crew))

    def on_message(self, connection: Connection, message: FromMember[Any]) -> object:
        """Any that is about replicas, or that comes from one that does not lead."""
        sender = message.sender
        if isinstance(message, FromRelay):
            self._on_relay(connection, message)
            return None
        if isinstance(message, SnapshotTaken):
            return self._on_snapshot(message)
        if not (crew := self._crew_of(sender)):
            return None
        if isinstance(message, messages.MemberProgress):
            self.on_progress(message)
        match message:
            case AwaitRelays():
                return self._relays
            case messages.MemberProgress() | messages.MemberMetrics() if message.metrics:
                crew.unrecorded.append((sender.rank, message.metrics))
                if len(crew.unrecorded) > REPORTS_KEPT * len(crew.ranks):
                    crew.unrecorded.popleft()
            case messages.MemberFailed():
                self.on_end(sender, _last_line(message.error), message)
            case HandedOver() | StateDigested() | LeftLoop():
                handing = crew.answers[HandedOver]
                if isinstance(message, HandedOver) and not handing:
                    crew.answers[StateDigested].clear()
                elif isinstance(message, StateDigested) and handing and sender.rank not in handing:
                    return None  # It belongs to an earlier hand-over.
                (answers := crew.answers[type(message)])[sender.rank] = message
                if len(answers) == len(crew.ranks):
                    self._on_answers(crew, [answers.pop(rank) for rank in crew.ranks])
        return None

    def on_progress(self, report: messages.MemberProgress) -> None:
        """A member's first report includes its set-up."""
        before, self._steps[report.sender] = self._steps.get(report.sender), report.step
        if before is not None and (crew := self._crew_of(report.sender)):
            times = report.compute_s, report.data_s, report.queued_s
            self.handle(m.Stepped(crew.id, report.step - before, *times))

    def handle(self, event: m.Event) -> None:
        instructions = self.state.handle(event)
        if instructions or isinstance(event, m.Ticked | m.LoopEnded | m.Closing):
            self._host.saver.hold(self.state.checkpoint_holds)
        for instruction in instructions:
            self._perform(instruction)
        if isinstance(event, m.LoopEnded) or any(isinstance(each, m.Drop | m.Lead) for each in instructions):
            for rank in list(self._snapshots):
                self._pass_snapshots(rank)

    def _perform(self, instruction: m.Instruction) -> None:
        match instruction:
            case m.Place(id, team):
                crew = self._crews[id] = Crew(id, self.state.teams[team].ranks, id, is_guarded=True)
                self._set_to(crew, self._place(crew, instruction))
            case m.StartRelays():
                self._host.tasks.spawn(self._switch_to_relays())
            case m.Start(id):
                self._set_to(self._crews[id], self._start(self._crews[id]))
            case m.Arrange(layout):
                self._arrange(layout)
            case m.Order(id, command):
                self._order(crew := self._crews[id], RelayOrder(command=command))
                if command == "accept":
                    self._release_given(crew)
            case m.LaunchFrom(id, twin):
                crew, giver = self._crews[id], self._crews[twin]
                crew.given, giver.handed = (giver.node, giver.handed), []
                self._launch(crew)
            case m.TryAgain(id, number):
                self._set_to(self._crews[id], self._try_again(self._crews[id], number))
            case m.Lead(id):
                self._lead(self._crews[id])
            case m.Drop(id, leader, reason):
                self._drop(self._crews.pop(id), self._crews[leader], reason)
            case m.Note(kind, text, slowness):
                self._note(kind, text, slowness)
            case m.Escalate(event):
                self._host.handle(event)

    async def _tick(self) -> None:
        while True:
            self._session.health.gang_nodes[self] = {team.leader.node for team in self.state.teams}
            await asyncio.sleep(m.TICK_S)
            slots = sum(node.slots for node in self._session.nodes.values())
            is_tight = slots < AMPLE_SLOTS * len(self._first_leases) * self._run.spec.slots_per_worker
            rows_need_slots = is_tight and self._run.inputs.is_making_rows
            progress, epochs_left = self._run.progress, None
            if progress.epochs > 1:
                epochs_left = 0 if self._run.inputs.is_making_rows else progress.epochs - progress.epoch - 1
            # A member that waits for rows from a slow link is not slow itself.
            lacks_rows = self._is_lent or self._session.slow_links.is_timing
            self.handle(m.Ticked(lacks_rows, rows_need_slots, epochs_left))
            seconds = (team.second for team in self.state.teams if team.second and team.second.node)
            self._run.recorder.slow_steps.is_moving = any(each.stage < Stage.COUNTING for each in seconds)
            if self.state.is_calm:
                self._forget_trouble()

    # Messages.

    def _crew_of(self, sender: Sender) -> Crew | None:
        """None if it has been dropped."""
        replicas = self.state.teams[self._team_of[sender.rank]].replicas
        crews = (self._crews.get(replica.id) for replica in replicas)
        return next((crew for crew in crews if crew and crew.number == sender.replica), None)

    def _leads(self, crew: Crew) -> bool:
        return self.state.teams[self._team_of[crew.ranks[0]]].leader.id == crew.id

    def _on_relay(self, connection: Connection, message: FromRelay) -> None:
        if crew := self._crews.get(message.relay):
            crew.connection = connection
            while crew.unsent:
                connection.notify(crew.unsent.pop(0))
            self._send_lease(crew, crew.fence.renew(message))
            self.handle(m.Reported(crew.id, message.report))

    def _on_answers(self, crew: Crew, answers: list[Any]) -> None:
        def first_obstacle(obstacles: Sequence[object]) -> str | None:
            found = (
                (rank, each) for rank, each in zip(crew.ranks, obstacles, strict=True) if type(each) is str
            )
            return next((f"rank {rank} cannot be copied: {each}" for rank, each in found), None)

        match answers[0]:
            case HandedOver():
                crew.handed = answers
                self.handle(m.StateTaken(crew.id, first_obstacle([each.state for each in answers])))
                self._release(crew.node, crew.handed)
                crew.handed = []
            case StateDigested():
                obstacle = first_obstacle([each.obstacle for each in answers])
                digested = m.Digested(crew.id, [each.digests for each in answers], obstacle)
                if self._leads(crew):
                    self.handle(digested)
                else:
                    self._set_to(crew, self._fence_twin(crew, digested))
            case LeftLoop(step=step):
                self.handle(m.LoopEnded(crew.id, step))

    def _on_snapshot(self, taken: SnapshotTaken) -> object:
        saver, rank = self._host.saver, taken.sender.rank
        saver.note_lasting(taken)
        if not (crew := self._crew_of(taken.sender)):
            saver.discard(taken)
            return self._run.pace.interval_s
        if taken.state.value:
            self.handle(m.Closing())
        is_new = self._leads(crew) and taken.serial > self._snapshots[rank].used
        answer = saver.answer_to(taken) if is_new else self._run.pace.interval_s
        self._snapshots[rank].add(crew.id, taken)
        self._pass_snapshots(rank)
        return answer

    def _pass_snapshots(self, rank: int) -> None:
        used, unused = self._snapshots[rank].take(*self.state.teams[self._team_of[rank]].witnesses)
        for taken in unused:
            self._host.saver.discard(taken)
        for taken in used:
            self._host.save(taken)

    # Starting a replica.

    def _set_to(self, crew: Crew, work: Coroutine[Any, Any, None]) -> None:
        """Whatever goes wrong in the work ends only that replica."""

        def on_done(task: asyncio.Task[None]) -> None:
            if not task.cancelled() and (error := task.exception()):
                reason = _last_line(error)
                lost = m.Lost(crew.id, reason, NoBetterCause(reason))
                self.handle(lost if crew.node else m.Refused(crew.id, reason))

        crew.work = self._host.tasks.spawn(work, is_awaited=True)
        crew.work.add_done_callback(on_done)

    async def _place(self, crew: Crew, place: m.Place, in_place_of: int | None = None) -> None:
        asked = admission(self._session, self._name, self._host.number, None, lent=False)
        request = LeaseReplica(asked, crew.number, crew.ranks, place.shunned, in_place_of, place.may_share)
        crew.leases = await self._session.leader.call(request, LEADER_TIMEOUT_S)
        crew.node = self._nodes[crew.number] = crew.leases[0].node
        self._mute(crew, True)
        self._session.lend([lease.id for lease in crew.leases], self._loan, self._is_lent)
        if in_place_of is None:
            self.handle(m.Placed(crew.id, crew.node))

    async def _start(self, crew: Crew) -> None:
        starting = self._start_members(crew)
        [address] = await self._start_relays([crew])
        self._host.tasks.spawn(self._follow_relay(crew))
        crew.pids = [(await each)[1] for each in starting]
        self.handle(m.Started(crew.id, address))

    async def _fence_twin(self, crew: Crew, digested: m.Digested) -> None:
        """The comparison makes this replica an heir, so its twin must live on a lease before that."""
        twin = self._crews[self.state.teams[self._team_of[crew.ranks[0]]].leader.id]
        self._send_lease(twin, twin.fence.begin(crew.id, twin.pids))
        await twin.fence.is_held.wait()
        self.handle(digested)

    async def _try_again(self, crew: Crew, number: int) -> None:
        first, crew.number, ending = crew.number, number, list(map(exit_of, crew.members))
        self._run.inputs.drop_readers(first, crew.ranks)
        crew.answers.clear()
        crew.unrecorded.clear()
        await self._place(crew, m.Place(crew.id, self._team_of[crew.ranks[0]], []), first)
        for ended in ending:
            await ended
        crew.pids = [(await each)[1] for each in self._start_members(crew)]
        self._launch(crew)

    def _start_members(self, crew: Crew) -> list[Any]:
        """Returns a ref to each one's introduction."""
        actor = self._host.remote(self._run.spec.member_class)
        crew.members = [
            actor.options(lease=lease, label=f"rank {lease.rank}").remote(self._host.key)
            for lease in crew.leases
        ]
        for rank, member in zip(crew.ranks, crew.members, strict=True):
            self._host.tasks.spawn(self._follow(self._sender(crew, rank), member))
        return [member.introduce.remote() for member in crew.members]

    async def _start_relays(self, crews: Sequence[Crew]) -> list[str]:
        nodes = {crew.id: crew.node for crew in crews}
        request = LeaseRelays(self._session.caller, self._name, self._host.number, nodes)
        if not (leases := await self._session.leader.call(request)):
            raise LookupError("a node was lost before its relay began")
        actor, introductions = self._host.remote(self._run.spec.relay_class), []
        for crew, lease in zip(crews, leases, strict=True):
            crew.relay_lease, label = lease, f"rank {crew.ranks[0]}'s relay"
            crew.relay = relay = actor.options(lease=lease, label=label).remote(self._host.key)
            introductions.append(relay.introduce.remote())
        return list(await asyncio.gather(*introductions))

    async def _switch_to_relays(self) -> None:
        """If they do not start, the gang keeps its direct links."""
        if addresses := await self.start_relays():
            self._relays.set_result(addresses)
        else:
            self.handle(m.RelaysStarted(None))

    def _launch(self, crew: Crew) -> None:
        assert self.state.layout
        relay = self.state.layout.relays[crew.id].address
        tickets = self._run.inputs.add_readers(crew.number, crew.ranks)
        # A peer's node names its team, and its host says whose cores it shares.
        peers = list(self._peers)
        for each in *filter(self._leads, self._crews.values()), crew:
            for rank in each.ranks if each.node in self._session.nodes else ():
                peers[rank] = peers[rank]._replace(host=self._session.nodes[each.node].host)
        for rank, member, given in zip(crew.ranks, crew.members, crew.given[1], strict=True):
            handed = given.state
            assert isinstance(handed, HandOver)
            launch = self._host.launch_for(self._sender(crew, rank), peers, relay)
            spec = replace(launch.spec, tickets=tickets, initial=None)
            launch = replace(launch, spec=spec, resumption=handed.resumption, hand_over=handed)
            self._host.tasks.spawn(self._run_member(member, launch))

    async def _run_member(self, member: ActorHandle, launch: Launch) -> None:
        try:
            cut_off = await member.run.remote(launch)
        except ActorDiedError:
            return  # `_follow` reports why.
        except Error as error:
            cut_off = messages.MemberCutOff(launch.sender, _last_line(error))
        self.on_end(launch.sender, cut_off.detail, cut_off)

    async def _follow(self, sender: Sender, member: ActorHandle) -> None:
        exit = await exit_of(member)
        self.on_end(sender, exit.message, MemberExited(sender.rank, exit))

    async def _follow_relay(self, crew: Crew) -> None:
        assert crew.relay
        exit = await exit_of(crew.relay)
        self.handle(m.Lost(crew.id, exit.message, MemberExited(crew.ranks[0], exit)))

    def _sender(self, crew: Crew, rank: int) -> Sender:
        return Sender(self._name, self._host.number, rank, crew.number)

    # Steering and ending one.

    def _arrange(self, layout: Layout) -> None:
        for id in layout.relays:
            if (crew := self._crews[id]).is_relay_launched:
                self._order(crew, RelayOrder(layout))
            elif crew.relay:
                crew.is_relay_launched = True
                sender = self._sender(crew, crew.ranks[0])
                crew.relay.run.remote(RelayLaunch(sender, id, self._session.address, layout))

    def _order(self, crew: Crew, order: RelayOrder) -> None:
        if crew.connection:
            crew.connection.notify(order)
        else:
            crew.unsent.append(order)

    def _send_lease(self, crew: Crew, terms: LeaseTerms | None) -> None:
        if terms:
            self._order(crew, RelayOrder(lease=terms))

    def _lead(self, crew: Crew) -> None:
        for other in self._crews.values():
            if other.ranks == crew.ranks:
                self._mute(other, other is not crew)
        for rank, pid in zip(crew.ranks, crew.pids, strict=True):
            self._host.move(rank, crew.node, pid)
        while crew.unrecorded:
            self._run.recorder.add(*crew.unrecorded.popleft())

    def _mute(self, crew: Crew, is_muted: bool) -> None:
        ids, muted = {lease.id for lease in crew.leases}, self._session.workers.muted
        self._muted |= ids
        (muted.update if is_muted else muted.difference_update)(ids)

    def _drop(self, crew: Crew, leader: Crew, reason: str) -> None:
        if crew.work:
            crew.work.cancel()
        for actor in filter(None, (*crew.members, crew.relay)):
            kill(actor)
        self._release_given(crew)
        for rank in crew.ranks:
            self._host.saver.note_dropped(self._sender(crew, rank))
        self._run.inputs.drop_readers(crew.number, crew.ranks)
        ids = [lease.id for lease in filter(None, (*crew.leases, crew.relay_lease))]
        ending = EndReplica(
            self._session.caller, self._name, self._host.number, crew.number or None, ids, reason
        )
        self._host.tasks.spawn(self._end(ending))
        self._send_lease(leader, leader.fence.end(crew.id))
        if leader.is_guarded:
            leader.is_guarded = False
            lifting = self._lift_after(crew, leader, self._lifting.get(crew.ranks))
            self._lifting[crew.ranks] = self._host.tasks.spawn(lifting)

    async def _end(self, request: EndReplica) -> None:
        with contextlib.suppress(Error):  # The generation's end takes its leases along.
            await self._session.leader.call(request)

    async def _lift_after(self, ended: Crew, leader: Crew, earlier: asyncio.Task[None] | None) -> None:
        await ended.fence.await_end(ended.members)
        if earlier:
            await earlier
        self._order(leader, RelayOrder(command="lift"))

    def _release_given(self, crew: Crew) -> None:
        self._release(*crew.given)
        crew.given = "", []

    def _release(self, node: str, handed: Sequence[HandedOver]) -> None:
        if names := sorted({name for each in handed for name in each.objects}):
            self._session.collector.delete(node, names)

    def _forget_trouble(self) -> None:
        if self._shows_trouble:
            self._run.progress.move, self._shows_trouble = None, False

    def _note(self, kind: str, text: str, slowness: dict[str, float]) -> None:
        self._session.leader.notify(NoteMove(self._session.caller, self._name, kind, text, slowness))
        self._run.progress.move, self._shows_trouble = text, kind in _OF_THE_MOMENT
        if kind in _PRINTED_ONCE:
            self._run.warn_once(kind, text)


def _last_line(error: object) -> str:
    return str(error).strip().rpartition("\n")[2] or repr(error)
