"""Train a PyTorch network with dropout, while the members of each node share their work."""

import polars as pl
import torch
from torch import nn

import drumline as dl
from drumline.torch import shared_backward


def fit(gang: dl.Gang) -> float:
    model = nn.Sequential(nn.Linear(1, 64), nn.Tanh(), nn.Dropout(0.01), nn.Linear(64, 1))
    optimiser = torch.optim.Adam(model.parameters(), lr=0.03)
    gang.track(model=model)

    def mean_loss(rows: dict) -> torch.Tensor:
        x, y = torch.from_numpy(rows["x"]), torch.from_numpy(rows["y"])
        return nn.functional.mse_loss(model(x[:, None])[:, 0], y)

    for epoch in gang.epochs(8):
        for batch in epoch.batches(1024):
            loss = shared_backward(gang, model, mean_loss, batch, piece_rows=256)
            optimiser.step()
            gang.report(loss=loss)
    return loss


if __name__ == "__main__":
    x = (pl.col("id") / 100_000 * 4 - 2).cast(pl.Float32)
    rows = dl.range(100_000).select(x=x, y=(2 * x).sin())
    print(f"loss {dl.train(fit, rows, workers=4).values[0]:.4f}")
