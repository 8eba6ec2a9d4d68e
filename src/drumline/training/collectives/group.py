"""The collective operations of one generation, as one member sees them."""

import pickle
from collections.abc import Callable, Sequence
from functools import lru_cache, partial
from time import perf_counter
from typing import Any, Literal, NamedTuple

import cloudpickle
import numpy as np
from numpy.typing import ArrayLike, NDArray

from drumline.cgroups import usable_cores
from drumline.training.collectives import _loop
from drumline.training.collectives.connect import Listener, Peer, connect
from drumline.training.collectives.hub_exchange import Combiner, Offers, reduce_at_hubs, share_at_hub
from drumline.training.collectives.hubs import HUBS, SLICE_BYTES, Hubs, arrange
from drumline.training.collectives.link import Link, PeerLostError
from drumline.training.collectives.schedule import levels_inside_nodes, partners, schedule
from drumline.training.collectives.stamp import DTYPES, POSITION, Call

__all__ = ["Group", "Listener", "Peer", "PeerLostError"]

SPIN_S = 0.002  # Waking from sleep costs more than a whole exchange.
# On a slow network, polling throughout pays only while the host's other cores can carry the rows.
LONG_SPIN_S, BRIEF_SPIN_S = 0.02, 0.0003
LIGHT_BATCH_BYTES = 128 * 2**10
# Below this, a further round costs more than the bytes that it saves.
HALVE_ABOVE_BYTES = 64 * 2**10
HALVE_INSIDE_NODES_ABOVE_BYTES = 32 * 2**10  # There a round is cheaper, and spares the network.
# A longer vector goes a segment at a time, which stays in the cache and bounds the scratch space.
SEGMENT_BYTES = 2**20
COMBINERS = {"sum": 0, "mean": 0, "min": 1, "max": 2}
NOTHING = memoryview(bytearray())


class _Step(NamedTuple):
    link: Link
    send_at: int  # These four are in bytes. A place of -1 means no frame.
    send_bytes: int
    receive_at: int
    receive_bytes: int
    order: int  # 1 to combine ours with theirs, -1 theirs with ours, and 0 if what arrives is final.


