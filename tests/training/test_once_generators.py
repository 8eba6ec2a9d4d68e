"""A `once` that is skipped leaves the global generators as its first run left them."""

from tests.training.restarting import answer_of
from tests.training.test_retry_edits import submit  # noqa: F401


def test_later_rounds_draw_what_they_would_have_drawn(cluster):
    program = """import random
def draw():
    import torch
    return random.random(), np.random.rand(), torch.rand(1).item(), pl.Series(range(10**6)).sample(1).item()

drawn = [dl.once(f"trial {at}", draw) for at in range(2)] + [draw()]
again or (top / "first").write_text(json.dumps(drawn))
lose_machine(), answer(drawn, json.loads((top / "first").read_text()))
"""
    drawn, first = answer_of(cluster, program)
    assert drawn == first and all(len(set(each)) == 3 for each in zip(*drawn, strict=True))


def test_a_seed_that_a_retry_has_edited_counts(submit):  # noqa: F811
    program = "import random; random.seed({}); dl.once('a', random.random); answer(random.random())"
    first, same, edited = (submit(program.format(seed)) for seed in (1, 1, 2))
    assert first == same != edited
