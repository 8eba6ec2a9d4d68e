"""An exception from the training function keeps its class, as a task's does."""

import pytest

import drumline as dl

SUBMITTED = """
import os, signal, drumline as dl

class Pruned(Exception):
    pass

def fit(gang):
    raise Pruned(7)

try:
    dl.train(fit, workers=2)
except Pruned as error:
    if not os.path.exists(mark := MARK):
        open(mark, "w").close()
        os.killpg(0, signal.SIGKILL)
    print("pruned again", error.cause.args)
"""


class Pruned(Exception):
    pass


@pytest.mark.parametrize("raised", [Pruned, TimeoutError, dl.DataLostError])
def test_the_error_is_also_of_the_class_that_was_raised(connected, raised):
    def fit(gang):
        gang.barrier()
        if gang.rank:
            raise raised("at", 3)

    with pytest.raises(raised, match="rank 1 at step 0 failed") as caught:
        dl.train(fit, workers=2)
    assert isinstance(caught.value, dl.TaskError) and caught.value.cause.args == ("at", 3)


def test_a_program_that_starts_again_catches_it_again(cluster):
    program = cluster.write(SUBMITTED.replace("MARK", repr(str(cluster.work / "mark"))))
    assert "pruned again (7,)" in cluster.cli("submit", program).stdout
