"""Raw logs to a scored travel-time model with 128 million embedding weights, in PyTorch.

python eta_torch.py DATA_DIR [--workers 16]. examples/nightly/generate.py makes the logs.
"""

import polars as pl
import torch
from eta_rows import LAYERS, WIDTH, train_and_score
from torch import nn

import drumline as dl
from drumline.torch import Embedding, average_gradients


class Eta(nn.Module):
    def __init__(self, embedding: nn.Module) -> None:
        super().__init__()
        inputs, wide, narrow, _ = LAYERS
        self.embedding = embedding
        self.layers = nn.Sequential(
            nn.Linear(inputs, wide),
            nn.ReLU(True),
            nn.Linear(wide, narrow),
            nn.ReLU(True),
            nn.Linear(narrow, 1),
        )

    def forward(self, x: torch.Tensor, ids: torch.Tensor) -> torch.Tensor:
        return self.layers(torch.cat([x, self.embedding(ids).flatten(1)], 1)).squeeze(1)


def loss_of(model: nn.Module, batch: dict) -> torch.Tensor:
    x, ids, y = (torch.from_numpy(batch[name]) for name in ("x", "ids", "y"))
    return nn.functional.mse_loss(model(x, ids), y)


def fit(gang: dl.Gang, table_rows: int, epochs: int) -> None:
    table = gang.table("eta", table_rows, WIDTH, ids="ids", optimiser=dl.RowAdagrad(0.02, epsilon=1e-9))
    model = Eta(Embedding(table))
    optimiser = torch.optim.SGD(model.parameters(), 0.01, momentum=0.9)
    gang.track(model=model, optimiser=optimiser)
    for epoch in gang.epochs(epochs):
        for batch in epoch.batches(2048):
            optimiser.zero_grad()
            (loss := loss_of(model, batch)).backward()
            average_gradients(gang, model)  # This updates the table too.
            optimiser.step()
            gang.report(loss=loss)


class Predict:
    def __init__(self, saved: dl.Checkpoint) -> None:
        self.model = Eta(Embedding(saved.tables["eta"]))
        self.model.load_state_dict(saved.state["model"])

    @torch.no_grad()
    def __call__(self, rows: pl.DataFrame) -> pl.DataFrame:
        x, ids = (torch.tensor(rows[name].to_numpy()) for name in ("x", "ids"))
        return rows.select("row_id", "y", guess=self.model(x, ids).numpy())


if __name__ == "__main__":
    train_and_score("eta-torch", fit, Predict)
