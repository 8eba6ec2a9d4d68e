"""An error in one line is headed by its exception's first line, whatever follows it."""

import pytest

from drumline.control.machine.history import MAX_ERROR_LENGTH, shortened, summary_of
from drumline.runtime.failures import in_one_line, task_error
from drumline.training.failures import describe_error


def raised(error, cause=None):
    try:
        raise error from cause
    except BaseException as caught:
        return caught


@pytest.mark.parametrize(
    ("error", "expected"),
    [
        (ValueError("one line"), "ValueError: one line"),
        (ValueError("shapes differ\n  left: 3\nright: 4"), "ValueError: shapes differ"),
        (ValueError("\nArrays differ\n\nx: 1"), "ValueError: Arrays differ"),
        (ValueError("these are missing:\n  speed\n  stop"), "ValueError: these are missing: speed"),
        (ValueError("too long\n" + "row\n" * 10_000), "ValueError: too long"),
        (SyntaxError("bad", ("fit.py", 3, 1, "x = = 1\n")), "SyntaxError: bad"),
    ],
)
@pytest.mark.parametrize("cause", [None, raised(OSError("earlier\nand handled")), OSError("never raised")])
def test_an_error_is_headed_by_its_first_line(error, expected, cause):
    assert in_one_line(raised(error, cause)) == expected
    remote, expected = (
        task_error(error, "rank 2 at step 5"),
        f"TaskError: rank 2 at step 5 failed: {expected}",
    )
    assert in_one_line(remote) == expected
    stored = shortened(describe_error(remote))
    assert summary_of(stored) == expected and len(stored) <= MAX_ERROR_LENGTH


def test_a_group_is_headed_by_one_of_its_errors():
    group = raised(ExceptionGroup("tasks", [raised(KeyError("stop"))]))
    assert in_one_line(task_error(group, "rank 0")) == "TaskError: rank 0 failed: KeyError: 'stop'"
