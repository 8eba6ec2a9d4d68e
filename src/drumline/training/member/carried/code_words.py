"""Which texts a message may show. A dict's key is a name if some code spells it, and else it is data."""

import functools
import gc
import sys
from types import FunctionType, ModuleType

from drumline.runtime.code.code_names import nested_code
from drumline.runtime.variables.recording import OwnModule


def is_a_name(key: object) -> bool:
    if not isinstance(key, str | bytes):
        return True
    # PyTorch numbers its layers with texts.
    return (key.isdigit() and len(key) < 4) or key in _own_words() or key in _all_words()


@functools.cache
def _own_words() -> set[object]:
    """The collector does not list the libraries that were imported before this process was forked."""
    return _words_of(gc.get_objects())


@functools.cache
def _all_words() -> set[object]:
    """A look at those copies over 10 MB of the parent's pages."""
    named = [
        each
        for one in list(sys.modules.values())
        if type(one) in (ModuleType, OwnModule)
        for each in _in(one)
    ]
    named += [each for cls in named if issubclass(type(cls), type) for each in _in(cls)]
    return _words_of([*gc.get_objects(), *named])


def _words_of(objects: list[object]) -> set[object]:
    words: set[object] = set()
    for outer in {each.__code__ for each in objects if type(each) is FunctionType}:
        for code in nested_code(outer):
            words.update(code.co_names, code.co_varnames)
            for each in code.co_consts:
                words.update(word for word in (each if type(each) is tuple else (each,)) if type(word) is str)
    return words


def _in(namespace: object) -> list[object]:
    return list(vars(namespace).values())
