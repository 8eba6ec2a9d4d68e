"""A backend for `torch.distributed` that makes its calls through a gang."""

from collections.abc import Callable
from functools import partial, reduce
from typing import Any, NoReturn, cast

import numpy as np
import torch
import torch.distributed as dist
from torch import Tensor

from drumline.errors import ResumeError
from drumline.runtime.libraries.on_import import on_import
from drumline.torch.losses import NO_BITS, bits_for_sum, note_sum
from drumline.torch.means import OVERLAP_FROM_BYTES, Term, weighted_means
from drumline.torch.reducers import known_broadcasts, watch_new_wrappers
from drumline.training.member.handle import Gang, Op, Pending

BACKEND = "drumline"

_Kind = dist.ReduceOp.RedOpType
_GANG_OPS: dict[_Kind, Op] = {_Kind.SUM: "sum", _Kind.AVG: "mean", _Kind.MIN: "min", _Kind.MAX: "max"}
_GATHERED_OPS: dict[_Kind, Callable[[Tensor, Tensor], Tensor]] = {
    _Kind.SUM: torch.add,
    _Kind.PRODUCT: torch.mul,
    _Kind.BAND: torch.bitwise_and,
    _Kind.BOR: torch.bitwise_or,
    _Kind.BXOR: torch.bitwise_xor,
}


def init_process_group(gang: Gang) -> None:
    """Make the gang the default group of `torch.distributed`, in place of `dist.init_process_group`.

    Call it above the epoch loop, on every rank. A second call does nothing.
    """
    if dist.is_initialized() and dist.get_backend() == BACKEND:
        return

    def create(store: dist.Store, rank: int, size: int, timeout: object) -> GangProcessGroup:
        if (rank, size) != (gang.rank, gang.size):
            raise NotImplementedError("a gang has no subgroups: every collective call involves all ranks")
        return GangProcessGroup(gang)

    gang.adapter.expect_buckets()
    watch_new_wrappers(gang)
    if gang.adapter.is_resized:
        on_import("torch.distributed.optim.zero_redundancy_optimizer", partial(_refuse_shards, gang))
    dist.Backend.register_backend(BACKEND, create, devices=["cpu"])
    dist.init_process_group(BACKEND, rank=gang.rank, world_size=gang.size, store=dist.HashStore())


def _refuse_shards(gang: Gang, module: Any) -> None:
    refusal = ResumeError(
        "each rank has its own part of a ZeroRedundancyOptimizer, so the run cannot go on with another "
        "number of workers. Resume with the number that it had, or use init_from. The checkpoint is kept"
    )
    module.ZeroRedundancyOptimizer.__init__ = lambda *_, **__: gang.adapter.halt_for(refusal)


class _Work(dist.Work):
    """A call's handle. Its future gives the call's output tensors."""

    def __init__(self, outputs: list[Tensor]) -> None:
        super().__init__()
        self.pending: Pending | None = None
        self._outputs = outputs
        self._future: torch.futures.Future[list[Tensor]] = torch.futures.Future()

    def complete(self) -> "_Work":
        self._future.set_result(self._outputs)
        return self

    def wait(self, timeout: object = None) -> bool:
        if self.pending and not self._future.done():
            self.pending.wait()
        return True

    def is_completed(self) -> bool:
        return self._future.done()

    def get_future(self) -> torch.futures.Future[list[Tensor]]:
        return self._future

    def result(self) -> list[Tensor]:
        return self._outputs


