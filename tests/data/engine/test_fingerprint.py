import math
import sys
import types

import numpy as np
import polars as pl
import pytest

import drumline as dl
from drumline.data.logical.fingerprint import fingerprint


@pytest.mark.parametrize("number", [float, np.float32, np.float64])
def test_plans_that_differ_only_in_an_infinity_or_nan_are_told_apart(number):
    def of(value):
        return fingerprint(dl.range(5).select(pl.col("id").fill_null(number(value))).plan, [])

    assert len({of(value) for value in (math.inf, -math.inf, math.nan, math.inf)}) == 3


MODULE = """
import functools
LIMIT = 3

def helper(frame):
    return frame.head(LIMIT)

def function(frame, rows=1, *, more=2):
    return helper(frame).tail(rows + more)

class Base:
    def cut(self, frame):
        return frame[4:]

class Mapper(Base):
    scale = 5

    def __init__(self, offset=6):
        self.offset = offset

    def __call__(self, frame):
        return function(self.cut(frame)) * self.scale + self.offset + 7
"""


@pytest.fixture
def fingerprint_of(tmp_path, monkeypatch):
    def of(source):
        path = tmp_path / f"{len(list(tmp_path.iterdir()))}.py"
        path.write_text(source)
        monkeypatch.setitem(sys.modules, "mappers", module := types.ModuleType("mappers"))
        module.__file__ = str(path)
        exec(compile(source, path, "exec"), vars(module))
        return fingerprint(dl.range(5).map_batches(module.Mapper).plan, [])

    return of


@pytest.mark.parametrize("digit", "1234567")
def test_any_edit_of_an_imported_class_is_noticed(fingerprint_of, digit):
    assert fingerprint_of(MODULE.replace(digit, "9")) != fingerprint_of(MODULE)


def test_comments_annotations_and_other_code_are_not_edits(fingerprint_of):
    edited = MODULE.replace("helper(frame):", 'helper(frame: object):\n    """New."""  # Too.')
    assert fingerprint_of(f"UNUSED = 1\n{edited}") == fingerprint_of(MODULE)
