"""Dense gradients as spans of real numbers, which the gang can add up. `like` is a gradient's parameter."""

from collections.abc import Iterable

import numpy as np
import torch
from torch import Tensor


def is_wide(like: Tensor) -> bool:
    return like.dtype in (torch.float64, torch.complex128)


def flat_type(likes: Iterable[Tensor]) -> np.dtype:
    return np.dtype(np.float64 if any(map(is_wide, likes)) else np.float32)


def flat_size(like: Tensor) -> int:
    return like.numel() * (1 + like.is_complex())


def flatten(like: Tensor, gradient: Tensor, factor: float, span: np.ndarray) -> None:
    _shaped_like(like, span).copy_(gradient.detach())
    torch.from_numpy(span).mul_(factor)


def unflatten(like: Tensor, span: np.ndarray) -> Tensor:
    """In the parameter's own layout, which a fused optimiser takes for granted."""
    return torch.empty_like(like).copy_(_shaped_like(like, span))


def _shaped_like(like: Tensor, span: np.ndarray) -> Tensor:
    numbers = span.view(f"c{2 * span.itemsize}") if like.is_complex() else span
    return torch.from_numpy(numbers).view(like.shape)
