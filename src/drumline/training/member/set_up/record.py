"""What set-up has made, as a graph that another process can compare with its own."""

import contextlib
import io
import math
import os
import pickle
import re
import warnings
import zlib
from collections import OrderedDict, deque
from collections.abc import Collection, Hashable, Mapping
from dataclasses import dataclass, field
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any, NamedTuple

import numpy as np
import polars as pl
from xxhash import xxh3_64_hexdigest

from drumline.runtime.code.ownership import is_users
from drumline.runtime.code.serialization import ModulePickler
from drumline.runtime.variables.declarations import PER_PROCESS
from drumline.runtime.variables.recording import OwnModule
from drumline.training.member.carried import arrays, instances, mappings
from drumline.training.member.carried.code_words import is_a_name
from drumline.training.member.carried.exempt import is_handle
from drumline.training.member.carried.kinds import (
    PLAIN,
    Globals,
    Kind,
    are_plain,
    contents,
    kind_of,
    native_base,
)
from drumline.training.member.carried.marks import is_flat, summary_of
from drumline.training.member.carried.walk import Found, Path, walk
from drumline.training.member.files.judge import FOLDER_NAME
from drumline.training.member.set_up import late_imports
from drumline.training.member.set_up.process import STEADY_CLOCKS

# Past these sizes there is only a digest, so that checkpoints stay small.
KEPT_BYTES, ALL_KEPT_BYTES = 2**16, 2**18
TELLING_BYTES = 2**24  # In place of both, for all but arrays, if set-up can tell that it is a restart.
MOST_SHOWN, SAMPLED = 60, 256
_MOST_NOTED_ITEMS, _ITEMS_OF_A_NODE = 2**20, 256  # Elements of arrays, and what a node costs as much as.
KEY, ENTRY, REQUIRES_GRAD = "<key>", "<entry>", "requires_grad"
_UNWRITTEN = ("cell_contents", "<class>", "<globals>", "<import>")
_PROGRAMS_COPY = re.compile(r"(?<=')/[^']*/scratch/[^/]+/program\.\d+")  # Each job and attempt has its own.
_GANG_FOLDER = re.compile(rf"(?<=')/[^']*/{FOLDER_NAME}\w+")  # As `resolve` gives it in one process.
_WRAPPED = "connect", "stat", "lstat", "access", "readlink", *STEADY_CLOCKS
_WRAPPERS = [f"builtins:function {name}" for name in _WRAPPED]
IMMUTABLE = ("value", "link", "fixed")
_OF_LIBRARIES = ("_torchdynamo_wrapper_id",)  # `torch.compile` gives each wrapper its own `id`.


class Node(NamedTuple):
    cls: str  # With its own name, for a function, a class or a module.
    kind: str  # A `Kind`, or "exempt" for what each process has its own of.
    summary: str  # Equal for equal objects, apart from their edges.
    edges: dict[Hashable, int]
    held: int  # How many of the first edges are its contents.
    kept: Any  # A plain value in a list, or a pickle. For a large array, its type and shape.
    values: str = ""  # Of a table, whose summary also depends on how it lies in memory.
    inner: str = ""  # "#" and a digest of what the summary and the edges leave out, such as a set's members.


@dataclass
class Record:
    """Node 0 stands for the roots. `objects` has each node's, in the process that made the record."""

    nodes: list[Node]
    objects: list[Any] = field(default_factory=list)

    def encode(self) -> bytes:
        return zlib.compress(pickle.dumps(list(map(tuple, self.nodes)), 5), 1)

    def array_at(self, index: int | None) -> Any:
        """None if there is no array."""
        return self.objects[index] if index and self.nodes[index].kind == "array" else None

    @classmethod
    def decode(cls, data: bytes) -> "Record":
        return cls([Node(*each) for each in pickle.loads(zlib.decompress(data))])


