"""The collective operations of one generation, as one member sees them."""

import pickle
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from functools import lru_cache
from itertools import accumulate, pairwise
from time import perf_counter
from typing import Any, Literal, TypeVar

import numpy as np
from numpy.typing import ArrayLike

from drumline.training.collectives.background import Background
from drumline.training.collectives.call_log import CallLog, Replay
from drumline.training.collectives.connect import Listener, Peer, team_of
from drumline.training.collectives.direct import DirectExchange
from drumline.training.collectives.exchange import ADD_WORDS, COMBINERS, Array, Combiner, Exchange
from drumline.training.collectives.link import PeerLostError
from drumline.training.collectives.pickling import dumps
from drumline.training.collectives.relay.exchange import RelayExchange
from drumline.training.collectives.stamp import DTYPES, POSITION, Call
from drumline.training.collectives.waiting import Waiting

__all__ = ["CollectiveGroup", "Listener", "Peer", "PeerLostError"]

# The first round of `all_gather` and `broadcast` has this much room, shared by all that offer an object.
FIRST_ROUND_BYTES = 4 * 2**10
T = TypeVar("T")
_WORD = np.dtype(np.int64)
_NOTHING = np.empty(0, _WORD)


class CollectiveGroup:
    """The calls that all members make in the same order.

    Every frame carries the generation, the position and the call, and is refused unless all three are the
    receiver's own. A result's bits depend only on the inputs and the number of ranks. `flags` is a byte that
    goes with each call until all ranks have seen it. All then get it from `take_flag`, after the same call.

    It is for one thread. An abort needs no way in, since it ends the process.
    """

    def __init__(
        self, listener: Listener, rank: int, peers: Sequence[Peer], generation: int, relay: str | None = None
    ) -> None:
        """`relay` is the address of this node's relay, if the gang has them."""
        self.rank, self.size, self.generation = rank, len(peers), generation
        self.epoch = self.batch = self.calls = 0
        self.flags = self.agreed_flags = 0
        self.mesh_call: int | None = None  # The number of the last call on the mesh, once that is open.
        # Runs while a round trip between nodes is under way. It must neither wait nor raise.
        self.meanwhile: Callable[[], object] = lambda: None
        self.background = Background()
        self.library_waited_s = 0.0  # On the connections that a library has of its own.
        self._blocked_s = 0.0
        self.waiting = Waiting(rank, peers)
        self._describe = lru_cache(256)(self._describe_reduction)
        self.team = team_of(rank, peers)
        self.log = CallLog()
        self._listener = listener
        self._direct: DirectExchange | None = (
            None  # It stays open after a switch: a peer may still be reading.
        )
        self.exchange: Exchange
        if relay:
            listener.gate.close()
            self.use_relay(relay)
        else:
            self.exchange = self._direct = DirectExchange(listener, rank, peers, generation)
        self.expect_batches(0)

    @property
    def waited_s(self) -> float:
        return self._blocked_s + self.background.waited_s + self.library_waited_s

    @property
    def spin_s(self) -> float:
        return self.waiting.spin_s

    @property
    def is_replaying(self) -> bool:
        return isinstance(self.exchange, Replay)

    def use_relay(self, address: str) -> None:
        self.exchange = RelayExchange(self._listener, address, self.rank, self.team, self.generation)

    def expect_batches(self, size: int) -> None:
        """About this many bytes of rows will arrive for each step."""
        if isinstance(self.exchange, RelayExchange):
            self.waiting.expect_slow_network(size)

    def close(self) -> None:
        self.background.close()
        self.exchange.close()

    def take_flag(self, flag: int) -> bool:
        """Whether the ranks have agreed on this flag since it was last taken."""
        if is_agreed := bool(self.agreed_flags & flag):
            self.agreed_flags &= ~flag
        return is_agreed

    def all_reduce(self, array: ArrayLike, op: str = "sum", out: Array | None = None) -> Array:
        given = np.asarray(array, order="C")
        call, combiner = self._describe(op, given.dtype, given.shape)
        result = np.empty(given.shape, given.dtype) if out is None else _usable_output(given, out)
        vectors = (given, result) if given.ndim == 1 else (given.ravel(), result.ravel())
        self._call_now(self.exchange.reduce, call, combiner, *vectors)
        return result if out is None and op != "mean" else self._deliver(result, op, out)

    def all_reduce_async(
        self, array: ArrayLike, op: str, out: Array | None, then: Callable[[Array], object]
    ) -> Future[Array]:
        """Start an all-reduce behind any that are under way. `then` gets its result, on their thread."""
        given = np.asarray(array, order="C")
        call, combiner = self._describe(op, given.dtype, given.shape)
        result = np.empty_like(given) if out is None else _usable_output(given, out)
        if result is not given:
            result[...] = given
        stamp, vector = self._stamp(call), result.ravel()

        def carry_out() -> Array:
            # Polling would take the core from the arithmetic that this call is meant to overlap.
            self._agree(self.exchange.reduce(stamp, self.flags, combiner, vector, vector, 0, None))
            if self.log.begun:
                self._log(vector)
            then(delivered := self._deliver(result, op, out))
            return delivered

        return self.background.start(carry_out)

    def broadcast(self, obj: Any, root: int = 0) -> Any:
        if not 0 <= root < self.size:
            raise ValueError(f"root must be a rank from 0 to {self.size - 1}, not {root}")
        offer = dumps(obj, keeps_order=True) if self.rank == root else None  # The root keeps its object.
        [pickled] = self._gather(Call("broadcast", root=root), offer, 0, 1)
        # A new replica of the root must go on with what the other ranks were given.
        return obj if offer and not (self.is_replaying and pickled != offer) else pickle.loads(pickled)

    def all_gather(
        self, obj: Any, what: Literal["all_gather", "snapshot", "epochs", "mesh"] = "all_gather"
    ) -> list[Any]:
        return list(map(pickle.loads, self._gather(Call(what), dumps(obj), self.rank, self.size)))

    def barrier(self) -> None:
        self.reduce(Call("barrier").pack(), ADD_WORDS, _NOTHING, _NOTHING)

    def mark(self, what: Literal["step", "epoch end", "return"]) -> None:
        """A barrier with a name of its own, so that the error can say where each rank was."""
        self.reduce(Call(what).pack(), ADD_WORDS, _NOTHING, _NOTHING)

    def reduce(self, call: bytes, combiner: Combiner, source: Array, target: Array) -> None:
        self._call_now(self.exchange.reduce, call, combiner, source, target)

    def call_on_mesh(
        self, call: bytes, carry_out: Callable[[bytes, int, float, Callable[[], None]], int]
    ) -> None:
        """`carry_out` takes the stamp and the flags, and then waits as an `Exchange` does."""
        self.mesh_call = self.calls + 1
        self._agree(self._wait_in(carry_out, self.begin_call() + call, self.flags))

    def begin_call(self) -> bytes:
        """Returns the first part of its stamp."""
        if self.background.is_busy:
            self.background.finish()
        return self._stamp(b"")

    def collect(self, relay: RelayExchange) -> tuple[bytes, Array]:
        """End a call whose offers were made to the relay itself. Returns the stamp and the result's bytes."""
        note, result = self._wait_in(relay.collect)
        self._agree(note.flags)
        if self.log.is_open:
            self.log.begin(note.stamp[POSITION.size :])
            self._log(result)
        return note.stamp, result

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

    def _stamp(self, call: bytes) -> bytes:
        self.calls += 1
        if self.log.is_open and call:
            self.log.begin(call)
        return POSITION.pack(self.generation, self.epoch, self.batch, self.calls) + call

    def _call_now(self, method: Callable[..., int], call: bytes, *arguments: Any) -> None:
        if self.background.is_busy:
            self.background.finish()
        if flags := self._wait_in(method, self._stamp(call), self.flags, *arguments):
            self._agree(flags)
        if self.log.begun:
            self._log(arguments[-1])

    def _log(self, result: Array) -> None:
        if not self.is_replaying:
            self.log.add(result)

    def _wait_in(self, method: Callable[..., T], *arguments: Any) -> T:
        started, waiting = perf_counter(), self.waiting
        try:
            return method(*arguments, waiting.spin_s, self._on_long_wait)
        finally:
            if waiting.allowed_cores:
                waiting.unbind()
            self._blocked_s += perf_counter() - started

    def _agree(self, flags: int) -> None:
        self.agreed_flags |= flags
        self.flags &= ~flags

    def _on_long_wait(self) -> None:
        self.meanwhile()
        self.waiting.bind_to_own_core()

    def _deliver(self, result: Array, op: str, out: Array | None) -> Array:
        if op == "mean":
            result /= self.size
        if out is not None and result is not out:
            out[...] = result
        return result if out is None else out

    def _gather(self, call: Call, offer: bytes | None, index: int, offerers: int) -> list[memoryview]:
        """Every offer, by index. Each is added to the other ranks' zeros, so it can take any route.

        The first round has each offer's length, and the offer itself if there is room.
        """
        cells = np.zeros((offerers, 1 + FIRST_ROUND_BYTES // offerers // _WORD.itemsize), _WORD)
        rooms, room = cells[:, 1:].view(np.uint8), cells[0, 1:].nbytes
        if offer:
            cells[index, 0] = len(offer)
            if len(offer) <= room:
                rooms[index].data[: len(offer)] = offer
        self.reduce(call.pack(), ADD_WORDS, vector := cells.ravel(), vector)
        lengths = cells[:, 0].tolist()
        if max(lengths) <= room:
            return [each.data[:length] for each, length in zip(rooms, lengths, strict=True)]
        self.calls -= 1  # Both rounds are one call.
        if offerers == 1:
            by_rank = [lengths[0] if rank == call.root else 0 for rank in range(self.size)]
            return [self._gather_large(call, offer, by_rank)[call.root]]
        return self._gather_large(call, offer, lengths)

    def _gather_large(self, call: Call, offer: bytes | None, lengths: list[int]) -> list[memoryview]:
        starts = list(accumulate(lengths, initial=0))
        words = np.zeros(-(-starts[-1] // _WORD.itemsize), _WORD)
        offers = [words.view(np.uint8).data[start:end] for start, end in pairwise(starts)]
        if offer:
            offers[self.rank][:] = offer
        self._call_now(self.exchange.gather, call.pack(starts[-1]), starts, words)
        return offers


def _usable_output(given: Array, out: Array) -> Array:
    if out.shape != given.shape or out.dtype != given.dtype or not out.flags.writeable:
        raise ValueError(f"out must be a writable {given.dtype} array of shape {given.shape}")
    if out.flags.c_contiguous and (out is given or not np.may_share_memory(out, given)):
        return out
    return np.empty_like(given)
