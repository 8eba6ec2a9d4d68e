"""The global random generators of Python, NumPy, Polars and PyTorch."""

import importlib
import random
import sys
from typing import Any

import numpy as np
import numpy.random  # NumPy would load it on first use, which is in each member and not in the warm parent.

from drumline.training.loader.messages import RowTicket
from drumline.training.member.determinism.polars_seeds import (
    polars_state,
    set_polars_state,
    watch_polars_seed,
)
from drumline.training.member.determinism.torch_seeds import Sharing, seed_torch


def seed_generators(seed: int, rank: int, data: RowTicket | None) -> None:
    for_python, for_numpy, for_torch = map(int, np.random.SeedSequence([seed, rank]).generate_state(3))
    random.seed(for_python)
    np.random.seed(for_numpy)
    watch_polars_seed()
    sharing: Sharing = "from the first parameter" if data is None else "from the start"
    seed_torch(int(np.random.SeedSequence(seed).generate_state(4)[3]), for_torch, sharing)


def global_generators(imports_torch: bool = False) -> dict[str, Any]:
    found = {"random": vars(random)["_inst"], "numpy.random": vars(np.random.mtrand)["_rand"]}
    if torch := importlib.import_module("torch") if imports_torch else sys.modules.get("torch"):
        found["torch.random"] = torch.default_generator
    return found


def generator_states() -> dict[str, Any]:
    states: dict[str, Any] = {"python": random.getstate(), "numpy": np.random.get_state(legacy=False)}
    if torch := sys.modules.get("torch"):
        states["torch"] = torch.get_rng_state()
    if state := polars_state():
        states["polars"] = state
    return states


def restore_generators(states: dict[str, Any]) -> None:
    random.setstate(states["python"])
    np.random.set_state(states["numpy"])
    if "polars" in states:
        set_polars_state(states["polars"])
    if "torch" in states:
        importlib.import_module("torch").set_rng_state(states["torch"])