class Pair(NamedTuple):
    """The nodes that two records have in one place. None if one of them has nothing there."""

    path: Path
    first: int | None
    now: int | None
    above: "Pair | None"
    is_entry: bool = False  # Whether the last step is a dict's key.

    @property
    def label(self) -> str:
        """Its name for a message, which ends before any key that may be a secret."""
        shown, each = self, self
        while each.above:
            if each.is_entry and not is_a_name(each.path[-1]):
                shown = each.above
            each = each.above
        return shown.name

    @property
    def name(self) -> str:
        return written_name(".".join(str(step[1] if type(step) is tuple else step) for step in self.path))


def written_name(dotted_path: str) -> str:
    """As the user would write it. A global goes by its own name."""
    words = dotted_path.split(".")
    if "<globals>" in words[:-1]:
        words = words[len(words) - words[::-1].index("<globals>") :] or words
    return ".".join(word for word in words if word not in _UNWRITTEN)


def variable_named(dotted_path: str) -> str:
    """The variable that holds it, for a message."""
    first, *rest = written_name(dotted_path).split(".")[:2]
    return ".".join([first, *filter(is_a_name, rest)])


def record_of(roots: dict[str, Any], saved_anyway: Collection[Hashable] = (), room: int = 0) -> Record:
    """`room` is for copies of objects. Arrays whose memory is `saved_anyway` need none."""
    return _Recorder(saved_anyway, room).record(roots)


def notes_of(values: Mapping[str, Any], beside: Record, spelt: Collection[str]) -> dict[str, Node]:
    """Each value as one node, whose `inner` covers all of it that the record does not.

    That is empty for one that cannot be compared, or is large and has a name that is not `spelt`.
    """
    paths: dict[int, Path] = {0: ()}
    known, notes = dict[int, Path](), {}
    for at, node in enumerate(beside.nodes):
        known[id(beside.objects[at])] = paths.get(at, ())
        paths |= {
            child: (*paths.get(at, ()), step) for step, child in node.edges.items() if child not in paths
        }
    recorder = _Recorder((), ALL_KEPT_BYTES)
    for name, value in values.items():
        notes[name] = node = Node(class_name(type(value)), "", "", {}, 0, None)
        with contextlib.suppress(Exception):  # Any object's own code may raise.
            if name.rpartition(".")[2] in spelt or not _is_large(value, known):
                is_whole = is_frame(value) or kind_of(value) == "value" or isinstance(value, np.ndarray)
                node = recorder.record({"": value}).nodes[1] if is_whole else node
                notes[name] = node._replace(edges={}, inner=recorder.parts_of(value, known))
    return notes


def _is_large(value: Any, known: Collection[int]) -> bool:
    """Without the objects that have those ids."""
    items = 0
    for _, obj, kind, held, *_ in walk(
        {"": value}, lambda at, o: "value" if id(o) in known else _classify(at, o)
    ):
        has_shape = kind == "array" or is_frame(obj) or type(obj).__module__.startswith(("pyarrow", "scipy"))
        items += math.prod(getattr(obj, "shape", ())) if has_shape else len(obj) if is_flat(obj) else 0
        if (items := items + _ITEMS_OF_A_NODE * (1 + len(held))) > _MOST_NOTED_ITEMS:
            return True
    return False


def summary_of_array(array: Any) -> str:
    is_short = arrays.is_dense(array) and array.ndim and 0 < array.nbytes <= 32
    digest = _digest((str(array.dtype), tuple(array.shape), arrays.digest_of(array)))
    return f"{array.tolist()} #{digest}" if is_short else digest


def class_name(cls: type) -> str:
    cls = ModuleType if issubclass(cls, OwnModule) else cls  # As older records have it.
    return f"{cls.__module__}:{cls.__qualname__}"


