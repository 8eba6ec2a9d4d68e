"""What a rank sends has the same bytes, whichever of its equal values are one object."""

import datetime as dt
import pickle
from collections import namedtuple
from decimal import Decimal

import numpy as np
import pytest

from drumline.training.collectives.pickling import dumps

Point = namedtuple("Point", "x y")
VALUES = [
    *("text", b"bytes", (1, "two"), Point(1, 2), 1j, range(3), dt.date(2020, 1, 1), Decimal("1.0")),
    *(np.float32(1), np.dtype("f4"), np.dtype([("a", "f4")])),
]


@pytest.mark.parametrize("value", VALUES, ids=repr)
def test_it_does_not_show_which_equal_values_are_one_object(value):
    assert dumps([value, value]) == dumps([value, pickle.loads(pickle.dumps(value))])
    assert pickle.loads(dumps([value, value])) == [value, value]


def test_values_that_are_equal_but_not_alike_stay_apart():
    values = [Decimal("1.0"), Decimal("1.00"), (1,), (True,), np.float64(0), np.float64(-0.0), np.int64(0)]
    values += [np.datetime64(1, "s"), np.datetime64(1, "ms"), np.dtype("<f4"), np.dtype(">f4"), "", b""]
    assert repr(pickle.loads(dumps(values))) == repr(values)


def test_a_slice_is_sent_like_its_copy():
    column = np.arange(6).reshape(3, 2)[:, 0]
    assert dumps(column) == dumps(column.copy())


def test_shared_objects_and_cycles_arrive_as_they_were():
    array, ring = np.zeros(2), []
    ring.append((ring,))
    one, other, received = pickle.loads(dumps([array, array, ring]))
    assert one is other and received[0][0] is received
