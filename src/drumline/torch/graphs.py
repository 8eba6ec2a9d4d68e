"""Finds the losses of earlier batches in the graph of a backward pass."""

from bisect import bisect_right
from typing import Any

import torch
from torch import Tensor
from torch.autograd import grad
from torch.autograd.graph import GradientEdge

from drumline.training.member.loop.gradient_weights import GradientWeights

_LEAF = "torch::autograd::AccumulateGrad"


class Timeline:
    """PyTorch numbers a graph's nodes as it makes them, which tells the factor of each one's batch."""

    def __init__(self) -> None:
        self._starts, self._factors = [0], [1.0]
        self._is_begun = self._had_pass = False
        self._has_changed = False  # The factor, since the last batch that had a pass.

    @property
    def factor(self) -> float:
        return self._factors[-1]

    def begin_batch(self, weights: GradientWeights) -> None:
        factor = weights.factor()
        self._has_changed &= not self._had_pass
        if factor is not None and factor != self.factor:
            self._starts.append(torch.autograd._get_sequence_nr() if self._is_begun else 0)  # type: ignore[attr-defined]
            self._factors.append(factor)
            self._has_changed = True
        self._is_begun, self._had_pass = True, False

    def begin_backward(self, weights: GradientWeights) -> bool:
        """Say whether an uneven batch may have a part in it."""
        if not self._is_begun:  # This module was imported within the batch.
            self.begin_batch(weights)
        self._had_pass = True
        return self._has_changed or self.factor != 1

    def factor_of(self, node: Any) -> float:
        return self._factors[bisect_right(self._starts, node._sequence_nr()) - 1]


timeline = Timeline()


class Graph:
    """An earlier batch's loss is a single number that was made in that batch, and is used after it."""

    def __init__(self, tensors: Any, gradients: Any) -> None:
        self._roots: list[Any] = [tensors] if isinstance(tensors, Tensor | GradientEdge) else list(tensors)
        self._gradients = gradients
        self._losses: dict[tuple[Any, int], float] = {}  # With how much higher their batches' factors are.
        self.leaves: list[Tensor] = []
        pending: list[Any] = [
            (each.grad_fn if isinstance(each, Tensor) else each.node, each.output_nr, timeline.factor)
            for each in self._roots
        ]
        seen = set()
        while pending:
            node, output, users_factor = pending.pop()
            if node is None:
                continue
            is_leaf, factor = node.name() == _LEAF, timeline.factor_of(node)
            if factor != users_factor and not is_leaf and not node._input_metadata[output].shape:
                self._losses[node, output] = factor - users_factor
            if node not in seen:
                seen.add(node)
                self.leaves += [node.variable] if is_leaf else []
                pending += ((*each, factor) for each in node.next_functions)

    def owed_by_earlier_losses(
        self, leaves: list[Tensor]
    ) -> tuple[float | None, list[tuple[Tensor, Tensor]] | None]:
        """The first such loss's weight, and what each leaf lacks if the whole pass gets the newest factor."""
        if not (self._losses and leaves):
            return None, []
        losses = sorted(self._losses.items(), key=lambda each: each[0][0]._sequence_nr())
        edges = [GradientEdge(*edge) for edge, _ in losses]
        try:
            weights = grad(self._roots, edges, self._gradients, retain_graph=True)
        except RuntimeError:
            return 1.0, None
        seeds = [weight * more for weight, (_, more) in zip(weights, losses, strict=True)]
        carried = weights[0].abs().item()
        try:
            amounts = grad(edges, leaves, seeds, retain_graph=True, allow_unused=True)
        except RuntimeError:  # As from a reentrant checkpoint, or a compiled graph that reuses its buffers.
            return carried, None
        return carried, [each for each in zip(leaves, amounts, strict=True) if each[1] is not None]
