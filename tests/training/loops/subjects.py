"""The generated loops that the suite tries, by subject. Each has its own file, so they run side by side."""

from tests.training.loops.generated import EVERY_HABIT, TORCH_HABITS, program
from tests.training.loops.trial import Trial

# Seeds take the habits in turn, so these span NumPy, scikit-learn and PyTorch.
SEEDS = range(0, len(EVERY_HABIT), 9)
BY_LAYOUT = {"closure": "closures", "class": "closures", "yielding": "helpers", "appending": "helpers"}


def subject_of(seed):
    if EVERY_HABIT[seed] in TORCH_HABITS:
        return "torch"
    return BY_LAYOUT.get(program(seed).kinds[-1], "functions")


def check_faults_change_no_result(subject):
    outcomes = [Trial(seed).run() for seed in SEEDS if subject_of(seed) == subject]
    wrong = [each for each in outcomes if each["verdict"] not in ("same", "not continued")]
    assert not wrong, wrong
    assert any(each.get("began_at") for each in outcomes), outcomes
