"""Raw logs to a scored travel-time model with 128 million embedding weights, in NumPy.

python eta_numpy.py DATA_DIR [--workers 16]. examples/nightly/generate.py makes the logs.
"""

from itertools import pairwise

import numpy as np
import polars as pl
from eta_rows import FLOATS, LAYERS, WIDTH, train_and_score

import drumline as dl

SHAPES = [(inputs + 1, outputs) for inputs, outputs in pairwise(LAYERS)]  # A layer's last row is its bias.
ENDS = np.cumsum([rows * columns for rows, columns in SHAPES])


def layers_in(vector: np.ndarray) -> list[np.ndarray]:
    return [part.reshape(shape) for part, shape in zip(np.split(vector, ENDS), SHAPES, strict=False)]


class Network:
    """The dense part: ReLU layers in one vector, and SGD with momentum."""

    def __init__(self) -> None:
        self.weights, self.velocity = np.zeros(ENDS[-1], np.float32), np.zeros(ENDS[-1], np.float32)
        self.sums = np.zeros(ENDS[-1] + 2, np.float32)  # The gradient, the squared error and the rows.
        self.layers, self.gradients = layers_in(self.weights), layers_in(self.sums)
        rng = np.random.default_rng(0)
        for layer in self.layers:
            layer[:-1] = rng.normal(0, len(layer) ** -0.5, layer[:-1].shape)

    def forward(self, x: np.ndarray, vectors: np.ndarray) -> list[np.ndarray]:
        """Return each layer's input, and then the guesses."""
        values = [np.hstack([x, vectors.reshape(len(x), LAYERS[0] - FLOATS)])]
        for layer in self.layers:
            output = values[-1] @ layer[:-1]
            output += layer[-1]
            values.append(output if layer is self.layers[-1] else np.maximum(output, 0, out=output))
        return values

    def backward(self, x: np.ndarray, vectors: np.ndarray, y: np.ndarray) -> np.ndarray:
        """Fill `sums`, and return the gradient of `vectors`."""
        *inputs, guesses = self.forward(x, vectors)
        delta, ones = guesses - y[:, None], np.ones_like(y)
        self.sums[-2:] = np.vdot(delta, delta), len(y)
        for at in reversed(range(len(inputs))):
            self.gradients[at][:-1], self.gradients[at][-1] = inputs[at].T @ delta, ones @ delta
            if at:
                delta = np.dot(delta, self.layers[at][:-1].T)
                delta *= inputs[at] > 0
        return (delta @ self.layers[0][FLOATS:-1].T).reshape(vectors.shape)

    def update(self, sums: np.ndarray) -> float:
        """Apply the gang's sums, and return their mean squared error."""
        self.velocity[:] = 0.9 * self.velocity + sums[:-2] / sums[-1]
        self.velocity[np.abs(self.velocity) < 1e-20] = 0  # Arithmetic on smaller floats is slow.
        self.weights -= 0.02 * self.velocity
        return float(sums[-2] / sums[-1])


def take_step(gang: dl.Gang, network: Network, table: dl.Table, batch: dict) -> float:
    table.update(network.backward(batch["x"], table.lookup(batch), batch["y"]))
    return network.update(gang.all_reduce(network.sums))  # The table's update shares this round trip.


def fit(gang: dl.Gang, table_rows: int, epochs: int) -> None:
    table = gang.table("eta", table_rows, WIDTH, ids="ids", optimiser=dl.RowAdagrad(0.02, epsilon=0.01))
    network = Network()
    gang.track(weights=network.weights, velocity=network.velocity)
    for epoch in gang.epochs(epochs):
        for batch in epoch.batches(2048):
            gang.report(loss=take_step(gang, network, table, batch))


class Predict:
    def __init__(self, saved: dl.Checkpoint) -> None:
        self.network, self.table = Network(), saved.tables["eta"]
        self.network.weights[:] = saved.state["weights"]

    def __call__(self, rows: pl.DataFrame) -> pl.DataFrame:
        guesses = self.network.forward(rows["x"].to_numpy(), self.table.lookup(rows["ids"]))[-1]
        return rows.select("row_id", "y", guess=guesses.ravel())


if __name__ == "__main__":
    train_and_score("eta-numpy", fit, Predict)