def compare(first: Record, now: Record) -> tuple[list[Pair], dict[int, int]]:
    """Returns the places that differ, and for each of `first`'s mutable objects its counterpart."""
    differing: list[Pair] = []
    partners: dict[int, int] = {}
    taken: set[int] = set()
    queue = deque([Pair((), 0, 0, None)])
    while queue:
        pair = queue.popleft()
        one = None if pair.first is None else first.nodes[pair.first]
        other = None if pair.now is None else now.nodes[pair.now]
        if any(each and each.kind == "exempt" for each in (one, other)) or _is_wrapped(one, other):
            continue
        if pair.first is None or pair.now is None or not (one and other) or one.cls != other.cls:
            differing.append(pair)
            continue
        if one.kind not in IMMUTABLE:
            if pair.first in partners or pair.now in taken:
                if partners.get(pair.first) != pair.now:
                    differing.append(pair)
                continue
            partners[pair.first] = pair.now
            taken.add(pair.now)
        if not _are_equal(one, other) or _has_other_order(one, other):
            differing.append(pair)
        if one.kind == other.kind:
            for step in one.edges | other.edges:
                ends = one.edges.get(step), other.edges.get(step)
                queue.append(Pair((*pair.path, step), *ends, pair, one.kind == "mapping"))
    return differing, partners


def _are_equal(one: Node, other: Node) -> bool:
    has_same_values = bool(one.values) and one.values == other.values
    is_alike = one.kind == other.kind and (one.inner == other.inner or one.inner[:1] != "#")  # From format 8.
    return is_alike and (one.summary == other.summary or has_same_values)


def _is_wrapped(*nodes: Node | None) -> bool:
    """Only some starts wrap these, such as the clocks. A native function has no name here."""
    names = {each.cls for each in nodes if each and each.kind in ("fixed", "link")}
    return "builtins:builtin_function_or_method" in names and not names.isdisjoint(_WRAPPERS)


def _has_other_order(one: Node, other: Node) -> bool:
    if one.kind != "mapping" or list(one.edges) == list(other.edges):
        return False
    return [each for each in one.edges if each in other.edges] != [
        each for each in other.edges if each in one.edges
    ]


