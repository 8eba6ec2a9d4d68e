"""Recognise handwritten digits with a softmax classifier in NumPy. Needs scikit-learn, for the data.

The data is the test part of "Optical Recognition of Handwritten Digits" by E. Alpaydin and C. Kaynak,
from the UCI Machine Learning Repository, as scikit-learn artifacts it: 1,797 images of 8 by 8 pixels.
"""

import numpy as np
import polars as pl
from sklearn.datasets import load_digits

import drumline as dl

PIXELS, CLASSES = 64, 10


def fit(gang: dl.Gang) -> float:
    weights = np.zeros((PIXELS + 1, CLASSES))
    gang.track(weights=weights)
    for epoch in gang.epochs(30):
        for batch in epoch.batches(16):
            scores = np.exp(batch["x"] @ weights)
            errors = scores / scores.sum(axis=1, keepdims=True) - np.eye(CLASSES)[batch["digit"]]
            # Sums and a row count, rather than means, give short and empty batches their right weight.
            sums = gang.all_reduce(np.append(batch["x"].T @ errors, len(errors)))
            weights -= 0.5 * sums[:-1].reshape(weights.shape) / sums[-1]
        gang.report(accuracy=evaluate(gang, weights))
    return evaluate(gang, weights)


def evaluate(gang: dl.Gang, weights: np.ndarray) -> float:
    counts = np.zeros(2, np.int64)
    for batch in gang.validation(128):
        right = (batch["x"] @ weights).argmax(axis=1) == batch["digit"]
        counts += right.sum(), len(right)
    correct, rows = gang.all_reduce(counts)
    return float(correct / rows)


def main() -> None:
    pixels, digits = load_digits(return_X_y=True)
    names = [f"pixel_{index}" for index in range(PIXELS)]
    images = dl.from_polars(pl.DataFrame(pixels, schema=names).with_columns(digit=digits))
    rows = images.select(
        "digit", x=pl.concat_arr(*(pl.col(name) / 16 for name in names), pl.lit(1.0, pl.Float64))
    )
    training, held_out = rows.split([0.8, 0.2], by="x", name="held out")

    result = dl.train(fit, training, validation=held_out, workers=2, name="digits")
    weights = dl.load_checkpoint("digits").state["weights"]
    print(
        f"saved {weights.size} weights after {result.steps} steps; held-out accuracy {result.values[0]:.3f}"
    )


if __name__ == "__main__":
    main()