class Group:
    """Blocking, and for one thread. An abort needs no way in, since it ends the process."""

    def __init__(self, listener: Listener, rank: int, peers: Sequence[Peer], generation: int) -> None:
        self.rank, self.size, self.generation = rank, len(peers), generation
        self.epoch = self.batch = self.calls = 0
        self.flags = self.agreed_flags = 0
        self.waited_s = 0.0
        # Runs while a round trip to the hubs is under way. It must neither wait nor raise.
        self.meanwhile: Callable[[], None] = lambda: None
        # A member that polls on a crowded host keeps the one it waits for off the core.
        self._cores_each = usable_cores() / sum(peer.host == peers[rank].host for peer in peers)
        hubs = arrange(peers)
        needed = list({*partners(rank, self.size).all, *(hubs.partners(rank) if hubs else ())})
        spin_s = 0 if self._cores_each < 1 else SPIN_S
        self._links = connect(listener, rank, peers, needed, generation, spin_s)
        self._scratch = np.empty(SEGMENT_BYTES, np.uint8)
        self._levels_inside_nodes = levels_inside_nodes([peer.node for peer in peers])
        self._meeting = schedule(rank, self.size, 0, 0)
        self._describe = lru_cache(256)(self._describe_reduction)
        self._steps = lru_cache(256)(self._plan_steps)
        self._hubs: Hubs | None = None
        if hubs and hubs.pay_off(self._agree_on_round_trip(peers)):
            self._hubs = hubs
        self.expect_batches(0)

    def expect_batches(self, size: int) -> None:
        """About this many bytes of rows will arrive for each step."""
        if self._hubs and self._cores_each >= 1:
            has_spare_cores = self._cores_each >= 2 and size <= LIGHT_BATCH_BYTES
            for link in self._links.values():
                link.spin_s = LONG_SPIN_S if has_spare_cores else BRIEF_SPIN_S

    def close(self) -> None:
        for link in self._links.values():
            link.close()

    def all_reduce(self, array: ArrayLike, op: str = "sum", out: NDArray[Any] | None = None) -> NDArray[Any]:
        started, given = perf_counter(), np.asarray(array, order="C")
        call, combiner = self._describe(op, given.dtype, given.shape)
        result = np.empty_like(given) if out is None else _usable_output(given, out)
        is_small = given.nbytes <= HUBS * SLICE_BYTES
        stamp, source, target = self._begin(call, check=not is_small), given.ravel(), result.ravel()
        if self.size == 1:
            target[:] = source
        elif self._hubs and is_small:
            self._reduce_at_hubs(self._hubs, stamp, combiner, source, target)
        else:  # An empty vector too must meet the other ranks'.
            for at in range(0, given.size or 1, length := SEGMENT_BYTES // given.itemsize):
                self._reduce(stamp, combiner, source[at : at + length], target[at : at + length])
        if op == "mean":
            target /= self.size
        if out is not None and result is not out:
            out[...] = result
        self.waited_s += perf_counter() - started
        return result if out is None else out

    def broadcast(self, obj: Any, root: int = 0) -> Any:
        if not 0 <= root < self.size:
            raise ValueError(f"root must be a rank from 0 to {self.size - 1}, not {root}")
        offered = {root: cloudpickle.dumps(obj)} if self.rank == root else {}
        pickles = self._share(Call("broadcast", root=root), offered, 1)
        return obj if self.rank == root else pickle.loads(pickles[root])

    def all_gather(self, obj: Any, what: Literal["all_gather", "snapshot"] = "all_gather") -> list[Any]:
        pickles = self._share(Call(what), {self.rank: cloudpickle.dumps(obj)}, self.size)
        return [pickle.loads(pickles[rank]) for rank in range(self.size)]

    def barrier(self) -> None:
        self._meet(Call("barrier"))

    def mark(self, what: Literal["step", "epoch end", "return"]) -> None:
        """A barrier with a name of its own, so that the error can say where each rank was."""
        self._meet(Call(what))

    def _agree_on_round_trip(self, peers: Sequence[Peer]) -> float:
        host = peers[self.rank].host
        trips = [link.round_trip_s() for link in self._links.values() if peers[link.peer].host != host]
        total_s, count = self.all_reduce([sum(trips), float(len(trips))])
        self.calls, self.waited_s = 0, 0.0
        return float(total_s / count)

    def _begin(self, call: bytes, check: bool = True) -> bytes:
        """With hubs, every call goes to them first. Ranks that took different ways would never meet."""
        self.calls += 1
        self.agreed_flags = self.flags
        stamp = POSITION.pack(self.generation, self.epoch, self.batch, self.calls) + call
        if self._hubs and check:
            self._reduce_at_hubs(self._hubs, stamp, (0, 0), np.empty(0), np.empty(0))
        return stamp

    def _describe_reduction(
        self, op: str, dtype: np.dtype[Any], shape: tuple[int, ...]
    ) -> tuple[bytes, Combiner]:
        if op not in COMBINERS:
            raise ValueError(f"op must be one of {', '.join(map(repr, COMBINERS))}, not {op!r}")
        if dtype.name not in DTYPES or not dtype.isnative:
            raise TypeError(f"all_reduce takes float32, float64 or int64, not {dtype}")
        if op == "mean" and dtype.kind != "f":
            raise TypeError(f"all_reduce(op='mean') needs floats, not {dtype}")
        call = Call(f"all_reduce(op={op!r})", dtype.name, shape).pack(int(np.prod(shape)))
        return call, (COMBINERS[op], DTYPES.index(dtype.name) - 1)

    def _plan_steps(self, width: int, count: int) -> tuple[_Step, ...]:
        size = max(count * width - 1, 0)
        halvings = max(
            (size // HALVE_ABOVE_BYTES).bit_length(),
            min((size // HALVE_INSIDE_NODES_ABOVE_BYTES).bit_length(), self._levels_inside_nodes),
        )

        def in_bytes(part: slice | None) -> tuple[int, int]:
            return (part.start * width, (part.stop - part.start) * width) if part else (-1, 0)

        # The lower rank's value goes first on both sides, which settles NaN payloads and signed zeros.
        return tuple(
            _Step(
                self._links[peer],
                *in_bytes(send),
                *in_bytes(receive),
                combine * (1 if peer > self.rank else -1),
            )
            for peer, send, receive, combine in schedule(self.rank, self.size, count, halvings)
        )

    def _reduce(self, stamp: bytes, combiner: Combiner, source: NDArray[Any], target: NDArray[Any]) -> None:
        steps = self._steps(source.itemsize, len(source))
        self.agreed_flags = _loop.reduce(
            steps, stamp, self.agreed_flags, combiner, source, target, self._scratch
        )

    def _exchange(self, stamp: bytes, peer: int, outgoing: Any, incoming: Any) -> None:
        if peer != self.rank:
            self.agreed_flags = _loop.exchange(
                self._links[peer], stamp, self.agreed_flags, outgoing, incoming
            )

    def _reduce_at_hubs(
        self, hubs: Hubs, stamp: bytes, combiner: Combiner, source: NDArray[Any], target: NDArray[Any]
    ) -> None:
        exchange = partial(self._exchange, stamp)
        reduce_at_hubs(hubs, self.rank, exchange, self.meanwhile, combiner, source, target)

    def _meet(self, call: Call) -> None:
        started, stamp = perf_counter(), self._begin(call.pack())
        for peer, send, receive, _ in () if self._hubs else self._meeting:
            self._exchange(stamp, peer, NOTHING if send else None, NOTHING if receive else None)
        self.waited_s += perf_counter() - started

    def _share(self, call: Call, known: Offers, offerers: int) -> Offers:
        """Give every rank what any rank offers."""
        started = perf_counter()
        swap = partial(self._swap_offers, self._begin(call.pack(), check=False))
        small = share_at_hub(self._hubs, self.rank, swap, known, offerers) if self._hubs else None
        for peer, send, receive, _ in () if small else self._meeting:
            known |= swap(peer, known if send else None, receive is not None)
        self.waited_s += perf_counter() - started
        return small or known

    def _swap_offers(self, stamp: bytes, peer: int, ours: Offers | None, receive: bool) -> Offers:
        """Each way, a length and then that many bytes."""
        outgoing = None if ours is None else pickle.dumps(ours)
        lengths = np.array([[len(outgoing or b"")], [0]], np.int64)
        self._exchange(stamp, peer, outgoing and lengths[0], lengths[1] if receive else None)
        incoming = memoryview(bytearray(lengths[1, 0])) if receive else None
        self._exchange(stamp, peer, outgoing, incoming)
        return pickle.loads(incoming) if incoming else {}


def _usable_output(given: NDArray[Any], out: NDArray[Any]) -> NDArray[Any]:
    if out.shape != given.shape or out.dtype != given.dtype or not out.flags.writeable:
        raise ValueError(f"out must be a writable {given.dtype} array of shape {given.shape}")
    if out.flags.c_contiguous and (out is given or not np.may_share_memory(out, given)):
        return out
    return np.empty_like(given)
