"""The whole state of a random generator, as plain values."""

import random
from typing import Any

import numpy as np

# What a NumPy generator is built on. The program may hold these by themselves too.
PARTS = (np.random.BitGenerator, np.random.SeedSequence)


def part_of(generator: Any) -> Any:
    if isinstance(generator, np.random.Generator):
        return generator.bit_generator
    seeds = generator.seed_seq if isinstance(generator, np.random.BitGenerator) else None
    return seeds if isinstance(seeds, np.random.SeedSequence) else None


def state_of(generator: Any) -> Any:
    if isinstance(generator, np.random.Generator):
        return state_of(generator.bit_generator)
    if isinstance(generator, np.random.BitGenerator):
        seeds = part_of(generator)  # It counts the children that `spawn` has made.
        return generator.state, seeds and seeds.state
    if isinstance(generator, np.random.SeedSequence):
        return generator.state
    if isinstance(generator, np.random.RandomState):
        return generator.get_state(legacy=False)
    if isinstance(generator, random.Random):
        return generator.getstate()
    return generator.get_state().numpy().tobytes()


def set_state(generator: Any, state: Any) -> None:
    if isinstance(generator, np.random.Generator):
        set_state(generator.bit_generator, state)
    elif isinstance(generator, np.random.BitGenerator):
        generator.state, counted = state
        if counted and (seeds := part_of(generator)):
            set_state(seeds, counted)
    elif isinstance(generator, np.random.SeedSequence):
        np.random.SeedSequence.__init__(generator, **state)  # Its fields are read-only.
    elif isinstance(generator, np.random.RandomState):
        generator.set_state(state)
    elif isinstance(generator, random.Random):
        generator.setstate(state)
    else:
        generator.set_state(generator.get_state().new_tensor(list(state)))
