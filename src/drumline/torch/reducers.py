"""Makes the new reducer of a restarted `DistributedDataParallel` give the bits that the old one would have.

A reducer is native, and cannot be saved. Two things in it reach the gradients, and a third its collective
calls. All are dealt with here.
"""

import contextlib
from collections.abc import Iterator
from functools import cache, partial
from weakref import WeakKeyDictionary, WeakSet, ref

import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel

from drumline.torch.gradients import never_held, weigh_by_rows, weigh_equally, wrappers
from drumline.torch.losses import note_wrapper
from drumline.torch.weights import refuse_nan
from drumline.training.member.handle import Gang

_prepared: WeakSet[DistributedDataParallel] = WeakSet()
_put_off: WeakSet[DistributedDataParallel] = WeakSet()
_first_flags: WeakKeyDictionary[DistributedDataParallel, list[tuple[torch.Tensor, bool]]] = (
    WeakKeyDictionary()
)
known_broadcasts: list[list[int]] = []  # The next ones' results, which need no other rank.


@cache
def watch_new_wrappers(gang: Gang) -> None:
    torch.nn.modules.module.register_module_module_registration_hook(partial(_on_submodule, gang))


def _on_submodule(gang: Gang, parent: torch.nn.Module, name: str, module: torch.nn.Module) -> None:
    if type(parent).__name__ == "FullyShardedDataParallel":
        raise NotImplementedError(
            "FSDP does not work on a gang. Use DistributedDataParallel, and gang.table for large embeddings"
        )
    if isinstance(parent, DistributedDataParallel) and name == "module":
        # As an attribute, it is carried across a restart.
        vars(parent)["_used_unsynced"] = set()
        _first_flags[parent] = [(each, each.requires_grad) for each in module.parameters()]
        parent.register_forward_pre_hook(_before_forward)
        gang.adapter.share_parameters(parent, _replicated)


def _replicated(ddp: DistributedDataParallel) -> Iterator[tuple[str, torch.Tensor]]:
    """The frozen ones too, since the reducer passes over one that is trained later."""
    return (each for each in ddp.module.named_parameters() if each[0] not in ddp.parameters_to_ignore)


def _check_next_gradient(gang: Gang, parameter: torch.Tensor) -> None:
    """For a batch without rows, whose loss the loop may weigh by zero."""

    def check(_: object) -> None:
        hook.remove()
        if gang.adapter.tracker.gradient_weights.empty_in >= 0:
            refuse_nan([parameter])

    hook = parameter.register_post_accumulate_grad_hook(check)


def _is_weighed_by_rows(ddp: DistributedDataParallel) -> bool:
    """That hook leaves out a rank without rows, and where Lightning accumulates, its gradients are zeroed."""
    return any(hook is weigh_by_rows for hook, _ in ddp._comm_hooks)


def _before_forward(ddp: DistributedDataParallel, _: object) -> None:
    note_wrapper(is_plain=not ddp._comm_hooks)
    gang = getattr(ddp.process_group, "_gang", None)
    if gang and gang.adapter.batch_rows == 0 and torch.is_grad_enabled() and not _is_weighed_by_rows(ddp):
        for parameter in (each for each in ddp.parameters() if each.requires_grad):
            _check_next_gradient(gang, parameter)
    if ddp in _put_off and ddp.require_backward_grad_sync and torch.is_grad_enabled():
        with _as_wrapped(ddp):
            _renew_reducer(ddp)
    elif ddp.static_graph and not (
        ddp._static_graph_delay_allreduce_enqueued or ddp.require_backward_grad_sync
    ):
        # A new reducer learns the graph in its first step, which must be a synchronised one.
        ddp._static_graph_delay_allreduce_enqueued = True
        _put_off.add(ddp)
    if ddp not in _prepared:
        _prepared.add(ddp)
        with _as_wrapped(ddp):
            _prepare(ddp)
    if (used := vars(ddp)["_used_unsynced"]) and ddp.require_backward_grad_sync and torch.is_grad_enabled():
        # Tell the reducer which parameters were used under `no_sync`, in case that was before a restart.
        with _as_wrapped(ddp):
            parameters = _parameters_of(ddp)
        for index in used:
            gradient = parameters[index].grad
            if gradient is None:  # It was dropped since, and the reducer would pass over the parameter.
                parameters[index].grad = torch.zeros_like(parameters[index])
            ddp.reducer._autograd_hook(index)
            parameters[index].grad = gradient
        used.clear()


