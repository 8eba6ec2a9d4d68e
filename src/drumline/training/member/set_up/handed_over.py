"""Which of set-up's objects a library gets hold of. It may read any attribute of those."""

import builtins
import dis
import functools
import re
import sys
from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator, Mapping
from dataclasses import dataclass
from inspect import CO_VARARGS, CO_VARKEYWORDS
from types import BuiltinFunctionType, CodeType, FunctionType, MethodType, ModuleType
from typing import Any, NamedTuple

from drumline.runtime.code.code_names import nested_code
from drumline.runtime.code.ownership import is_users
from drumline.training.member.carried import bytecode
from drumline.training.member.carried.kinds import Globals
from drumline.training.member.set_up.record import KEY, Record

# Where a value may come from: a local as `(code, name)`, a global or cell as `name`, an attribute or entry
# as `.name`, a function's result as its code, a call's as `(code, offset)`, or a node of the record.
Places = frozenset[Hashable]
_NONE: Places = frozenset()
# These read no attribute. The first return a number or a flag, and the others pass on what they are given.
_ASKING = {"len", "id", "isinstance", "hasattr", "callable"}
_PASSING = {"enumerate", "zip", "iter", "next", "reversed", "list", "tuple", "dict", "type", "super"}
_PASSING |= {".values", ".items", ".get", ".pop"}
_ADDING = (".append", ".extend", ".insert")
_OWN_CODE = {".__init__", ".__post_init__", ".__call__"}
_BOUND = ("func", "__func__", "__self__")
_CALLS = ("CALL", "CALL_KW", "CALL_FUNCTION_EX")
_JOINING = ("BUILD_", "LIST_", "SET_", "DICT_", "MAP_", "BINARY_", "CALL_INTRINSIC", "MAKE_FUNCTION")
# These look into no operand, or only by a method that a class must define itself. Any other may read all of
# its operands, as `==`, a format, a pattern and a hash do to a dataclass.
_BLIND: tuple[str, ...] = ("NOP", "NOT_TAKEN", "RESUME", "JUMP", "POP_", "PUSH_", "LOAD_", "COPY")
_BLIND += ("SWAP", "RETURN_", "YIELD_", "SEND", "END_", "GET_", "FOR_ITER", "UNPACK_", "IMPORT_", "IS_OP")
_BLIND += ("TO_BOOL", "UNARY_", "BEFORE_", "WITH_", "RERAISE", "CHECK_", "CLEANUP_", "STORE_ATTR", "LIST_")
_BLIND += ("BUILD_LIST", "BUILD_TUPLE", "BUILD_CONST_KEY_MAP", "BUILD_SLICE", "BUILD_STRING", "KW_NAMES")
_BLIND += (
    "DELETE_ATTR",
    "BINARY_SLICE",
    "STORE_SLICE",
    "CALL_INTRINSIC",
    "MAKE_FUNCTION",
    "SET_FUNCTION_ATTRIBUTE",
    "DICT_",
)
_PLAIN_HOLDERS = ("builtins", "types", "argparse", "abc", "typing")
# These call, copy, print or store a model, and act on no setting that its own class adds. Any other may.
_KNOWN_LIBRARIES = {"drumline", "builtins", "copy", "pickle", "_pickle", "joblib", "logging", "numpy"}
_KNOWN_LIBRARIES |= {"torch", "torchvision", "torchmetrics", "sklearn", "xgboost", "lightgbm"}
_KNOWN_LIBRARIES |= {"lightning", "pytorch_lightning", "lightning_fabric"}


@dataclass(frozen=True)
class _Of:
    """Goes with an attribute's place, and says whose it is."""

    owner: Places


@dataclass(frozen=True)
class _In:
    """What the loop has put in that container, as opposed to what set-up has."""

    container: Places


@dataclass(frozen=True)
class _Import:
    module: str


class _Call(NamedTuple):
    callee: Places
    positional: list[Places]
    named: dict[str, Places]
    spread: Places  # What `*` and `**` give.
    result: Hashable


