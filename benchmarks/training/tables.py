"""A step of `examples/eta`: sharded tables against whole ones, DDP on gloo and TorchRec.

DATA comes from examples/nightly/generate.py. The ways take turns, each with the loader and its optimiser.
The way "torchrec" needs the packages torchrec and fbgemm-gpu-cpu.
"""

import argparse
import sys
import time
from collections.abc import Callable
from datetime import timedelta
from functools import partial

import numpy as np
import psutil
import torch
from torch import nn

import drumline as dl
from benchmarks.harness import ROOT, print_figures
from benchmarks.training.embeddings import join_gloo
from drumline.torch import Embedding, average_gradients

sys.path.append(str(ROOT / "examples" / "eta"))
from eta_numpy import Network, take_step
from eta_rows import CROSSES, ROWS, WIDTH, eta_rows
from eta_torch import Eta, loss_of

Step = Callable[[dict[str, np.ndarray]], float]


def torch_step(model: nn.Module, optimisers: list, average: Callable[[], object] = lambda: None) -> Step:
    def step(batch: dict[str, np.ndarray]) -> float:
        (loss := loss_of(model, batch)).backward()
        average()
        for optimiser in optimisers:
            optimiser.step()
            optimiser.zero_grad()
        return loss.item()

    return step


def momentum(model: Eta) -> torch.optim.Optimizer:
    return torch.optim.SGD(model.layers.parameters(), 0.01, 0.9)


def whole(gang: dl.Gang, args: argparse.Namespace, on_gloo: bool = False) -> Step:
    model = Eta(nn.Embedding.from_pretrained(torch.full((ROWS, WIDTH), 0.01), freeze=False, sparse=True))
    optimisers = [momentum(model), torch.optim.Adagrad(model.embedding.parameters(), 0.02)]
    if not on_gloo:
        return torch_step(model, optimisers, partial(average_gradients, gang, model))
    join_gloo(gang, args)
    return torch_step(nn.parallel.DistributedDataParallel(model), optimisers)


def torchrec(gang: dl.Gang, args: argparse.Namespace) -> Step:
    """Its planner shards a table for each feature, with row-wise Adagrad fused into the backward pass."""
    import torchrec as rec
    from torch.distributed.optim import _apply_optimizer_in_backward
    from torchrec.distributed import DistributedModelParallel
    from torchrec.optim import RowWiseAdagrad

    sizes = {f"f{at}": rows for at, (rows, _) in enumerate(CROSSES)}
    firsts = torch.tensor(np.cumsum([0, *sizes.values()])[:-1])

    class Bags(nn.Module):
        def __init__(self) -> None:
            super().__init__()
            tables = [
                rec.EmbeddingBagConfig(sizes[each], WIDTH, each, feature_names=[each]) for each in sizes
            ]
            self.bags = rec.EmbeddingBagCollection(tables, device=torch.device("meta"))
            _apply_optimizer_in_backward(RowWiseAdagrad, self.bags.parameters(), {"lr": 0.02})

        def forward(self, ids: torch.Tensor) -> torch.Tensor:
            lengths = torch.ones(ids.numel(), dtype=torch.int32)
            flat = (ids - firsts).T.flatten()
            return self.bags(rec.KeyedJaggedTensor(list(sizes), flat, lengths=lengths)).values()

    join_gloo(gang, args)
    wrapped = DistributedModelParallel(model := Eta(Bags()), device=torch.device("cpu"))
    return torch_step(wrapped, [momentum(model)])


def sharded(gang: dl.Gang, args: argparse.Namespace) -> Step:
    model = Eta(Embedding(gang.table("eta", ROWS, WIDTH, ids="ids", optimiser=dl.RowAdagrad(0.02))))
    optimiser = torch.optim.SGD(model.parameters(), 0.01, 0.9)
    return torch_step(model, [optimiser], partial(average_gradients, gang, model))


def in_numpy(gang: dl.Gang, args: argparse.Namespace) -> Step:
    table = gang.table("eta", ROWS, WIDTH, ids="ids", optimiser=dl.RowAdagrad(0.02, epsilon=0.01))
    return partial(take_step, gang, Network(), table)


WAYS = {
    "numpy": in_numpy,
    "torch": sharded,
    "whole": whole,
    "gloo": partial(whole, on_gloo=True),
    "torchrec": torchrec,
}


def measure(gang: dl.Gang, args: argparse.Namespace, way: str) -> list[float]:
    # Checkpoints do not look into a library's module, so no way pays for copies of whole tables.
    torch.timed_step, ends = WAYS[way](gang, args), []
    for epoch in gang.epochs(10**6, max_steps=args.steps):
        for batch in epoch.batches(args.rows):
            loss = torch.timed_step(batch)
            ends.append((time.perf_counter(), time.process_time()))
    wall, cpu = np.diff(ends[len(ends) // 5 :], axis=0).T * 1e3
    memory = psutil.Process().memory_info()
    return [np.median(wall), wall.mean(), cpu.mean(), (memory.rss - memory.shared) / 1e6, loss]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data")
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--slots", type=int, default=2, help="workers on each node")
    parser.add_argument("--rows", type=int, default=2048, help="for each worker")
    parser.add_argument("--steps", type=int, default=50)
    parser.add_argument("--ways", nargs="+", choices=WAYS, default=[*WAYS][:-1])
    parser.add_argument("--turns", type=int, default=3)
    parser.add_argument("--checkpoint-s", type=float, default=3600)
    parser.add_argument("--interface", default="lo", help="for gloo")
    parser.add_argument("--running", action="store_true", help="use the running cluster")
    args = parser.parse_args()
    options = {"workers": args.nodes * args.slots, "checkpoint_every": timedelta(seconds=args.checkpoint_s)}
    with dl.connect() if args.running else dl.connect(nodes=args.nodes, slots=args.slots, memory="1GB"):
        rows = eta_rows(args.data).materialize()
        for way in args.ways * args.turns:
            means = np.mean(dl.train(partial(measure, args=args, way=way), rows, **options).values, 0)
            names = "median_ms", "mean_ms", "cpu_ms", "member_mb", "loss"
            print_figures({"way": way} | dict(zip(names, means.tolist(), strict=True)))


if __name__ == "__main__":
    main()
