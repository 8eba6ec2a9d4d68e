"""What a step and a snapshot cost a member, apart from the user's own work. It also runs on 0.2.0.

Prints the median CPU time between the end of one loop body and the start of the next, in microseconds.
"""

import time

import numpy as np
import torch

import drumline as dl

EVERY = 200
MODELS = {"2 small layers": (2, 32), "100 small layers": (100, 32), "8 layers, 100 MB with Adam": (8, 1024)}


def fit(gang, layers, width):
    model = torch.nn.Sequential(*(torch.nn.Linear(width, width) for _ in range(layers)))
    optimiser = torch.optim.Adam(model.parameters())
    gang.track(model=model, optimiser=optimiser)
    gaps, ended = np.zeros(12 * EVERY), time.thread_time()
    for epoch in gang.epochs(1):
        for _ in epoch.batches(1):
            gaps[gang.step] = time.thread_time() - ended
            if gang.step % EVERY == EVERY - 1:
                model(torch.ones(1, width)).sum().backward()
                optimiser.step()
                optimiser.zero_grad()
            ended = time.thread_time()
    rounds = gaps.reshape(-1, EVERY)[2:] * 1e6
    step = np.median(rounds[:, 10:])
    return step, np.median(rounds[:, 0]), np.median(rounds[:, 1:4].sum(axis=1)) - 3 * step


if __name__ == "__main__":
    with dl.connect(nodes=2, slots=1):
        for name, shape in MODELS.items():
            result = dl.train(
                lambda gang, shape=shape: fit(gang, *shape),
                dl.range(12 * EVERY),
                workers=1,
                checkpoint_every=EVERY,
            )
            step, snapshot, summaries = result.values[0]
            print(f"{name}: step {step:.1f}, snapshot {snapshot:.0f}, summaries {summaries:.0f}")
