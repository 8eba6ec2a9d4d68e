"""A checkpoint restores a flag without the state that it stands for, so a loop's changes are declared."""

import functools
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

from drumline.errors import PicklingError
from drumline.runtime.variables import withholding
from drumline.runtime.variables.capturing import Place, capturer, has_identity
from drumline.runtime.variables.declarations import PER_PROCESS, SENT, home_of, is_sent, line_for
from drumline.runtime.variables.own import is_generator
from drumline.runtime.variables.pickling import Variable, pickle_of
from drumline.runtime.variables.places import ABSENT, Places
from drumline.runtime.variables.recording import record
from drumline.runtime.variables.watch import Look, Watched


class _Found(NamedTuple):
    place: Place
    value: Any
    namespace: dict[str, Any]
    is_listed: bool  # In `__per_process__`.
    is_sent: bool

    def watched(self) -> Watched:
        listed = {} if self.is_listed else capturer.listed
        return Watched(
            "", self.value, functools.partial(pickle_of, [Variable(*self.place, self.value)], listed)
        )


class LoopVariables:
    """Make it where the loop begins, before any restore. All that ran until then runs in every process.

    `scripts` has the globals of the script's functions. No declared value is pickled: it may be a model.
    """

    def __init__(self, scripts: Iterable[dict[str, Any]]) -> None:
        self._scripts = list({id(each): each for each in scripts}.values())
        capturer.look(Look.THOROUGH)
        capturer.notes_listed = True
        self._seen = {
            (name, path): item for name, each in capturer.modules.items() for path, item in each.items.items()
        }
        self._seen |= {
            each.place: each.watched() for each in self._found() if each.is_listed and not each.is_sent
        }
        self._first = {place: item.digest for place, item in self._seen.items()}
        self._modules = {*capturer.modules, "__main__"}

    def refuse_undeclared(self, tracked: Iterable[object]) -> None:
        withholding.repeat_refusal()
        found = list(self._found())
        declared = {id(each.value) for each in found if each.is_sent and has_identity(each.value)}
        declared.update(map(id, tracked))
        for each in found:
            is_declared = each.is_sent or id(each.value) in declared or is_generator(type(each.value))
            if not is_declared and self._has_changed(each):
                module, path = each.place
                label = ".".join(part.strip("<>") for part in (module, *path)).removeprefix("__main__.")
                raise PicklingError(
                    f"the training loop has changed {label}, and a restart would get the checkpoint's "
                    f"value. If that is right, as for a counter or a cache, put "
                    f"{line_for(each.namespace, SENT, path[0])} in {home_of(each.namespace)}. If it is a "
                    'connection, a loaded model or a flag that says "set up", run that set-up above the loop'
                )

    def _has_changed(self, found: _Found) -> bool:
        item = self._seen.get(found.place)
        if not item or item.value is not found.value or item.has_changed(Look.THOROUGH):
            item = self._seen[found.place] = found.watched()
        module, path = found.place
        if module in self._modules:
            return item.digest != self._first.get(found.place)
        imported = record.modules[module]  # The loop has imported it.
        return (path, item.digest) not in imported.imports_made and item.digest != imported.digests.get(path)

    def _found(self) -> Iterator[_Found]:
        for name, imported in record.modules.copy().items():
            places = Places(imported.module)
            for path, value in (places.values | places.per_process).items():
                if value is not ABSENT and imported.definitions.get(path, ABSENT) is not value:
                    is_listed, sent = path in places.per_process, imported.is_sent(path, value)
                    yield _Found((name, path), value, vars(imported.module), is_listed, sent)
        for space in self._scripts:
            for name in space.keys() & space.get(PER_PROCESS, ()):
                yield _Found(("__main__", (name,)), space[name], space, True, is_sent(space, name))
