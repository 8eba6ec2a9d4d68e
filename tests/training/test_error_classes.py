"""An exception from the training function keeps its class, as a task's does."""

import pytest

import drumline as dl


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
