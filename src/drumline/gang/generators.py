"""The global random generators of Python, NumPy and PyTorch."""

import importlib.util
import random
import sys
from importlib.machinery import ModuleSpec
from types import ModuleType
from typing import Any

import numpy as np
import numpy.random  # NumPy would load it on first use, which is in each member and not in the warm parent.


def seed_generators(seed: int, rank: int) -> None:
    entropy = np.random.SeedSequence([seed, rank]).generate_state(3)
    for_python, for_numpy, for_torch = map(int, entropy)
    random.seed(for_python)
    np.random.seed(for_numpy)
    if torch := sys.modules.get("torch"):
        torch.manual_seed(for_torch)
    else:
        sys.meta_path.insert(0, _SeedTorchOnImport(for_torch))


def generator_states() -> dict[str, Any]:
    states = {"python": random.getstate(), "numpy": np.random.get_state(legacy=False)}
    if torch := sys.modules.get("torch"):
        states["torch"] = torch.get_rng_state()
    return states


def restore_generators(states: dict[str, Any]) -> None:
    random.setstate(states["python"])
    np.random.set_state(states["numpy"])
    if "torch" in states:
        importlib.import_module("torch").set_rng_state(states["torch"])


class _SeedTorchOnImport:
    """For a function that imports PyTorch in its body. Importing it for everyone would cost seconds."""

    def __init__(self, seed: int) -> None:
        self._seed, self._searching = seed, False

    def find_spec(self, name: str, path: object, target: object = None) -> ModuleSpec | None:
        if name != "torch" or self._searching:
            return None
        self._searching = True
        try:
            spec = importlib.util.find_spec(name)
        finally:
            self._searching = False
        if spec and spec.loader:
            execute = spec.loader.exec_module

            def execute_and_seed(module: ModuleType) -> None:
                execute(module)
                module.manual_seed(self._seed)

            spec.loader.exec_module = execute_and_seed  # type: ignore[method-assign]
        return spec
