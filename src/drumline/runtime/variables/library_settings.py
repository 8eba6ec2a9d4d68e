"""The libraries' settings that decide results. Calls, checkpoints and `map_reduce` all go by this table."""

import contextlib
import functools
import importlib
import sys
import threading
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

Values = dict[tuple[str, str], Any]  # By a module and a name.


class Setting(NamedTuple):
    """Its functions take its module. `write` may be given only some of a dict's entries."""

    read: Callable[[Any], Any]
    write: Callable[[Any, Any], object] | None = None  # None for those of a `with` block.
    default: Callable[[Any], Any] | None = None  # Calls carry only those that have one.


def _set_decimals(decimal: Any, value: tuple[int, str]) -> None:
    decimal.getcontext().prec, decimal.getcontext().rounding = value


def _traps(context: Any) -> dict[str, bool]:
    traps = context.traps.copy()
    return {signal.__name__: is_on for signal, is_on in traps.items()}


def _set_traps(decimal: Any, value: dict[str, bool]) -> None:
    for name, is_on in value.items():
        decimal.getcontext().traps[getattr(decimal, name)] = is_on


def _printing(numpy: Any) -> dict[str, Any]:
    options = numpy.get_printoptions()
    return {name: options[name] for name in _PRINTING}


def _precisions(torch: Any) -> dict[str, str]:
    return {name: torch._C._get_fp32_precision_getter("mkldnn", name) for name in ("matmul", "conv", "rnn")}


def _set_precisions(torch: Any, value: dict[str, str]) -> None:
    for name, precision in value.items():
        torch._C._set_fp32_precision_setter("mkldnn", name, precision)


def _autocast(torch: Any) -> str:
    return str(torch.get_autocast_dtype("cpu")) if torch.is_autocast_enabled("cpu") else "off"


def _native(getter: str, setter: str) -> Setting:
    return Setting(lambda m: getattr(m._C, getter)(), lambda m, value: getattr(m._C, setter)(value))


def _of_einsum(name: str) -> Setting:
    return Setting(
        lambda m: getattr(m.backends.opt_einsum, name),
        lambda m, value: setattr(m.backends.opt_einsum, name, value),
    )


# The releases for which the table is whole. A later one may add a setting.
NEWEST_LISTED = {"numpy": (2, 4), "torch": (2, 13)}
_ERRORS = {"divide": "warn", "over": "warn", "under": "ignore", "invalid": "warn"}
_PRINTING: dict[str, Any] = {"precision": 8, "threshold": 1000, "edgeitems": 3, "linewidth": 75}
_PRINTING |= {"suppress": False, "sign": "-", "floatmode": "maxprec", "legacy": False}
_PRINTING |= {"nanstr": "nan", "infstr": "inf"}