class _Recorder:
    def __init__(self, saved_anyway: Collection[Hashable], room: int) -> None:
        self._saved_anyway, self._room = saved_anyway, room
        self._folder = os.path.join(os.getcwd(), "")  # The program's is another on each node.
        self._within: list[int] = []  # The objects whose `_inner` is being found.

    def record(self, roots: dict[str, Any]) -> Record:
        made = Record([Node("roots", "attributes", "", {}, len(roots), None)], [roots])
        by_path: dict[Path, int] = {}
        by_id: dict[int, int] = {}
        children: list[tuple[Path, Mapping[Any, Any]]] = [((), roots)]
        for found in walk(roots, _classify, with_values=True):
            by_path[found.path] = by_id[id(found.obj)] = len(made.nodes)
            made.nodes.append(self._node(found))
            made.objects.append(found.obj)
            children.append((found.path, found.edges))
        for node, (path, edges) in zip(made.nodes, children, strict=True):
            for step, child in edges.items():
                node.edges[step] = by_path.get((*path, step)) or by_id[id(child)]
        known = {id(made.objects[at]): path for path, at in by_path.items()}
        for at, (node, obj) in enumerate(zip(made.nodes, made.objects, strict=True)):
            if inner := self._inner(node, obj, known):
                made.nodes[at] = node._replace(inner=f"#{_digest(inner)}")
        for at, obj in enumerate(made.objects):  # Last, so that frames take no room from the rest.
            if (node := made.nodes[at]).kind == "whole" and not node.kept and is_frame(obj):
                made.nodes[at] = node._replace(kept=self._pickled(obj) if len(obj) <= KEPT_BYTES else None)
        return made

    def _node(self, found: Found) -> Node:
        """It may change the edges that the walk takes."""
        _, obj, kind, held, edges, _ = found
        cls: Any = type(obj)
        name = class_name(cls)
        if kind == "value":
            return self._value(obj)
        if kind in ("fixed", "whole") and is_handle(obj):
            edges.clear()
            return Node(name, "exempt", "", {}, 0, None)
        if issubclass(cls, FunctionType | type | ModuleType) or (kind == "fixed" and callable(obj)):
            # An object such as `pl.col` answers to every attribute, and not with a text.
            own_names = (getattr(obj, each, None) for each in ("__qualname__", "__name__"))
            name += f" {next((each for each in own_names if isinstance(each, str)), '')}"
        summary, kept, count = "", None, len(held)
        if kind == "attributes":
            for own in held.keys() & listed_per_process(obj):
                del edges[own]
                count -= 1
        if cls is Globals and obj.namespace.get("__name__") and is_users(obj.namespace["__name__"]):
            edges |= late_imports.modules_of(obj).items()
        if kind == "array":
            summary, kept = self._array(obj)
            if not isinstance(obj, np.ndarray):
                edges[REQUIRES_GRAD] = obj.requires_grad
        elif kind == "generator":  # Every checkpoint holds its state.
            kept = self._pickled(obj) if self._room > ALL_KEPT_BYTES else None
        elif kind == "mapping":
            edges |= _by_place(obj, held, edges)
        elif kind in ("whole", "fixed") or cls is FunctionType:
            summary = _digest(summary_of(obj))
            has_room = self._room > ALL_KEPT_BYTES or cls in (io.StringIO, io.BytesIO)
            if kind == "whole" and (is_plain_container(obj) if is_flat(obj) else has_room):
                kept = self._pickled(obj)
            if kind == "whole" and (attributes := instances.attributes_of(obj)):
                rest = dict(edges)
                edges.clear()
                edges |= {key: each for key, each in attributes.items() if type(each) in PLAIN}
                count = len(edges)
                edges |= rest
        return Node(name, kind, summary, {}, count, kept, _digest_of_table(obj))

    def _inner(self, node: Node, obj: Any, known: Mapping[int, Path]) -> object:
        """What no other node describes. `known` has the paths of the objects that have nodes, by id."""
        cls: Any = type(obj)
        if node.kind in ("exempt", "value") or id(obj) in self._within[:-1]:
            return None
        if issubclass(cls, set | frozenset) and not are_plain(obj):
            return sorted(self.parts_of(each, known) for each in obj)
        if cls is BuiltinFunctionType:
            return obj.__qualname__
        if node.kind == "array" and _is_large_and_lent(obj):
            places = np.linspace(0, obj.size - 1, SAMPLED, dtype=int)  # A mapped file may be of any size.
            return arrays.digest_of(obj.flat[places] if mappings.file_of(obj) else obj)
        if (
            node.kind == "whole" and native_base(cls) is object and node.summary == _digest(None)
        ):  # No pickle.
            return self.parts_of(contents(obj, "attributes"), known)
        return None

    def parts_of(self, obj: Any, known: Mapping[int, Path]) -> str:
        def classify(path: Path, each: Any) -> Kind:
            return "fixed" if id(each) in known and kind_of(each) not in IMMUTABLE else _classify(path, each)

        parts, bare = list[object](), _Recorder((), 0)
        for found in walk({"": obj}, classify, with_values=True):
            if found.kind == "fixed" and id(found.obj) in known and kind_of(found.obj) != "fixed":
                found.edges.clear()
                parts.append((found.path, known[id(found.obj)]))
                continue
            node = bare._node(found)
            self._within.append(id(found.obj))
            inner = self._inner(node, found.obj, known)
            self._within.pop()
            parts.append((found.path, node.cls, node.values or node.summary, inner))
            for step in "<class>", "<globals>":  # Edits of code are judged elsewhere.
                found.edges.pop(step, None)
        return _digest(parts)

    def _value(self, value: Any) -> Node:
        name = class_name(type(value))
        summary = repr(value) if type(value) is int and abs(value) < 2**256 else summary_of(value)
        summary = summary.replace(self._folder, "").replace(self._folder[:-1] + "'", ".'")
        summary = _GANG_FOLDER.sub("<gang.folder>", _PROGRAMS_COPY.sub("<program>", summary))
        if len(summary) <= MOST_SHOWN and type(value) in (bool, float, int, str, type(None)):
            return Node(name, "value", summary, {}, 0, [value])
        kept = self._pickled(value, is_counted=len(summary) > 4096)
        if len(summary) > MOST_SHOWN:
            summary = f"{summary[:MOST_SHOWN]}... #{_digest(summary)}"
        return Node(name, "value", summary, {}, 0, kept)

    def _array(self, array: Any) -> tuple[str, Any]:
        if not arrays.is_dense(array):
            return summary_of_array(array), None
        form = str(array.dtype), tuple(array.shape)
        if _is_large_and_lent(array):
            return str(form), None
        summary = summary_of_array(array)
        if array.nbytes > KEPT_BYTES or arrays.memory_of(array) in self._saved_anyway:
            return summary, form
        return summary, self._pickled(arrays.copy_of(array)) or form

    def _pickled(self, obj: object, is_counted: bool = True) -> bytes | None:
        most = self._room if self._room > ALL_KEPT_BYTES or not is_counted else min(self._room, KEPT_BYTES)
        if is_counted and most <= 0:
            return None
        with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):
            ModulePickler(stream := _Bounded(max(most, KEPT_BYTES * (not is_counted))), protocol=5).dump(obj)
            self._room -= stream.tell() * is_counted
            return stream.getvalue()
        return None


