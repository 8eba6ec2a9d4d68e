"""How a table's rows learn. Only the rows that have a gradient change, and their state too."""

import math
from dataclasses import dataclass

import numpy as np


def checked_rate(rate: float) -> float:
    if not 0 <= (rate := float(rate)) < math.inf:
        raise ValueError(f"a table's rate must be a finite number that is not negative, not {rate}")
    return rate


@dataclass(frozen=True)
class RowSGD:
    """Subtracts `rate` times the gradient. It has no state."""

    rate: float

    def __post_init__(self) -> None:
        checked_rate(self.rate)
        if not np.float32(epsilon := getattr(self, "epsilon", 1)) > 0:
            raise ValueError(f"epsilon must be above 0, not {epsilon}")
        if len(betas := getattr(self, "betas", (0, 0))) != 2 or not all(0 <= each < 1 for each in betas):
            raise ValueError(f"betas must be two numbers from 0 to below 1, not {betas}")

    def _state_widths(self, width: int) -> list[int]:
        return []

    def _change(self, gradient: np.ndarray, state: list[np.ndarray], rate: float, step: int) -> np.ndarray:
        """What to subtract from some rows, whose `state` it updates. Its order settles the bits."""
        return np.asarray(gradient * np.float32(rate))


@dataclass(frozen=True)
class RowAdagrad(RowSGD):
    """Adagrad with one sum of mean squares for each row. The gradient's factor is rate / √(sum + epsilon)."""

    epsilon: float = 1e-16

    def _state_widths(self, width: int) -> list[int]:
        return [1]

    def _change(self, gradient: np.ndarray, state: list[np.ndarray], rate: float, step: int) -> np.ndarray:
        squares, (rows, width) = np.square(gradient), gradient.shape
        while squares.size > rows:  # In pairs, since the order of NumPy's own sums may change.
            flat = (np.pad(squares, [(0, 0), (0, 1)]) if squares.shape[1] % 2 else squares).ravel()
            squares = (flat[::2] + flat[1::2]).reshape(rows, -1)
        state[0] += squares / np.float32(width)
        rates = np.float32(rate) / np.sqrt(state[0] + np.float32(self.epsilon))
        return np.asarray(gradient * rates.repeat(width).reshape(rows, width))


@dataclass(frozen=True)
class RowAdam(RowSGD):
    """Adam as in PyTorch's `SparseAdam`. Its state is twice the size of the table."""

    betas: tuple[float, float] = (0.9, 0.999)
    epsilon: float = 1e-8

    def _state_widths(self, width: int) -> list[int]:
        return [width, width]

    def _change(self, gradient: np.ndarray, state: list[np.ndarray], rate: float, step: int) -> np.ndarray:
        (mean, square), (first, second) = state, self.betas
        mean += (gradient - mean) * np.float32(1 - first)
        square += (np.square(gradient) - square) * np.float32(1 - second)
        size = np.float32(rate * math.sqrt(1 - second**step) / (1 - first**step))
        return np.asarray(mean / (np.sqrt(square) + np.float32(self.epsilon)) * size)
