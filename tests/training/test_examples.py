import re
from pathlib import Path

import pytest

EXAMPLES = Path(__file__).parents[2] / "examples"


def test_the_pytorch_example_ends_with_the_same_bits_after_a_crash(shared_cluster):
    pytest.importorskip("torch")
    clean, crashed = (
        shared_cluster.run(EXAMPLES / "pytorch/train.py", *more) for more in ([], ["--crash-at", "160"])
    )
    assert float(re.findall(r"accuracy (\S+)", clean.stdout)[-1]) > 0.9
    assert re.search(r"restarts from step (125|150)", crashed.stderr)
    assert crashed.stdout.splitlines()[-1] == clean.stdout.splitlines()[-1].replace(
        "generations 1", "generations 2"
    )


def test_the_digits_example_learns(shared_cluster):
    pytest.importorskip("sklearn")
    assert float(shared_cluster.run(EXAMPLES / "digits/train.py").stdout.split()[-1]) > 0.93
