"""The share of a member's CPU time that is spent outside the loop's body, for epochs of several lengths.

It also runs on 0.3.0. Checkpoints come at the default interval.
"""

import time

import torch

import drumline as dl

CASES = [(2, 32, 60_000), (100, 32, 1600), (8, 1024, 400)]  # Layers, width and steps.


def fit(gang, layers, width, epochs):
    model = torch.nn.Sequential(*(torch.nn.Linear(width, width) for _ in range(layers)))
    optimiser = torch.optim.Adam(model.parameters())
    gang.track(model=model, optimiser=optimiser)
    inside_s, first = 0.0, None
    for epoch in gang.epochs(epochs):
        for _ in epoch.batches(1):
            began = time.thread_time()
            first = first or began
            optimiser.zero_grad()
            model(torch.ones(8, width)).sum().backward()
            optimiser.step()
            inside_s += time.thread_time() - began
    return time.thread_time() - first, inside_s


if __name__ == "__main__":
    with dl.connect(nodes=2, slots=1):
        for layers, width, steps in CASES:
            for epochs in (4, 40):
                all_s, inside_s = dl.train(
                    lambda gang, shape=(layers, width, epochs): fit(gang, *shape),
                    dl.range(steps // epochs),
                    workers=1,
                ).values[0]
                outside = 100 * (all_s / inside_s - 1)
                print(f"{layers} layers of {width}, {epochs} epochs: {all_s:.1f} s, {outside:.2f}% outside")