class GangProcessGroup(dist.ProcessGroup):
    """Turns PyTorch's collective calls into the gang's, so they are fenced and ordered with its others.

    Each element of a sum is added in an order that depends only on the number of ranks. So the bits do not
    depend on the buckets of a `DistributedDataParallel`, which may differ after a restart.
    """

    def __init__(self, gang: Gang) -> None:
        super().__init__(gang.rank, gang.size)  # type: ignore[call-arg]
        self._gang = gang
        self._name = self._description = ""

    def allreduce(self, tensors: list[Tensor], opts: Any = None) -> _Work:
        [tensor], work = tensors, _Work(tensors)
        note_sum()
        kind, values = opts.reduceOp.op if opts else _Kind.SUM, tensor.detach()
        if tensor.is_sparse and kind == _Kind.SUM and tensor.is_floating_point():
            [total] = weighted_means(self._gang, [Term(values, values, is_table=True)], None)
            values.copy_(cast(Tensor, total))
            return work.complete()
        if values.is_complex() and not values.is_sparse and kind in (_Kind.SUM, _Kind.AVG):
            values = torch.view_as_real(values)
        if tensor.is_sparse or values.is_complex() or kind not in _GANG_OPS:
            self._reduce_gathered(tensor, kind)
            return work.complete()
        is_whole_mean = kind == _Kind.AVG and not values.is_floating_point()
        wide = values.to(torch.float64 if is_whole_mean else _exchanged_type(values.dtype))
        array = wide.numpy()

        def deliver(_: object = None) -> _Work:
            if wide is not values:
                values.copy_(wide)
            return work.complete()

        if array.nbytes < OVERLAP_FROM_BYTES or (opts and not opts.asyncOp):
            has_room = kind == _Kind.SUM and array.dtype.kind == "f" and array.nbytes < OVERLAP_FROM_BYTES
            if len(bits := bits_for_sum(self._gang) if has_room else NO_BITS):
                sums = np.concatenate([array.reshape(-1), bits])
                self._gang.all_reduce(sums, out=sums)
                array[...], bits[:] = sums[: array.size].reshape(array.shape), sums[array.size :]
            else:
                self._gang.all_reduce(array, _GANG_OPS[kind], array)
            return deliver()
        work.pending = self._gang.all_reduce_async(array, _GANG_OPS[kind], array, deliver)
        if torch._C._current_graph_task_id() != -1:
            # The reducer waits for the future in C++, where the time would count as this rank's arithmetic.
            torch.autograd.Variable._execution_engine.queue_callback(work.wait)  # type: ignore[arg-type]
        return work

    def allreduce_coalesced(self, tensors: list[Tensor], opts: Any = None) -> _Work:
        for tensor in tensors:
            self.allreduce([tensor], opts).wait()
        return _Work(tensors).complete()

    def reduce(self, tensors: list[Tensor], opts: Any) -> _Work:
        is_root = opts.rootRank == self._gang.rank
        return self.allreduce(tensors if is_root else [each.clone() for each in tensors], opts)

    def broadcast(self, tensors: list[Tensor], opts: Any) -> _Work:
        [tensor], is_root = tensors, opts.rootRank == self._gang.rank
        if known_broadcasts:
            tensor.copy_(torch.tensor(known_broadcasts.pop(0)))
            return _Work(tensors).complete()
        data = self._gang.broadcast(_bytes_of(tensor) if is_root else b"", opts.rootRank)
        if not is_root:
            _fill(tensor, data)
        return _Work(tensors).complete()

    def allgather(self, outputs: list[list[Tensor]], inputs: list[Tensor], opts: Any = None) -> _Work:
        """`gather` is the same call, with no outputs on the other ranks."""
        gathered = self._gang.all_gather(_bytes_of(inputs[0]))
        for by_rank in outputs:
            for output, data in zip(by_rank, gathered, strict=True):
                _fill(output, data)
        return _Work(outputs[0] if outputs else []).complete()

    gather = allgather

    def allgather_coalesced(
        self, outputs: list[list[Tensor]], inputs: list[Tensor], opts: Any = None
    ) -> _Work:
        for by_rank, input in zip(zip(*outputs, strict=True), inputs, strict=True):
            self.allgather([list(by_rank)], [input])
        return _Work([each for part in outputs for each in part]).complete()

    def all_gather_single(self, output: Tensor, input: Tensor, opts: Any = None) -> _Work:
        _fill(output, b"".join(self._gang.all_gather(_bytes_of(input))))
        return _Work([output]).complete()

    def scatter(self, outputs: list[Tensor], inputs: list[list[Tensor]], opts: Any) -> _Work:
        by_rank = self._gang.broadcast([_bytes_of(each) for part in inputs for each in part], opts.rootRank)
        _fill(outputs[0], by_rank[self._gang.rank])
        return _Work(outputs).complete()

    def reduce_scatter(self, outputs: list[Tensor], inputs: list[list[Tensor]], opts: Any) -> _Work:
        whole = torch.cat([each.detach().reshape(-1) for each in inputs[0]])
        self.allreduce([whole], opts).wait()
        own = whole.split([each.numel() for each in inputs[0]])[self._gang.rank]
        outputs[0].detach().copy_(own.view(outputs[0].shape))
        return _Work(outputs).complete()

    def reduce_scatter_single(self, output: Tensor, input: Tensor, opts: Any) -> _Work:
        return self.reduce_scatter([output], [list(input.reshape(self._gang.size, -1))], opts)

    def barrier(self, opts: Any = None) -> _Work:
        self._gang.barrier()
        return _Work([]).complete()

    def alltoall(self, outputs: list[Tensor], inputs: list[Tensor], opts: Any = None) -> _Work:
        for output, data in zip(outputs, self._gang.all_to_all(list(map(_bytes_of, inputs))), strict=True):
            _fill(output, data)
        return _Work(outputs).complete()

    def all_to_all_single(
        self, output: Tensor, input: Tensor, output_sizes: list[int], input_sizes: list[int], opts: Any = None
    ) -> _Work:
        def parts(tensor: Tensor, sizes: list[int]) -> list[Tensor]:
            return list(torch.split(tensor, sizes or [len(tensor) // self._gang.size] * self._gang.size))

        self.alltoall(parts(output, output_sizes), parts(input, input_sizes))
        return _Work([output]).complete()

    def _refuse(self, *_: object) -> NoReturn:
        raise NotImplementedError("a gang has no send or recv: use all_to_all, all_gather or broadcast")

    send = recv = recv_anysource = _refuse

    def getBackendName(self) -> str:
        return BACKEND

    # PyTorch keeps these two in a native backend, which this group does not have.
    def setGroupName(self, name: str) -> None:
        self._name = name

    def getGroupName(self) -> str:
        return self._name

    def setGroupDesc(self, description: str) -> None:
        self._description = description

    def getGroupDesc(self) -> str:
        return self._description

    @torch.no_grad()
    def _reduce_gathered(self, tensor: Tensor, kind: _Kind) -> None:
        """For what the gang cannot combine itself. Rank order gives every rank the same bits."""
        if kind not in _GATHERED_OPS:
            raise NotImplementedError(f"a gang cannot reduce a {tensor.layout} tensor with {kind.name}")
        own = tensor.detach().coalesce() if tensor.is_sparse else tensor.detach().clone()
        total = reduce(_GATHERED_OPS[kind], self._gang.all_gather(own))
        tensor.copy_(total.coalesce() if total.is_sparse else total)


def _exchanged_type(dtype: torch.dtype) -> torch.dtype:
    """The narrowest of the gang's types that holds every value."""
    return torch.promote_types(dtype, torch.float32) if dtype.is_floating_point else torch.int64


def _bytes_of(tensor: Tensor) -> bytes:
    flat = tensor.detach().contiguous().view(-1)
    return flat.as_strided(flat.shape, [1]).view(torch.uint8).numpy().tobytes()


def _fill(tensor: Tensor, data: bytes) -> None:
    if len(data) != tensor.nbytes:
        raise ValueError(
            f"received {len(data)} bytes for a {tensor.dtype} tensor of {list(tensor.shape)}. This call "
            "needs equal shapes, and the ranks' shares of the rows may differ. To gather a value for each "
            "row, write torch.cat(gang.all_gather(tensor)), with self.trainer.gang under Lightning"
        )
    received = torch.empty(tensor.numel(), dtype=tensor.dtype)
    received.view(torch.uint8).numpy()[:] = np.frombuffer(data, np.uint8)
    tensor.detach().copy_(received.view(tensor.shape))
