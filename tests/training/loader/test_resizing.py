"""Seeded properties of the streams that follow a resize."""

import random
from itertools import chain

import pytest

from drumline.training.loader.resizing import Resize, share_in, sources
from tests.training.loader.test_plan import random_case, streams, whole_plan


def streams_after(plan, first_streams, resizes, workers):
    result = [[] for _ in range(workers)]
    for window in plan.windows:
        for rank, stream in enumerate(result):
            share = share_in(window, resizes, workers, rank)
            assert share.start == len(stream)
            for owner, start, stop in sources(window, resizes, workers, share):
                stream += first_streams[owner][start:stop]
    return result


@pytest.mark.parametrize("seed", range(60))
def test_each_row_comes_once_through_any_resizes_and_ranks_stay_level(seed):
    rules, dataset, epoch = random_case(seed)
    plan, rng = whole_plan(rules, dataset, epoch), random.Random(seed)
    now = first = streams(plan, dataset)
    resizes, finished, left = (), [], plan.forming.first_index
    for batch in range(1, 5):
        rows = rng.choice([rng.randint(0, left), rng.randint(0, left // 8), min(left, 1)])
        finished += [now[index % len(now)][index // len(now)] for index in range(rows)]
        resizes, left = (*resizes, Resize(len(now), rows, batch)), left - rows
        now = streams_after(plan, first, resizes, workers := rng.choice([1, 2, 3, 7, 50]))
        assert list(map(len, now)) == [len(range(rank, left, workers)) for rank in range(workers)]
        assert sorted(chain(finished, *now)) == sorted(chain(*first))
