"""Averaging gradients over a gang, weighted by each rank's rows."""

from collections.abc import Sequence
from functools import partial
from typing import cast
from weakref import WeakSet, WeakValueDictionary

import torch
import torch.distributed as dist
from torch._C._distributed_c10d import GradBucket
from torch._compile import _disable_dynamo
from torch._prims_common import is_non_overlapping_and_dense_or_false

from drumline.torch.accumulation import has_debts, scales_of, settle
from drumline.torch.flat import flat_size, is_wide
from drumline.torch.means import OVERLAP_FROM_BYTES, Term, weighted_means
from drumline.torch.table_gradients import tables_among
from drumline.training.checkpoints.packing import pack
from drumline.training.member.determinism.torch_seeds import end_set_up
from drumline.training.member.handle import Gang
from drumline.training.member.loop.gradient_weights import EQUAL, Scales, Weight, weigh_slower

_compared: WeakSet[torch.nn.Module] = WeakSet()
_held: list[tuple[torch.Tensor, torch.futures.Future[torch.Tensor]]] = []  # Buckets of this backward pass.
# The ids of static graphs' parameters. In the first step, such a reducer waits before any last bucket comes.
never_held: set[int] = set()
wrappers: WeakValueDictionary[int, torch.nn.Module] = WeakValueDictionary()  # By their parameters' ids.
_WINDOW = "_averaged_in"  # As a module's attribute, it is carried across a restart.
_slower: dict[int, Weight] = {}  # By wrappers' ids: a weight of their own, for their later buckets.


def average_gradients(gang: Gang, module: torch.nn.Module) -> None:
    """Replace each gradient by its mean over the gang, weighted by each rank's rows since the last call.

    With a loss that is a mean over the batch, that is the gradient of the mean over all ranks' rows. Calls
    in one step have the same weights. A rank without rows counts for nothing, even if its gradients are NaN
    or `None`, and outside a batch, ranks count equally if no batch has passed. A parameter that no counted
    rank has a gradient for gets `None`, so that optimisers skip it. Sparse gradients stay sparse.

    If the gradients come from several batches' losses, each batch is weighted by its own rows, unless the
    loop has divided by the rank's rows.

    If the ranks' parameters differ in the first step that calls this, all take those of rank 0. If they
    drift apart later, the run stops.
    """
    _average(gang, module)  # A decorator here would change the digests of stored calls that name it.


@_disable_dynamo
def _average(gang: Gang, module: torch.nn.Module) -> None:
    parameters = [parameter for parameter in module.parameters() if parameter.requires_grad]
    weight, is_first = _weight_of(gang, module, module, scales_of(parameters))
    for parameter in parameters:
        settle(parameter, parameter.grad, weight)
    if is_first and module not in _compared:
        end_set_up()
        _make_equal(gang, list(module.parameters()))
        _compared.add(module)
    gang._one_model.share(module, torch.nn.Module.named_parameters)

    for table in (sharded := tables_among(parameters) if gang._steps.tables.all else []):
        table.before_average(weight.rows if gang.batch_rows is None else gang.batch_rows)
    tables = _sparse_tables(module)
    terms = [Term(each, each.grad if weight.factor else None, id(each) in tables) for each in parameters]
    for parameter, mean in zip(parameters, weighted_means(gang, terms, weight), strict=True):
        parameter.grad = mean
    for table in sharded:
        table.after_average()


def weigh_by_rows(gang: Gang, bucket: GradBucket) -> torch.futures.Future[torch.Tensor]:
    """A communication hook for `DistributedDataParallel`, with the weights of `average_gradients`.

    Register it with `model.register_comm_hook(gang, weigh_by_rows)`.
    """
    parameters = bucket.parameters()
    wrapper = wrappers.get(id(parameters[0]))
    scales = scales_of(parameters if wrapper is None else wrapper.parameters())
    weight, _ = _weight_of(gang, wrapper, parameters[0], scales)
    if has_debts():
        for parameter, gradient in zip(parameters, _gradients_in(bucket), strict=True):
            settle(parameter, gradient, weight)
    return _average_bucket(gang, bucket, weight)


def _weight_of(
    gang: Gang, module: torch.nn.Module | None, part: object, scales: Scales
) -> tuple[Weight, bool]:
    weights = gang._tracker.gradient_weights
    weight, is_first = gang._gradient_weight(part, scales)
    if module is None or not weights.of_this_member or gang._steps.is_validating:
        return weight, is_first
    if (last := vars(module).get(_WINDOW, 0)) != weights.windows:
        vars(module)[_WINDOW] = weights.windows
        _slower.pop(id(module), None)
        if last != weights.windows - 1:
            weight = weigh_slower(weight, gang.all_gather, scales)
            if part is not module:
                _slower[id(module)] = weight
    return _slower.get(id(module), weight), is_first


