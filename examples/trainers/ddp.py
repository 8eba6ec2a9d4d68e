"""Train with PyTorch's own DistributedDataParallel, over the gang.

    python ddp.py

It prints the same digest of the final weights whether or not a machine is lost on the way.
"""

import hashlib

import polars as pl
import torch
import torch.distributed as dist
from torch import nn
from torch.nn.parallel import DistributedDataParallel

import drumline as dl
from drumline.torch import init_process_group, weigh_by_rows


def fit(gang: dl.Gang) -> None:
    init_process_group(gang)
    network = nn.Sequential(
        nn.Linear(1, 64), nn.BatchNorm1d(64), nn.Tanh(), nn.Dropout(0.02), nn.Linear(64, 1)
    )
    model = DistributedDataParallel(network)
    model.register_comm_hook(gang, weigh_by_rows)
    optimiser = torch.optim.Adam(model.parameters(), lr=0.03)
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimiser, 0.6)
    gang.track(model=network)

    for epoch in gang.epochs(4):
        totals = torch.zeros(2)
        for batch in epoch.batches(128):
            x, y = torch.from_numpy(batch["x"]), torch.from_numpy(batch["y"])
            optimiser.zero_grad()
            loss = nn.functional.mse_loss(model(x[:, None])[:, 0], y)
            loss.backward()
            optimiser.step()
            totals += torch.tensor([loss.item() * len(y), len(y)])
            gang.report(loss=loss)
        scheduler.step()
        dist.all_reduce(totals)
        if dist.get_rank() == 0:
            print(f"epoch {epoch.index}: loss {totals[0] / totals[1]:.3f}")


if __name__ == "__main__":
    x = (pl.col("id") / 2000 - 2.5).cast(pl.Float32)
    result = dl.train(
        fit, dl.range(10_000).select(x=x, y=x.sin()), workers=3, name="ddp", checkpoint_every=10
    )
    weights = dl.load_checkpoint("ddp").state["model"].values()
    digest = hashlib.sha256(b"".join(tensor.numpy().tobytes() for tensor in weights)).hexdigest()
    print(f"steps {result.steps}, generations {result.generations}, weights {digest[:16]}")
