"""DART and other settings with generators of their own give the library's model, also after a restart."""

import numpy as np
import pytest

import drumline as dl
from tests.boosting.comparing import assert_equal, both, xgb
from tests.training.programs import crash_once_saved

pytestmark = [pytest.mark.usefixtures("connected"), pytest.mark.filterwarnings("ignore::UserWarning")]
DART = {"boosting": "dart", "drop_rate": 0.5, "skip_drop": 0, "seed": 42}


def squared_error(predictions, rows):
    return predictions - rows.get_label(), np.ones_like(predictions)


@pytest.mark.parametrize("drawing", [DART, {"extra_trees": True}])
@pytest.mark.parametrize(
    "sampling", [{"feature_fraction": 0.9}, {"bagging_fraction": 0.8, "bagging_freq": 1}]
)
def test_lightgbms_other_draws_go_on_beside_sampling(drawing, sampling):
    assert_equal(*both("lightgbm", drawing | sampling, rounds=12, workers=1))


def test_watching_lightgbms_dart_drops_no_tree():
    every_tree = {"drop_rate": 1, "uniform_drop": True}  # The library's first draw varies from run to run.
    params = DART | every_tree | {"objective": squared_error, "metric": "l2"}
    assert_equal(*both("lightgbm", params, rounds=3, workers=1))


def test_lightgbms_dart_does_not_depend_on_fresh_memory(make_cluster):
    program = """
        import numpy as np, lightgbm as lgb, drumline as dl
        def fit(gang):
            x = np.random.default_rng(0).normal(size=(500, 3))
            own = lambda guesses, rows: (guesses - rows.get_label(), np.ones_like(guesses))
            params = {"boosting": "dart", "drop_rate": 0.5, "objective": own}
            return dl.lightgbm.train(gang, params, lgb.Dataset(x, x[:, 0]), 12).predict(x).sum()
        print(dl.train(fit, workers=1).values)
    """
    found = set()
    for byte in 254, 255:
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("GLIBC_TUNABLES", f"glibc.malloc.tcache_count=0:glibc.malloc.perturb={byte}")
            found.add(make_cluster(nodes=1).run(program).stdout.splitlines()[-1])
    assert len(found) == 1


@pytest.mark.parametrize("more", [{}, {"feval": lambda *_: ("own", 0, True)}], ids=["auc", "feval"])
def test_a_metric_that_would_make_dart_drop_trees_is_refused(more):
    params = DART | {"objective": squared_error, "metric": "l2" if more else "auc"}
    with pytest.raises(dl.TaskError, match="leave train_set out of valid_sets"):
        both("lightgbm", params, "mixed binary", rounds=3, sets=("training",), **more)


@pytest.mark.parametrize("kind", ["dart", "unbiased"])
def test_xgboost_restarts_to_the_same_bits(kind):
    def fit(gang, name):
        def metric(predictions, rows):
            if name == f"{kind} lost":
                crash_once_saved(gang, name, 8)
            return "mean", float(predictions.mean())

        x = np.random.default_rng(0).integers(0, 30, (600, 4))
        rows = xgb.DMatrix(x, (x[:, 0] + x[:, 1]) // 15, qid=np.arange(600) // 20 if kind != "dart" else None)
        params, objective = {"booster": "dart", "rate_drop": 0.3}, squared_error
        if kind != "dart":
            params, objective = {"objective": "rank:ndcg", "lambdarank_unbiased": True}, None
        more = {"obj": objective, "evals": [(rows, "all")], "custom_metric": metric}
        return dl.xgboost.train(gang, params, rows, 14, row_by_row=True, **more).predict(rows).tobytes()

    clean, lost = (
        dl.train(lambda gang, name=name: fit(gang, name), workers=1, name=name, checkpoint_every=4)
        for name in (f"{kind} clean", f"{kind} lost")
    )
    assert (lost.values, lost.generations) == (clean.values, 2)


def test_xgboost_adds_to_an_unbiased_ranker_as_it_does_alone_also_after_a_restart():
    params = {"objective": "rank:ndcg", "lambdarank_unbiased": True}

    def matrix():
        x = np.random.default_rng(0).integers(0, 30, (600, 4))
        return xgb.DMatrix(x, (x[:, 0] + x[:, 1]) // 15, qid=np.arange(600) // 20)

    def fit(gang, rounds, lost=None):
        def metric(predictions, rows):
            if lost:
                crash_once_saved(gang, lost, 4)
            return "mean", float(predictions.mean())

        more = {"evals": [(rows := matrix(), "all")], "custom_metric": metric}
        return dl.xgboost.train(gang, params, rows, rounds, row_by_row=True, **more).predict(rows).tobytes()

    dl.train(lambda gang: fit(gang, 3), workers=1, name="ranker")
    first = dl.xgboost.load_booster(dl.load_checkpoint("ranker"))
    alone = xgb.train(params, matrix(), 7, xgb_model=first).predict(matrix()).tobytes()
    options = {"workers": 1, "init_from": "ranker", "checkpoint_every": 4}
    assert dl.train(lambda gang: fit(gang, 7), **options).values == [alone]
    lost = dl.train(lambda gang: fit(gang, 7, "more"), name="more", **options)
    assert (lost.values, lost.generations) == ([alone], 2)