class HandedOver:
    """Follows values from name to name through the given code, in any order of its lines."""

    def __init__(
        self, record: Record, frames: Mapping[str, CodeType], code: Mapping[CodeType, list[dis.Instruction]]
    ) -> None:
        self._record = record
        self._sources: dict[Hashable, set[Hashable]] = defaultdict(set)
        self._calls: list[_Call] = []
        self._operands: set[Hashable] = set()  # What the interpreter's own code may read whole.
        self._methods: set[int] = set()
        for index, node in enumerate(record.nodes):
            self._note_edges(index, frames)
            for method in self._methods_of(node.edges.get("<class>")):
                self._methods.add(method)
                self._bind(record.objects[method].__code__, [frozenset({index})])
        for each, instructions in code.items():
            self._read(each, instructions)

    def among(self, reached: Iterable[int]) -> set[int]:
        """The nodes that a library is passed, or that one of its objects among `reached` holds."""
        given: dict[bool, set[Hashable]] = {False: set(), True: set()}  # By whether the library is known.
        for index in reached:
            packages = _packages_of(self._record.objects[index]) - sys.stdlib_module_names
            given[is_known := packages <= _KNOWN_LIBRARIES].update(self._held_by_library(index))
            if not is_known:  # Its methods may pass `self` on.
                given[False].add(index)
        size, harmless = -1, _ASKING | _PASSING
        while size != (size := sum(map(len, self._sources.values()))):
            foreign = [call for call in self._calls if not (self._enter(call) or call.callee & harmless)]
        given[True] |= self._operands
        for call in foreign:
            handed = given[self._is_known(call.callee)]
            handed.update(call.spread, *call.positional, *call.named.values())
            if call.callee.isdisjoint(_ADDING) and not self._nodes(call.callee):  # A method gets its owner.
                handed |= _owners(call.callee)
        return self._below(given[True], opens_models=False) | self._below(given[False], opens_models=True)

    def _is_known(self, callee: Places) -> bool:
        """Whether it is seen to come from known libraries, and from no other."""
        packages: set[str] = set()
        seen, waiting = set(), list(callee)
        while waiting:
            if (place := waiting.pop()) in seen:
                continue
            seen.add(place)
            if type(place) is int:
                packages |= _packages_of(self._record.objects[place])
                waiting += self._nodes([place])
                waiting += (at for step, at in self._record.nodes[place].edges.items() if step in _BOUND)
            elif type(place) is _Import:
                packages.add(place.module.partition(".")[0])
            elif type(place) is _Of:
                waiting += place.owner
            elif sources := self._sources.get(place):
                waiting += sources
            elif place in vars(builtins):
                packages.add("builtins")
        return not callee.isdisjoint(_ADDING) or (bool(packages) and packages <= _KNOWN_LIBRARIES)

    def _below(self, given: Iterable[Hashable], opens_models: bool) -> set[int]:
        found, waiting = set(), list(self._nodes(given))
        while waiting:
            if (index := waiting.pop()) not in found and self._is_data(index, opens_models):
                found.add(index)
                waiting += self._record.nodes[index].edges.values()
        return found

    def _is_data(self, index: int, opens_models: bool) -> bool:
        """A library calls the rest, such as a function or a model, whose own code says what it reads."""
        cls = type(self._record.objects[index])
        if issubclass(cls, type | FunctionType | MethodType | functools.partial):
            return False
        return opens_models or not (self._record.nodes[index].kind == "attributes" and _library_bases(cls))

    def _held_by_library(self, index: int) -> Iterator[int]:
        obj, node = self._record.objects[index], self._record.nodes[index]
        cls: Any = type(obj)
        if cls is functools.partial and node.kind != "exempt":
            listed, named = (self._record.nodes[node.edges[each]].edges for each in ("args", "keywords"))
            given: list[Places] = [frozenset({at}) for at in listed.values()]
            by_name: dict[str, Places] = {str(name): frozenset({at}) for name, at in named.items()}
            self._calls.append(_Call(frozenset({node.edges["func"]}), given, by_name, _NONE, ""))
        elif cls is FunctionType:
            if not is_users(obj.__globals__.get("__name__")):
                yield from (at for step, at in node.edges.items() if step in obj.__code__.co_freevars)
        elif node.kind == "mapping":  # Any look-up may compare its keys.
            yield from (at for step, at in node.edges.items() if type(step) is tuple and step[0] == KEY)
        elif node.kind == "attributes" and cls is not Globals:
            for base in _library_bases(cls):
                yield from (at for step, at in node.edges.items() if step in _names_in(base))

    def _note_edges(self, index: int, frames: Mapping[str, CodeType]) -> None:
        is_variable = type(self._record.objects[index]) in (Globals, FunctionType)
        for step, child in self._record.nodes[index].edges.items():
            if index:
                self._sources[f"{step}" if is_variable else f".{step}"].add(child)
            elif (label := str(step).partition("."))[0] in frames:
                self._sources[_variable(frames[label[0]], label[2])].add(child)

    def _methods_of(self, cls: int | None) -> Iterator[int]:
        for step, child in self._record.nodes[cls].edges.items() if cls else ():
            if step == "<bases>":
                for base in self._record.nodes[child].edges.values():
                    yield from self._methods_of(base)
            elif type(self._record.objects[child]) is not staticmethod:
                yield from self._functions(child, is_called=False)

    def _functions(self, index: int, is_called: bool = True) -> Iterator[int]:
        """The user's functions that get the arguments if this node is called."""
        obj, edges = self._record.objects[index], self._record.nodes[index].edges
        if inner := [edges[each] for each in ("__wrapped__", "__func__", "fget") if each in edges]:
            yield from self._functions(inner[0], is_called) if inner[0] != index else ()
        elif type(obj) is FunctionType:
            yield from [index] * is_users(obj.__globals__.get("__name__"))
        elif is_called:
            is_class = issubclass(type(obj), type)
            names = ("__init__",) if is_class else ("__call__", "forward")
            methods = self._methods_of(index if is_class else edges.get("<class>"))
            yield from (each for each in methods if self._record.objects[each].__name__ in names)

    def _nodes(self, places: Iterable[Hashable]) -> set[int]:
        """A container stands for its contents too."""
        seen, waiting = set(), [(place, True) for place in places]
        while waiting:
            if (entry := waiting.pop()) in seen:
                continue
            place, opens = entry
            if type(place) is _In:
                waiting += ((each, False) for each in place.container)
            elif type(place) is not int:
                waiting += ((each, opens) for each in self._sources.get(place, ()))
            else:
                is_container = issubclass(type(self._record.objects[place]), dict | list | tuple)
                if is_container and not opens:
                    continue
                edges = self._record.nodes[place].edges.items()
                waiting += (
                    (at, opens) for step, at in edges if is_container or step in ("cell_contents", "_modules")
                )
            seen.add(entry)
        return {each for each, _ in seen if type(each) is int}

    def _enter(self, call: _Call) -> bool:
        """Returns False if it may call a library."""
        callees, owners = self._nodes(call.callee), self._nodes(_owners(call.callee))
        functions = {each for callee in callees for each in self._functions(callee)}
        for index in functions:
            code = self._record.objects[index].__code__
            self._bind(code, [_NONE] * (index in self._methods) + call.positional, call.named, call.spread)
            self._sources[call.result].add(code)
        if functions:
            return not owners or any(map(self._is_users, owners))
        # A hook that is None, or an empty list of them, is never called.
        unset = [
            each is None or (type(each) in (list, tuple) and not each)
            for each in map(self._record.objects.__getitem__, callees or owners)
        ]
        return bool(unset) and all(unset) and call.callee.isdisjoint(_ADDING)

    def _is_users(self, index: int) -> bool:
        node, cls = self._record.nodes[index], type(self._record.objects[index])
        return "<class>" in node.edges or (node.kind == "attributes" and not _library_bases(cls))

    def _bind(
        self, code: CodeType, listed: list[Places], named: Mapping[str, Places] = {}, spread: Places = _NONE
    ) -> None:
        count = code.co_argcount + code.co_kwonlyargcount
        starred = code.co_varnames[count:][: (code.co_flags & (CO_VARARGS | CO_VARKEYWORDS)).bit_count()]
        given = dict(zip(code.co_varnames[: code.co_argcount], listed, strict=False)) | dict(named)
        for name in code.co_varnames[:count]:
            self._sources[_variable(code, name)] |= given.pop(name, spread)
        for name in starred:
            self._sources[_variable(code, name)].update(spread, *listed[code.co_argcount :], *given.values())

    def _read(self, code: CodeType, instructions: list[dis.Instruction]) -> None:
        """Runs the instructions once, in their order, on a stack of places."""
        offsets = [each.offset for each in bytecode.instructions_of(code)]
        depths = {offsets[at]: depth for at, depth in bytecode.depths_in(code).items()}
        stack: list[Places] = []
        jumped: dict[int, list[list[Places]]] = defaultdict(list)
        constant: Any = None  # What the instruction before has loaded.
        before = ""
        for each in instructions:
            if each.offset not in depths:
                continue
            if each.opname != "CALL" or "PRECALL" not in dis.opmap:  # That counts the arguments as gone.
                stack = (stack + [_NONE] * depths[each.offset])[: depths[each.offset]]
            for other in jumped.pop(each.offset, ()):
                stack = [one.union(*other[at : at + 1]) for at, one in enumerate(stack)]
            if each.opname in ("PRECALL", "EXTENDED_ARG"):
                continue
            if each.opname in _CALLS:
                has_names = before == "KW_NAMES" or each.opname == "CALL_KW"
                self._call(code, each, stack, constant if has_names else ())
            else:
                self._run(code, each, stack, constant)
            if each.opcode in dis.hasjrel:
                jumped[each.argval].append(list(stack))
            before = each.opname
            constant = code.co_consts[each.arg or 0] if each.opcode in dis.hasconst else None
            if type(constant) is CodeType:
                stack.append(frozenset({constant}))
                self._read(constant, bytecode.instructions_of(constant))

    def _call(self, code: CodeType, call: dis.Instruction, stack: list[Places], names: Any) -> None:
        is_spread = call.opname == "CALL_FUNCTION_EX"
        count = 1 - dis.stack_effect(call.opcode, call.arg) if is_spread else (call.arg or 0) + 2
        if call.opname == "CALL_KW":
            stack.pop()
        first, second, *given = stack[-count:]
        callee, result = first | second, (code, call.offset)
        passed = _owners(callee).union(*given) if callee & _PASSING else _NONE
        stack[-count:] = [passed | {result}]
        for made in (each for each in first if type(each) is CodeType):  # A comprehension.
            self._bind(made, [second])
            self._sources[result].add(made)
            return
        if is_spread:
            self._calls.append(_Call(callee, [], {}, _NONE.union(*given), result))
            return
        named = {name: given.pop() for name in reversed(names)}
        if not callee.isdisjoint((".get", ".pop", "dict")):  # These hash their keys.
            self._operands.update(*given[:1])
        if any(type(each) is str and each.startswith(".__") for each in callee - _OWN_CODE):
            self._operands |= _owners(callee)  # As the operator that would call it.
        self._calls.append(_Call(callee, given, named, _NONE, result))

    def _run(self, code: CodeType, each: dis.Instruction, stack: list[Places], constant: Any) -> None:
        name, top = each.opname, stack[-1] if stack else _NONE
        effect = dis.stack_effect(each.opcode, each.arg, jump=False)
        self._operands.update(*_looked_into(each, stack, effect))
        if each.opcode in dis.haslocal or each.opcode in dis.hasfree:
            variables = each.argval if type(each.argval) is tuple else (each.argval,)
            for action, variable in zip(re.findall("LOAD|STORE", name), variables, strict=False):
                if action == "LOAD":
                    stack.append(frozenset({_variable(code, variable)}))
                else:
                    self._sources[_variable(code, variable)] |= stack.pop()
        elif name == "LOAD_GLOBAL":
            stack.append(frozenset({each.argval}))
        elif name == "IMPORT_NAME":
            stack[-2:] = [frozenset({_Import(each.argval)})]
        elif name == "IMPORT_FROM":
            stack.append(top | {f".{each.argval}"})
        elif name in ("LOAD_ATTR", "LOAD_METHOD", "LOAD_SUPER_ATTR"):
            stack[-3 if name == "LOAD_SUPER_ATTR" else -1 :] = [frozenset({f".{each.argval}", _Of(top)})]
        elif name == "STORE_ATTR":
            self._sources[f".{each.argval}"] |= stack[-2]
        elif type(constant) is str and (name == "BINARY_SUBSCR" or each.argrepr == "[]"):
            stack[-2:] = [frozenset({f".{constant}", _In(stack[-2])})]
        elif name == "STORE_SUBSCR":
            for place in stack[-2] | {f".{constant}"}:
                self._sources[place] |= stack[-3]
        elif name in ("RETURN_VALUE", "YIELD_VALUE"):
            self._sources[code] |= top
        elif name == "COPY":
            stack.append(stack[-each.argval])
        elif name == "SWAP":
            stack[-1], stack[-each.argval] = stack[-each.argval], top
        elif name.startswith(("GET_ITER", "FOR_ITER", "UNPACK_")):  # From 3.15 on, an iterator is two.
            stack += [top] * effect
        elif name in ("LIST_APPEND", "SET_ADD", "MAP_ADD"):
            stack[effect - each.argval] |= top
        elif name.startswith(_JOINING):
            first = len(stack) + effect - 1
            stack[first:] = [_NONE.union(*stack[first:])]