# Checkpoints refer to them by their keys.
SETTINGS = {
    ("decimal", "context"): Setting(
        lambda m: (m.getcontext().prec, m.getcontext().rounding),
        _set_decimals,
        lambda m: (28, m.ROUND_HALF_EVEN),
    ),
    ("decimal", "traps"): Setting(
        lambda m: _traps(m.getcontext()), _set_traps, lambda m: _traps(m.DefaultContext)
    ),
    ("numpy", "errors"): Setting(lambda m: m.geterr(), lambda m, value: m.seterr(**value), lambda _: _ERRORS),
    ("numpy", "printing"): Setting(
        _printing, lambda m, value: m.set_printoptions(**value), lambda _: _PRINTING
    ),
    ("sklearn", "config"): Setting(
        lambda m: m.get_config(), lambda m, value: m.set_config(**value), lambda m: m._config._global_config
    ),
    # A program that turns gradients off for itself still trains, and a worker's threads follow its slots.
    ("torch", "gradients"): Setting(
        lambda m: m.is_grad_enabled(), lambda m, value: m.set_grad_enabled(value)
    ),
    ("torch", "threads"): Setting(lambda m: m.get_num_threads(), lambda m, value: m.set_num_threads(value)),
    ("torch", "dtype"): Setting(
        lambda m: m.get_default_dtype(), lambda m, value: m.set_default_dtype(value), lambda m: m.float32
    ),
    ("torch", "determinism"): Setting(
        lambda m: m.get_deterministic_debug_mode(),
        lambda m, value: m.set_deterministic_debug_mode(value),
        lambda _: 0,
    ),
    ("torch", "oneDNN"): Setting(
        lambda m: m.backends.mkldnn.enabled,
        lambda m, value: setattr(m.backends.mkldnn, "enabled", value),
        lambda _: True,
    ),
}
IN_FORMAT_6 = tuple(SETTINGS)  # Its checkpoints do not say what a loop did to the rest.
SETTINGS |= {
    ("numpy", "buffer"): Setting(lambda m: m.getbufsize(), lambda m, value: m.setbufsize(value)),
    ("torch", "precision"): Setting(_precisions, _set_precisions),
    # It is the processor's, so it is read from a division.
    ("torch", "flush_denormal"): Setting(
        lambda _: sys.float_info.min / 2 == 0, lambda m, value: m.set_flush_denormal(value)
    ),
    ("torch", "autocast"): Setting(_autocast),
    ("torch", "autocast_cache"): Setting(lambda m: m.is_autocast_cache_enabled()),
    ("torch", "inference_mode"): Setting(lambda m: m.is_inference_mode_enabled()),
    ("torch", "oneDNN_determinism"): _native("_get_mkldnn_deterministic", "_set_mkldnn_deterministic"),
    ("torch", "flash_attention"): _native("_get_flash_sdp_enabled", "_set_sdp_use_flash"),
    ("torch", "math_attention"): _native("_get_math_sdp_enabled", "_set_sdp_use_math"),
    ("torch", "half_attention"): _native(
        "_get_math_sdp_allow_fp16_bf16_reduction", "_set_math_sdp_allow_fp16_bf16_reduction"
    ),
    ("torch", "fast_attention"): Setting(
        lambda m: m.backends.mha.get_fastpath_enabled(),
        lambda m, value: m.backends.mha.set_fastpath_enabled(value),
    ),
    ("torch", "nnpack"): _native("_get_nnpack_enabled", "_set_nnpack_enabled"),
    ("torch", "quantized_engine"): _native("_get_qengine", "_set_qengine"),
    ("torch", "opt_einsum"): _of_einsum("enabled"),
    ("torch", "einsum_strategy"): _of_einsum("strategy"),
}
_SENT = [(key, each.read) for key, each in SETTINGS.items() if each.default]
_followed: Values = {}


@functools.cache
def _default(key: tuple[str, str]) -> Any:
    default = SETTINGS[key].default
    return default and default(importlib.import_module(key[0]))


def _read() -> Values:
    """None stands for the default, so that a worker need not import the library for it."""
    values = {}
    for key, read in _SENT:
        if module := sys.modules.get(key[0]):
            try:
                values[key] = None if (value := read(module)) == _default(key) else value
            except AttributeError:  # It is still being imported.
                continue
    return values


def present() -> Values:
    """For a call. A new thread begins with defaults that nobody chose."""
    if threading.current_thread() is threading.main_thread():
        return _read()
    return {key: value for key, value in _read().items() if value is not None}


def follow(wanted: Values) -> None:
    """Make only the caller's changes, so that what a worker has set up once for itself stays."""
    global _followed
    for key in _followed | wanted:
        _change(key, _followed.get(key), wanted.get(key))
    _followed = wanted


@contextlib.contextmanager
def kept() -> Iterator[None]:
    """For an import that the caller had behind it when its settings were read."""
    before = _read() if _followed else {}
    yield
    for key, value in _read().items() if _followed else ():
        if key in _followed:
            _change(key, value, before.get(key))


def _change(key: tuple[str, str], old: Any, new: Any) -> None:
    if old != new and (write := SETTINGS[key].write):
        old, new = (_default(key) if each is None else each for each in (old, new))
        if type(new) is dict:
            new = {name: each for name, each in new.items() if each != old.get(name)}
        write(importlib.import_module(key[0]), new)
