"""The names that a piece of code mentions. Fingerprints and saved state both go by them."""

import dis
from collections.abc import Iterator
from types import CodeType

READS_GLOBAL, READS_ATTRIBUTE = ("LOAD_GLOBAL", "LOAD_NAME"), ("LOAD_ATTR", "LOAD_METHOD")


def names_used(code: CodeType, operations: tuple[str, ...]) -> list[str]:
    """In order and with repeats, and then those of the code that is nested in it."""
    steps = (step for each in nested_code(code) for step in dis.get_instructions(each))
    return [step.argval for step in steps if step.opname in operations]


def nested_code(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from nested_code(constant)


def imports_in(code: CodeType) -> Iterator[str]:
    """With their leading dots, and with each name that is taken from a module, since it may be one too."""
    for each in nested_code(code):
        steps = [step for step in dis.get_instructions(each) if step.opname != "EXTENDED_ARG"]
        for level, names, step in zip(steps, steps[1:], steps[2:], strict=False):
            if step.opname == "IMPORT_NAME":
                for name in names.argval or [""]:
                    yield "." * level.argval + ".".join(filter(None, [step.argval, name]))
