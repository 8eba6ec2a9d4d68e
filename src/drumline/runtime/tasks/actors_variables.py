"""An actor keeps the script's variables that its own code names. Any other comes with each argument."""

import functools
import pickle
from types import FunctionType

from drumline.errors import PicklingError
from drumline.runtime.code import digests, namespace
from drumline.runtime.code.digests import Digests
from drumline.runtime.variables.unsent import code_as_sent


class ActorsVariables:
    def __init__(self, definition: bytes, actor: type) -> None:
        self._definition, self._actor = definition, actor
        self._brought = functools.lru_cache(4)(_variables_in)  # By the definition of a call's arguments.
        self._own = functools.lru_cache(16)(self._find_own)

    @functools.cached_property
    def given(self) -> Digests:
        """As its callers last gave them."""
        return _variables_in(self._definition)

    def _find_own(self, brought: frozenset[str]) -> set[str]:
        """The names that its code uses outside the classes brought, and the ids of the classes among them."""
        code, lineage = code_as_sent(self._definition), {each.__name__ for each in self._actor.__mro__}
        others = {e.__name__ for e in code if isinstance(e, type) and namespace.id_of(e) in brought} - lineage
        own = [e for e in code if type(e) is FunctionType and others.isdisjoint(e.__qualname__.split("."))]
        named = digests.globals_of(own)
        cells = (cell.cell_contents for each in own for cell in each.__closure__ or ())
        values = *named.values(), *cells, *self._actor.__mro__
        classes = (each for each in values if issubclass(type(each), type) and each.__module__ == "__main__")
        return {name for name, _ in named} | set(map(namespace.id_of, classes))

    def renew(self, definition: bytes) -> None:
        """Takes in the code of a call's arguments. What the actor has done to its own classes stays."""
        now = self._brought(definition)
        own = self._own(owners := frozenset(owner for owner, _ in now))
        changed = [key for key in digests.changed_since(self.given, now) if key[0] in own]
        if names := [name for owner, name in changed if owner == name]:
            raise PicklingError(
                f"{', '.join(names)} has changed since this actor was made. The actor's own code has the old "
                "value, and the code in this call's arguments would need the new one. Pass it as an "
                "argument, or make a new actor"
            )
        with namespace.adding_to_call({*changed, *(key for key in now if key[0] not in own)}):
            pickle.loads(definition)
        self.given = {key: each for key, each in self.given.items() if key[0] not in owners} | now


def _variables_in(definition: bytes) -> Digests:
    return digests.of_variables(code_as_sent(definition))
