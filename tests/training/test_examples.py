import importlib.util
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


def test_the_example_of_pieces_learns(shared_cluster):
    pytest.importorskip("torch")
    assert float(shared_cluster.run(EXAMPLES / "pytorch/pieces.py").stdout.split()[-1]) < 0.05


def test_the_digits_example_learns(shared_cluster):
    pytest.importorskip("sklearn")
    assert float(shared_cluster.run(EXAMPLES / "digits/train.py").stdout.split()[-1]) > 0.93


# Runs an example, whose rank 0 stops at step 45 until the gate exists, so that a fault lands mid-epoch.
HELD = """
    import os, runpy, sys, time
    import drumline as dl

    example, gate = sys.argv[1:]
    train = dl.train

    def held(fit, gang):
        def report(report=gang.report, **numbers):
            while (gang.rank, gang.step) == (0, 45) and not os.path.exists(gate):
                time.sleep(0.02)
            report(**numbers)

        gang.report = report
        return fit(gang)

    dl.train = lambda fit, *data, **options: train(lambda gang: held(fit, gang), *data, **options)
    runpy.run_path(example, run_name="__main__")
"""


@pytest.mark.parametrize(("example", "library"), [("ddp.py", "torch"), ("lightning_trainer.py", "lightning")])
def test_a_trainer_ends_with_the_same_bits_after_losing_a_machine(cluster, example, library):
    if not importlib.util.find_spec(library):
        pytest.skip(f"needs {library}")
    clean = cluster.run(path := EXAMPLES / "trainers" / example).stdout
    assert float(re.findall(r"loss (\S+)", clean)[-1]) < 0.05

    program = cluster.start(HELD, path, gate := cluster.work / "go")
    [gang] = cluster.wait_for_status(
        lambda status: [g for g in status["gangs"] if g["state"] == "running" and g["saved_step"] == 40]
    )
    cluster.wipe(gang["members"][0]["node"])
    gate.touch()
    assert program.wait().stdout.split()[-1] == clean.split()[-1]
    assert "restarts from step 40" in program.stderr
