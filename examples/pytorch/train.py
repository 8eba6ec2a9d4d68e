"""Train a PyTorch network with an optimiser, a scheduler and dropout, and survive a crash.

    python train.py
    python train.py --crash-at 150

Both print the same digest of the final weights.
"""

import argparse
import hashlib
import os

import polars as pl
import torch
from torch import nn

import drumline as dl
from drumline.torch import average_gradients

EPOCHS = 6


def spirals(rows: int) -> dl.Dataset:
    """Points on three interleaved spirals, sorted by label: the gang's shuffle has to mix them."""
    label = pl.col("id") * 3 // rows
    radius = pl.col("id") * 3 % rows / rows
    angle = 5 * radius + label * 2 * torch.pi / 3
    point = pl.concat_arr(radius * angle.cos(), radius * angle.sin()).cast(pl.Array(pl.Float32, 2))
    return dl.range(rows).select(x=point, label=label)


def fit(gang: dl.Gang, crash_at: int | None) -> dict[str, torch.Tensor]:
    model = nn.Sequential(
        nn.Linear(2, 64), nn.ReLU(), nn.Dropout(0.1), nn.Linear(64, 64), nn.ReLU(), nn.Linear(64, 3)
    )
    optimiser = torch.optim.AdamW(model.parameters(), lr=0.02)
    scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimiser, EPOCHS)
    gang.track(model=model, optimiser=optimiser, scheduler=scheduler)

    for epoch in gang.epochs(EPOCHS):
        model.train()
        for batch in epoch.batches(64):
            if (gang.generation, gang.rank, gang.step) == (0, 1, crash_at):
                os._exit(1)
            optimiser.zero_grad()
            loss = nn.functional.cross_entropy(
                model(torch.from_numpy(batch["x"])), torch.from_numpy(batch["label"])
            )
            loss.backward()
            average_gradients(gang, model)
            optimiser.step()
            gang.report(loss=loss)
        scheduler.step()
        accuracy = evaluate(gang, model)
        if gang.rank == 0:
            print(f"epoch {epoch.index}: accuracy {accuracy:.3f}")
    return model.state_dict()


@torch.no_grad()
def evaluate(gang: dl.Gang, model: nn.Module) -> float:
    model.eval()
    counts = torch.zeros(2, dtype=torch.int64)
    for batch in gang.validation(256):
        right = model(torch.from_numpy(batch["x"])).argmax(1) == torch.from_numpy(batch["label"])
        counts += torch.tensor([right.sum(), len(right)])
    correct, rows = gang.all_reduce(counts.numpy())
    return float(correct / rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--crash-at", type=int, metavar="STEP", help="end one member's process at this step")
    crash_at = parser.parse_args().crash_at

    rows, held_out = spirals(9000).split([0.9, 0.1], by="x", name="held out")
    result = dl.train(
        lambda gang: fit(gang, crash_at),
        rows,
        validation=held_out,
        workers=2,
        name="spirals",
        checkpoint_every=25,
    )
    digest = hashlib.sha256(b"".join(tensor.numpy().tobytes() for tensor in result.values[0].values()))
    print(f"steps {result.steps}, generations {result.generations}, weights {digest.hexdigest()[:16]}")


if __name__ == "__main__":
    main()
