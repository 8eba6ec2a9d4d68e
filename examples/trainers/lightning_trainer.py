"""Train a LightningModule on a gang.

    python lightning_trainer.py

It prints the same digest of the final weights whether or not a machine is lost on the way.
"""

import hashlib

import lightning
import polars as pl
import torch
from torch import nn

import drumline as dl
from drumline.lightning import Trainer


class Wave(lightning.LightningModule):
    def __init__(self) -> None:
        super().__init__()
        self.network = nn.Sequential(nn.Linear(1, 64), nn.Tanh(), nn.Dropout(0.02), nn.Linear(64, 1))

    def loss(self, batch: dict[str, torch.Tensor]) -> torch.Tensor:
        return nn.functional.mse_loss(self.network(batch["x"][:, None])[:, 0], batch["y"])

    def training_step(self, batch: dict[str, torch.Tensor]) -> torch.Tensor:
        self.log("loss", loss := self.loss(batch))
        return loss

    def validation_step(self, batch: dict[str, torch.Tensor]) -> None:
        self.log("validation_loss", self.loss(batch), sync_dist=True)

    def configure_optimizers(self) -> dict:
        optimiser = torch.optim.Adam(self.parameters())
        steps = self.trainer.estimated_stepping_batches
        scheduler = torch.optim.lr_scheduler.OneCycleLR(optimiser, 0.05, total_steps=steps)
        return {"optimizer": optimiser, "lr_scheduler": {"scheduler": scheduler, "interval": "step"}}


def fit(gang: dl.Gang) -> float:
    trainer = Trainer(gang, batch_size=128, max_epochs=4, gradient_clip_val=1.0)
    trainer.fit(Wave())
    return float(trainer.callback_metrics["validation_loss"])


if __name__ == "__main__":
    x = (pl.col("id") / 2000 - 2.5).cast(pl.Float32)
    rows, held_out = dl.range(10_000).select(x=x, y=x.sin()).split([0.9, 0.1], by="x", name="held out")
    result = dl.train(fit, rows, validation=held_out, workers=3, name="wave", checkpoint_every=10)
    weights = dl.load_checkpoint("wave").state["model"].values()
    digest = hashlib.sha256(b"".join(tensor.numpy().tobytes() for tensor in weights)).hexdigest()
    print(f"validation loss {result.values[0]:.3f}")
    print(f"steps {result.steps}, generations {result.generations}, weights {digest[:16]}")
