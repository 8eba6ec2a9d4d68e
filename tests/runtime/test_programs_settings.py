"""What a copy of variables cannot carry: a class made from the environment, and libraries' settings."""

import pytest

from tests.runtime.test_as_the_program import run


@pytest.mark.parametrize("imports", ["drumline as dl, m", "m, drumline as dl"])
def test_classes_have_what_they_read_from_the_programs_environment(shared_cluster, imports):
    module = """
    import enum, os, pydantic
    RATE = int(os.getenv("RATE", 1))
    class Level(enum.IntEnum):
        high = RATE
    class Inner(pydantic.BaseModel):
        rate: int = pydantic.Field(int(os.environ["RATE"]), le=RATE)
    class Outer(pydantic.BaseModel):
        inner: Inner
    def ask():
        return f"{Level.high + 0}{Outer(inner={}).inner.rate}{Inner(rate=2).rate}{os.getenv('RATE')}"
    """
    program = f"""
    import os
    os.environ["RATE"] = "2"
    import {imports}
    print(*every_way(m.ask))
    """
    assert run(shared_cluster, program, m=module) == [" ".join(["222None"] * 5)]


def test_each_call_has_the_programs_settings_of_libraries(shared_cluster):
    module = """
    import decimal, sklearn, torch
    decimal.getcontext().prec = 50
    def ask():
        return f"{decimal.getcontext().prec},{torch.ones(1).itemsize},{sklearn.get_config()['assume_finite']}"
    """
    program = """
    import drumline as dl, m
    for m.decimal.getcontext().prec, kind, on in (5, m.torch.float64, True), (28, m.torch.float32, False):
        m.torch.set_default_dtype(kind), m.sklearn.set_config(assume_finite=on)
        print(*every_way(m.ask))
    """
    expected = [" ".join([each] * 5) for each in ("5,8,True", "28,4,False")]
    assert run(shared_cluster, program, m=module) == expected