class _Bounded(io.BytesIO):
    def __init__(self, most: int) -> None:
        super().__init__()
        self._most = most

    def write(self, data: Any) -> int:
        if self.tell() + memoryview(data).nbytes > self._most:
            raise OverflowError
        return super().write(data)


def _classify(_: Path, obj: Any) -> Kind:
    kind = kind_of(obj)
    is_drumlines = kind == "fixed" and type(obj).__module__.startswith("drumline.") and not is_handle(obj)
    return "whole" if is_drumlines or is_flat(obj) else kind


def _is_large_and_lent(array: Any) -> bool:
    return arrays.is_read_only(array) and array.nbytes > TELLING_BYTES


def listed_per_process(obj: Any) -> Collection[str]:
    """The names that a module or a class declares to be each process's own, or that a library's are."""
    if not issubclass(type(obj), Globals | ModuleType | type):
        return _OF_LIBRARIES
    names: Collection[str] = (obj.namespace if type(obj) is Globals else vars(obj)).get(PER_PROCESS, ())
    return names


def is_plain_container(obj: Any) -> bool:
    """Else a copy would have other objects in it."""
    return is_flat(obj) and are_plain(obj) and (not isinstance(obj, dict) or are_plain(obj.values()))


def is_frame(obj: Any) -> bool:
    package, name = str(type(obj).__module__).partition(".")[0], type(obj).__name__
    return package in ("polars", "pandas") and name in ("DataFrame", "Series")


def _digest_of_table(obj: Any) -> str:
    """Empty for anything else, and if Polars cannot hash its rows."""
    package, name = str(type(obj).__module__).partition(".")[0], type(obj).__name__
    if not (is_frame(obj) or (package == "pyarrow" and name in ("Table", "RecordBatch", "ChunkedArray"))):
        return ""
    with (
        contextlib.suppress(Exception, pl.exceptions.PanicException),
        warnings.catch_warnings(action="ignore"),
    ):
        table: Any = obj.to_frame() if name == "Series" else obj
        if package == "pandas":
            form = repr((list(table.columns), table.dtypes.tolist(), table.attrs))
            rows = pl.from_pandas(table.reset_index())
        else:
            form, rows = "", pl.DataFrame(table)
        if pl.Object not in rows.dtypes:
            return _digest((form, str(rows.schema), arrays.digest_of(rows.hash_rows().to_numpy())))
    return ""


def _by_place(obj: Any, held: dict[Any, Any], edges: dict[Hashable, Any]) -> dict[Hashable, Any]:
    """Keys that each process makes its own of, as `id` does and PyTorch for hooks, go by their places.

    Returns the edges to keys that are objects.
    """
    is_of_hooks = type(obj) is OrderedDict and all(map(callable, held.values()))
    if any(type(key) is int and (is_of_hooks or mappings.is_address(key)) for key in held):
        steps = list(edges.items())
        edges.clear()
        edges |= {(ENTRY, at) if at < len(held) else step: each for at, (step, each) in enumerate(steps)}
        return {}
    return {(KEY, at): key for at, key in enumerate(held) if type(key) not in PLAIN}


def _digest(summary: object) -> str:
    return xxh3_64_hexdigest(ascii(summary).encode())
