"""A gang of plain actors, built only on the public runtime: all start together, and all restart together.

Run it with `--crash` to kill one actor in the middle.
"""

import os
import sys

import drumline as dl

SIZE, ROUNDS = 4, 10


@dl.remote
class Cell:
    """One cell of a ring along which heat spreads."""

    def __init__(self, heat):
        self.heat = heat

    def step(self, left, right, crash):
        if crash:
            os._exit(1)
        self.heat = (left + 2 * self.heat + right) / 4
        return self.heat


def main(crash):
    heats, done = [100.0] + [0.0] * (SIZE - 1), 0
    while done < ROUNDS:
        with dl.reserve(SIZE) as group:
            cells = [
                Cell.options(lease=lease).remote(heat)
                for lease, heat in zip(group.leases, heats, strict=True)
            ]
            try:
                while done < ROUNDS:
                    steps = [
                        cell.step.remote(
                            heats[at - 1], heats[(at + 1) % SIZE], crash and (done, at) == (5, 2)
                        )
                        for at, cell in enumerate(cells)
                    ]
                    heats, done = dl.get(steps), done + 1
            except dl.ActorDiedError:
                causes = [end.cause for end in dl.get([dl.exit_of(cell) for cell in cells])]
                print(f"restarting from round {done}: {causes}")
                crash = False
    print(heats)


if __name__ == "__main__":
    main("--crash" in sys.argv)
