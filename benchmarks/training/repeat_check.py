"""What checkpoints and the checks of repeated steps and of one model cost a step. It also runs on 0.3.0.

Prints shares of a member's CPU time: that spent between two loop bodies, and that spent on digests of sums.
"""

import argparse
import time

import torch

import drumline as dl
from drumline.torch import average_gradients
from drumline.training.member.determinism.summaries import Summariser

# Layers, their width, and how many of them are trained.
MODELS = {
    "2 small layers": (2, 32, 2),
    "100 small layers": (100, 32, 100),
    "100 MB with Adam": (8, 1024, 8),
    "400 MB, nearly all frozen": (24, 2048, 1),
}


def fit(gang, layers, width, trained, seconds):
    model = torch.nn.Sequential(*(torch.nn.Linear(width, width) for _ in range(layers)))
    model[: layers - trained].requires_grad_(False)
    optimiser = torch.optim.Adam(model[layers - trained :].parameters())
    gang.track(model=model, optimiser=optimiser)
    spent = {"between": 0.0, "sums": 0.0}

    def on_reduced(*arguments, inner=Summariser.on_reduced):
        began = time.thread_time()
        inner(*arguments)
        spent["sums"] += time.thread_time() - began

    Summariser.on_reduced = on_reduced
    for epoch in gang.epochs(1):
        for _ in epoch.batches(1):
            if gang.step == 0:
                deadline, began = time.monotonic() + seconds, time.thread_time()
                ended = began
            spent["between"] += time.thread_time() - ended
            model(torch.ones(8, width)).square().mean().backward()
            average_gradients(gang, model)
            optimiser.step()
            optimiser.zero_grad()
            if gang.broadcast(time.monotonic() > deadline):
                total = time.thread_time() - began
                return gang.step, total, spent["between"], spent["sums"]
            ended = time.thread_time()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--every", type=int, help="steps between checkpoints, in place of the default pace")
    parser.add_argument("--models", nargs="+", choices=MODELS, default=MODELS)
    options = parser.parse_args()
    with dl.connect(nodes=2, slots=1, memory="2GB"):
        for name in options.models:
            result = dl.train(
                lambda gang, name=name: fit(gang, *MODELS[name], options.seconds),
                dl.range(2_000_000),
                workers=2,
                checkpoint_every=options.every,
            )
            steps, total, between, sums = result.values[0]
            print(
                f"{name}: {steps} steps of {total / steps * 1e3:.2f} ms, "
                f"{between / total:.2%} between steps, {sums / total:.2%} on sums"
            )