def _looked_into(each: dis.Instruction, stack: list[Places], effect: int) -> list[Places]:
    """The operands that an instruction may read whole. Of a mapping's entry, that is the key."""
    if each.opname.startswith(_BLIND) or each.opcode in dis.haslocal or each.opcode in dis.hasfree:
        return []
    if each.opname in ("BINARY_SUBSCR", "STORE_SUBSCR", "DELETE_SUBSCR") or each.argrepr == "[]":
        return stack[-1:]
    leaves_one = not each.opname.startswith(("STORE_", "DELETE_", "RAISE_", "MAP_ADD", "SET_"))
    operands = stack[max(len(stack) + effect - leaves_one, 0) :]
    return operands[::2] if each.opname in ("BUILD_MAP", "MAP_ADD") else operands


def _owners(places: Places) -> Places:
    return _NONE.union(*(each.owner for each in places if type(each) is _Of))


def _variable(code: CodeType, name: str) -> Hashable:
    return name if name in code.co_cellvars + code.co_freevars else (code, name)


def _library_bases(cls: type) -> list[Any]:
    return [
        each for each in cls.__mro__ if not (each.__module__ in _PLAIN_HOLDERS or is_users(each.__module__))
    ]


def _packages_of(obj: Any) -> set[str]:
    """The libraries that it is a part or an instance of."""
    cls: Any = type(obj)
    if issubclass(cls, ModuleType):
        modules = [obj.__name__]
    elif issubclass(cls, type | FunctionType | BuiltinFunctionType):
        modules = [obj.__module__ or "builtins"]
    else:
        modules = [each.__module__ for each in _library_bases(cls) if each is not functools.partial]
    return {each.partition(".")[0] for each in modules if not is_users(each)}


@functools.cache
def _names_in(cls: Any) -> set[str]:
    """Those that its methods use."""
    methods = (each for each in vars(cls).values() if type(each) is FunctionType)
    return {name for each in methods for code in nested_code(each.__code__) for name in code.co_names}