@contextlib.contextmanager
def _as_wrapped(ddp: DistributedDataParallel) -> Iterator[None]:
    """The reducer has the parameters that were trainable then, while PyTorch lists those that are now."""
    switched = [each for each, was_trained in _first_flags.get(ddp, ()) if each.requires_grad != was_trained]
    for each in switched:
        each.requires_grad_(not each.requires_grad)
    try:
        yield
    finally:
        for each in switched:
            each.requires_grad_(not each.requires_grad)


def _renew_reducer(ddp: DistributedDataParallel) -> None:
    """The old one has counted the passes under `no_sync` as part of its graph, and would stop reducing."""
    _put_off.discard(ddp)
    _prepared.discard(ddp)
    ddp.reducer._remove_autograd_hooks()
    parameters, is_sparse = ddp._build_params_for_reducer()
    ddp._ddp_init_helper(parameters, is_sparse, ddp._build_debug_param_to_name_mapping(parameters), True)
    ddp.reducer._set_static_graph()
    ddp._static_graph_delay_allreduce_enqueued = False


def _prepare(ddp: DistributedDataParallel) -> None:
    if ddp.static_graph:
        never_held.update(map(id, _parameters_of(ddp)))
    if hasattr(ddp, "reducer") and not (ddp.find_unused_parameters or ddp.static_graph):
        _fix_buckets(ddp)
    if ddp.find_unused_parameters and not ddp.static_graph:
        for index, parameter in enumerate(_parameters_of(ddp)):
            parameter.register_post_accumulate_grad_hook(partial(_on_gradient, ref(ddp), index))
    wrappers.update((id(each), ddp) for each in ddp.module.parameters())
    if ddp._get_ddp_logging_data().get("comm_hook"):
        return
    for hook, state in ddp._comm_hooks:  # A new reducer, as in a wrapper from a checkpoint, lacks it.
        assert ddp.logger
        ddp.logger._set_comm_hook_name(hook.__qualname__)
        dist._register_comm_hook(ddp.reducer, state, hook)
        return
    gang = getattr(ddp.process_group, "_gang", None)
    if gang and any(ddp._build_params_for_reducer()[1]):
        dist._register_comm_hook(ddp.reducer, gang, weigh_equally)
    # With no hook, a view of a bucket is divided by N, but a restored gradient is multiplied by 1/N.
    elif ddp.gradient_as_bucket_view:
        ddp._register_builtin_comm_hook(dist.BuiltinCommHookType.ALLREDUCE)


def _fix_buckets(ddp: DistributedDataParallel) -> None:
    """Left alone, a reducer lays out its buckets anew in its second step, which a new replica of a rank would
    reach alone. So it does that at once. It takes the layout from two broadcasts, which are answered here."""
    parameters, is_sparse = (each[::-1] for each in ddp._build_params_for_reducer())
    limits = [min(dist._DEFAULT_FIRST_BUCKET_BYTES, ddp.bucket_bytes_cap), ddp.bucket_bytes_cap]
    buckets, _ = dist._compute_bucket_assignment_by_size(parameters, limits, is_sparse)
    indices = [len(parameters) - 1 - index for bucket in buckets for index in bucket]
    known_broadcasts[:] = [*indices, len(buckets)], [len(bucket) for bucket in buckets]
    try:
        ddp.reducer._push_all_rebuilt_params()
        ddp._has_rebuilt_buckets = ddp.reducer._rebuild_buckets()
    finally:
        known_broadcasts.clear()


def _on_gradient(wrapper: ref[DistributedDataParallel], index: int, _: object) -> None:
    # That flag is down if the last forward pass was under `no_sync`.
    if (ddp := wrapper()) is not None and not ddp.require_forward_param_sync:
        vars(ddp)["_used_unsynced"].add(index)


def _parameters_of(ddp: DistributedDataParallel) -> list[torch.Tensor]:
    """In the reducer's order."""
    return list(ddp._build_params_for_reducer()[0])
