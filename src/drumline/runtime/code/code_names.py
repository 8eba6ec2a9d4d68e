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
