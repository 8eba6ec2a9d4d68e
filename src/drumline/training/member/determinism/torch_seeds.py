"""PyTorch's global generator: the same on all ranks while models are built, and each rank's own after."""

from types import ModuleType
from typing import Any, Literal

from drumline.runtime.libraries.on_import import on_import

# From when the generator is shared. Without data, nothing else tells set-up from a rank's own sampling.
Sharing = Literal["from the start", "from the first parameter", "never"]

_seeds: "_Seeds | None" = None


def seed_torch(shared_seed: int, own_seed: int, sharing: Sharing) -> None:
    global _seeds
    _seeds = _Seeds(shared_seed, own_seed, sharing)
    on_import("torch", _seeds.attach)


def end_set_up() -> None:
    """Training begins, so dropout and noise must differ by rank from here on."""
    if _seeds is not None:
        _seeds.end_set_up()


class _Seeds:
    """Switches PyTorch between two streams. A function that seeds PyTorch itself is left alone."""

    def __init__(self, shared_seed: int, own_seed: int, sharing: Sharing) -> None:
        self._shared_seed, self._own_seed, self._sharing = shared_seed, own_seed, sharing
        self._torch: Any = None
        self._paused: Any = None  # The state of the stream that is not in use.
        self._hooks: list[Any] = []

    def attach(self, torch: ModuleType) -> None:
        self._torch = torch
        torch.manual_seed(self._own_seed)
        self._paused = torch.Generator().manual_seed(self._shared_seed).get_state()
        if self._sharing == "from the start":
            self._switch_from(self._own_seed)
        elif self._sharing == "from the first parameter":
            self._hooks = [
                torch.nn.modules.module.register_module_parameter_registration_hook(self._building)
            ]

    def end_set_up(self) -> None:
        if self._torch is not None and self._sharing != "never":
            self._switch_from(self._shared_seed)
            while self._hooks:
                self._hooks.pop().remove()
        self._sharing = "never"

    def _building(self, *_: object) -> None:
        if self._switch_from(self._own_seed):
            self._hooks.append(self._torch.nn.modules.module.register_module_forward_pre_hook(self._running))

    def _running(self, *_: object) -> None:
        self._switch_from(self._shared_seed)
        self._hooks.pop().remove()

    def _switch_from(self, seed: int) -> bool:
        if self._torch.initial_seed() != seed:
            return False
        resumed, self._paused = self._paused, self._torch.get_rng_state()
        self._torch.set_rng_state(resumed)
        return True
