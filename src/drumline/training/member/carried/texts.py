"""Any text that the loop carries may be a secret, so checkpoints have them in one encrypted table."""

import datetime
import io
import pickle
import sys
from collections import defaultdict
from collections.abc import Hashable, Iterable
from numbers import Number
from types import BuiltinFunctionType, FunctionType, MethodType, ModuleType, NoneType
from typing import Any

import numpy as np

from drumline.runtime.code.serialization import ModulePickler
from drumline.training.member.carried.kinds import contents, extras, kind_of
from drumline.training.member.state import sealing

TEXTS = frozenset({str, bytes, pickle.PickleBuffer})
_LABEL = "the texts of the loop"
_NUMBERS = (Number, NoneType, range, np.bool_, np.dtype, np.datetime64)
_TIMES = (datetime.date, datetime.time, datetime.timedelta)
_CODE = (type, FunctionType, BuiltinFunctionType, MethodType, ModuleType)
Place = tuple[Hashable, int, int]  # A variable, the text's number among those it leads to, and their count.


def is_textless(value: object) -> bool:
    """True for a number, a time or an array's type. Only such values are shown, or stored as they are."""
    of_torch = (torch.dtype, torch.device) if (torch := sys.modules.get("torch")) else ()
    return issubclass(type(value), _NUMBERS + _TIMES + of_torch) and type(value) is not np.dtypes.VoidDType


def is_array_of_texts(array: Any) -> bool:
    return isinstance(array, np.ndarray) and array.dtype.kind in "SUVT"


class Texts:
    """Those that set-up made. If the token is lost, each gives way to the one that now has its place."""

    def __init__(self) -> None:
        self._by_variable: dict[Hashable, list[Any]] = defaultdict(list)
        self._places: dict[str | bytes, tuple[Hashable, int]] = {}

    def note(self, variable: Hashable, values: Iterable[Any]) -> None:
        for text in (each for each in values if type(each) in (str, bytes) and each):
            self._places.setdefault(text, (variable, len(self._by_variable[variable])))
            self._by_variable[variable].append(text)

    def has_any(self, plain_values: Iterable[Any]) -> bool:
        return not self._places.keys().isdisjoint(plain_values)

    def place_of(self, text: Any) -> Place | None:
        found = self._places.get(text) if type(text) in (str, bytes) else None
        return found and (*found, len(self._by_variable[found[0]]))

    def open_table(self, stored: bytes) -> list[Any]:
        places, sealed = pickle.loads(stored)
        if (texts := sealing.unseal_object(sealed, _LABEL)) is not None:
            return list(texts)
        if not (places and all(len(self._by_variable[name]) == count for name, _, count in places)):
            sealing.refuse_for_old_token("the loop carries a text that set-up does not make")
        sealing.require_old_token("the loop carries a text of set-up")
        return [self._by_variable[name][number] for name, number, _ in places]


class TextTable:
    """Takes the texts out of one snapshot's pickles. Only those stay that are known to be no user's data."""

    def __init__(self, of_set_up: Texts, words: Iterable[str]) -> None:
        self._of_set_up = of_set_up
        self._public: set[Any] = {"", b"", *words}
        self._scalars: set[object] = set()  # NumPy's types whose pickles have been looked at.
        self._numbers: dict[Hashable, int] = {}
        self._texts: list[Any] = []

    def number_of(self, text: Any) -> int | None:
        """None if it stays in the pickle."""
        if (
            type(text) is pickle.PickleBuffer
            and len(raw := text.raw()) < 2**14
            and bytes(raw) in self._public
        ):
            return None  # The state of a random generator.
        key = text if type(text) in (str, bytes) else id(text)
        if key not in self._numbers:
            if key in self._public and not self._of_set_up.has_any((key,)):
                return None
            self._numbers[key] = len(self._texts)
            self._texts.append(text)
        return self._numbers[key]

    def allow(self, names: Iterable[Any]) -> None:
        self._public.update(each for each in names if type(each) in (str, bytes))

    def public_pickle(self, textless: object) -> bytes:
        self._public.add(data := pickle.dumps(textless))
        return data

    def allow_parts_of(self, obj: Any) -> None:
        """Call before it is pickled. Names of code and attributes stay, as does all that spells a number."""
        if issubclass(type(obj), np.number | np.bool_):
            self._public.add(obj.tobytes())
            if obj.dtype in self._scalars:
                return
            self._scalars.add(obj.dtype)
        if issubclass(type(obj), _CODE):
            self.allow(getattr(obj, name, None) for name in ("__module__", "__qualname__", "__name__"))
        elif (kind := kind_of(obj)) == "attributes":
            self.allow(contents(obj, kind))
        elif (kind == "generator" or is_textless(obj)) and not extras(obj).keys() - {"gauss_next"}:
            _PartFinder(self).dump(obj)

    def stored(self) -> bytes | None:
        if not self._texts:
            return None
        places = [self._of_set_up.place_of(each) for each in self._texts]
        sealed = sealing.seal_object(self._texts, _LABEL)
        return pickle.dumps((None if None in places else places, sealed), 5)


class _PartFinder(ModulePickler):
    def __init__(self, table: TextTable) -> None:
        super().__init__(io.BytesIO(), protocol=5)
        self._table = table

    def persistent_id(self, part: Any) -> None:
        self._table.allow((bytes(part.raw()) if type(part) is pickle.PickleBuffer else part,))
