"""Which of the user's functions a worker may run, and which the program may. Doubt counts as a worker."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Set
from types import FunctionType, ModuleType

from drumline.runtime.imports.places import Code, Mentions, Program, key_of, keys_of
from drumline.runtime.imports.unloaded import sources_behind, words_in
from drumline.runtime.imports.uses import Chain, Import, Step, Use
from drumline.runtime.imports.variables import ABSENT, functions_in

sent: set[tuple[str, int]] = set()  # The file and first line of each function that this process has pickled.


class Reach:
    """`running` has the functions that were seen on this process's stacks."""

    def __init__(self, program: Program, running: set[tuple[str, int]]) -> None:
        self._program, self.named_by_workers = program, set[str]()
        self._callees = {code: {each for each, _ in program.callees[code]} for code in program.codes}
        self._named: dict[str, list[Code]] = defaultdict(list)
        for code in program.codes:
            self._named[code.body.name].append(code)
            if code.body.outer and code.body.outer.line:
                self._callees[Code(code.file, code.body.outer)].add(code)
        handed = {each for code in program.codes for each in self._link(code)}
        called = set[Code]().union(*self._callees.values())
        values = {(code.file, name) for code in program.codes for name in code.body.values}

        # A class travels whole, and takes along the script's functions that its methods call.
        taken_along = {each for code in program.codes if code.key in sent for each in self._callees[code]}

        def is_entry(code: Code) -> bool:
            body = code.body
            is_kept = body.is_decorated or (code.file, body.name) in values
            is_local = body.outer and body.outer.line and is_kept
            is_librarys = (body.owner or body.is_decorated) and code not in called
            is_open = bool(code in handed or body.is_implicit or is_local or is_librarys)
            if code.key in sent:
                is_explained = code.file.is_script and (code in called if body.owner else code in taken_along)
                return is_open or not is_explained
            return is_open and code.key not in running

        # The functions of which the source does not show every caller.
        self.entries = {code for code in program.codes if code.body.line and is_entry(code)}
        imports = (code for code in program.codes if not (code.body.line or code.file.is_script))
        at_import = {each for code in imports for each in self._callees[code] if each.file is not code.file}
        self.of_workers = self._closure(self.entries | at_import)
        self.entries |= set(self._named_by_unloaded())
        self.of_workers = self._closure(self.of_workers | self.entries)
        # The script, and a `main` that it has called.
        self.top = {code for code in program.codes if code.file.is_script or code.key in running}
        self.of_program = self._closure(self.top)
        unrun = {code for code in self.entries if code.body.outer and code.body.outer.line}
        self.called_by_program = self._closure(self.top - self.of_workers - unrun, without=unrun)
        self.named_by_workers |= {key for code in self.of_workers for key in code.body.keys}

    def _named_by_unloaded(self) -> Iterator[Code]:
        """By a module that only workers import, if that names their module too."""
        loaded = {code.file.source for code in self._program.codes}
        wanted = {
            (name, file.namespace.get("__package__"))
            for file, body in self.of_workers
            for name in body.imports
        }
        for words in map(words_in, set(sources_behind(wanted)) - loaded):
            self.named_by_workers |= words
            named = (code for word in words for code in self._named.get(word, ()) if word)
            for code in named:
                if not words.isdisjoint(code.file.namespace.get("__name__", "").split(".")):
                    yield code

    def _closure(self, codes: Iterable[Code], without: Set[Code] = frozenset()) -> set[Code]:
        found = set(pending := list(codes))
        for code in pending:
            pending += (new := self._callees[code] - found - without)
            found |= new
        return found

    def _link(self, code: Code) -> list[Code]:
        """Adds the calls that can be matched only by name, and returns the functions that it hands on."""
        file, body = code
        if body not in file.mentions or file.is_script:
            file.mentions[body] = self._mentions(code)
        handed, picked, unknown = file.mentions[body]
        self._callees[code].update(self._program.codes_at(picked))
        found, imports_by_name = self._program.codes_at(handed), _imports_by_name(code)
        for name, is_called in unknown:
            alike = [each for each in self._named.get(name, ()) if each.body.owner or imports_by_name]
            self._callees[code].update(alike)
            found += () if is_called else alike
        return found

    def _mentions(self, code: Code) -> Mentions:
        program, body, found = self._program, code.body, Mentions(set(), set(), set())
        calls = Counter(Use(call.chain, call.line) for call in body.calls)
        for chain in {use.chain for use in Counter(body.reads) - calls}:
            for _, value in program.trails(code, chain):
                found.handed.update(keys_of(value) if type(value) is not property else ())
        for chain in {use.chain for use in calls}:
            is_picked = chain[-1] is Step.ANY
            for _, value in program.trails(code, chain[:-1] if is_picked else chain):
                if is_picked and issubclass(type(value), type | ModuleType):
                    found.picked.update(map(key_of, functions_in(vars(value).values())))
                elif type(value) is FunctionType:  # A decorator that left it as it was may have kept it.
                    codes = program.codes_at([key_of(value)])
                    found.handed.update(each.key for each in codes if each.body.is_decorated)
        for name, is_called, chains in body.attributes:
            if _imports_by_name(code) or not self._is_known(code, chains):
                found.unknown.add((name, is_called))
        return found

    def _is_known(self, code: Code, chains: list[Chain]) -> bool:
        values = (value for chain in chains for _, value in self._program.trails(code, chain))
        return any(type(chain[0]) is Import for chain in chains) or any(each is not ABSENT for each in values)


def _imports_by_name(code: Code) -> bool:
    return not code.body.keys.isdisjoint(("import_module", "modules"))