def _gradients_in(bucket: GradBucket) -> list[torch.Tensor]:
    """Each lies there in its parameter's layout, unless that has gaps."""
    if (numbers := bucket.buffer()).is_sparse:
        return [numbers]
    likes, found = bucket.parameters(), []
    for like, span in zip(likes, numbers.split(list(map(flat_size, likes))), strict=True):  # type: ignore[no-untyped-call]
        flat = torch.view_as_complex(span.view(-1, 2)) if like.is_complex() else span
        is_dense = is_non_overlapping_and_dense_or_false(like)
        found.append(flat.as_strided(like.shape, like.stride()) if is_dense else flat.view(like.shape))
    return found


def weigh_equally(gang: Gang, bucket: GradBucket) -> torch.futures.Future[torch.Tensor]:
    """What DDP does without a hook, for a model whose sparse buckets should share one exchange."""
    return _average_bucket(gang, bucket, EQUAL)


def _average_bucket(gang: Gang, bucket: GradBucket, weight: Weight) -> torch.futures.Future[torch.Tensor]:
    gradients, use = bucket.buffer(), gang._table_use
    # DDP gives each table a bucket of its own. They wait for the last, as do those too small to overlap.
    if use and (gradients.is_sparse or (use.touched and gradients.nbytes < OVERLAP_FROM_BYTES)):
        _held.append((gradients, future := torch.futures.Future[torch.Tensor]()))
        if bucket.is_last() or id(bucket.parameters()[0]) in never_held:
            _average_held(gang, weight)
        elif len(_held) == 1 and torch._C._current_graph_task_id() != -1:
            # With `skip_all_reduce_unused_params`, the last bucket may never come.
            torch.autograd.Variable._execution_engine.queue_callback(partial(_average_held, gang, weight))
        return future
    if bucket.is_last():
        _average_held(gang, weight)
    if gradients.is_sparse:
        total = max(sum(gang.all_gather(weight.rows)), 1)
        gradients = gradients * (weight.factor / total) if weight.factor else torch.zeros_like(gradients)
        summed = dist.all_reduce(gradients, async_op=True).get_future()
        return cast(torch.futures.Future[torch.Tensor], summed.then(lambda _: gradients))

    # The total weight travels as the last element.
    sums = torch.empty(len(gradients) + 1, dtype=torch.promote_types(gradients.dtype, torch.float32))
    sums[-1] = weight.rows
    if weight.factor:
        torch.mul(gradients.to(sums.dtype), weight.factor, out=sums[:-1])
    else:
        sums.zero_()
    summed = dist.all_reduce(sums, async_op=True).get_future()
    return cast(
        torch.futures.Future[torch.Tensor],
        summed.then(lambda _: torch.div(sums[:-1], max(sums[-1].item().real, 1), out=gradients)),
    )


def _average_held(gang: Gang, weight: Weight) -> None:
    """Each precision has a sum of its own, so that a gradient's bits do not depend on its bucket."""
    held, _held[:] = _held[:], []
    for wide in sorted({is_wide(gradients) for gradients, _ in held}):
        buckets = [each for each in held if is_wide(each[0]) == wide]
        terms = [
            Term(each, each if weight.factor else torch.zeros_like(each), each.is_sparse)
            for each, _ in buckets
        ]
        for (_, future), mean in zip(buckets, weighted_means(gang, terms, weight), strict=True):
            future.set_result(cast(torch.Tensor, mean))


def _make_equal(gang: Gang, parameters: Sequence[torch.Tensor]) -> None:
    """The shared seed misses lazy modules, weights that NumPy drew, and modules built inside the loop."""
    values = [parameter.detach() for parameter in parameters]
    digests = gang.all_gather(pack([value.contiguous() for value in values], "a parameter", {}))
    if any(digest != digests[0] for digest in digests):
        for value, first in zip(values, gang.broadcast(values), strict=True):
            value.data.copy_(first)


def _sparse_tables(module: torch.nn.Module) -> set[int]:
    """The ids of the weights whose gradients should be sparse. Every rank finds the same ones."""
    tables = (
        each for each in module.modules() if isinstance(each, torch.nn.Embedding | torch.nn.EmbeddingBag)
    )
    return {id(table.weight) for table in tables if table.sparse}
