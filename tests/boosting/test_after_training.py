"""Once Drumline's `train` has returned, the library works on one rank's rows alone."""

import re

import pytest

import drumline as dl
from tests.boosting.comparing import lgb, table, train_with, xgb

pytestmark = pytest.mark.usefixtures("connected")


@pytest.mark.parametrize("ranks", [(0,), (0, 1, 2)])
@pytest.mark.parametrize("library", ["lightgbm", "xgboost"])
def test_a_ranks_own_model_is_the_same_before_and_after(library, ranks):
    def fit(gang):
        ids = 1.0 * gang.share()["id"]
        own, make = (lgb, lgb.Dataset) if library == "lightgbm" else (xgb, xgb.DMatrix)

        def alone():
            model = own.train({"verbosity": 0}, make(ids[:, None], ids * (gang.rank + 1)), 2)
            return model.model_to_string() if own is lgb else model.get_dump()

        before = alone()
        train_with(library, gang, {}, 2, make(ids[:, None], ids), {})
        return gang.rank not in ranks or alone() == before

    assert all(dl.train(fit, dl.range(600), workers=3, step_timeout=30, max_restarts=0).values)


def test_xgboost_can_connect_again_to_score_all_ranks_rows():
    def fit(gang):
        ids = 1.0 * gang.share()["id"]
        booster = dl.xgboost.train(gang, {}, matrix := xgb.DMatrix(ids[:, None], ids), 2, row_by_row=True)
        own = booster.eval(matrix)
        dl.xgboost.connect(gang)
        return own, booster.eval(matrix)

    own, joint = zip(*dl.train(fit, dl.range(600), workers=2).values, strict=True)
    assert (len(set(own)), len(set(joint))) == (2, 1)


def best_of(booster):
    score = getattr(booster, "best_score", None)
    scores = dict(score["held"]) if isinstance(score, dict) else {"score": score}
    return scores | {"round": getattr(booster, "best_iteration", None)}


@pytest.mark.parametrize("patience", [None, 2])
@pytest.mark.parametrize("library", ["lightgbm", "xgboost"])
def test_the_booster_has_the_librarys_best_round_and_score(library, patience):
    name = f"best {library} {patience}"
    own, make = (lgb, lgb.Dataset) if library == "lightgbm" else (xgb, xgb.DMatrix)
    params = {"objective": "binary", "metric": ["l2", "auc"]}
    params = params if own is lgb else {"objective": "binary:logistic", "eval_metric": ["rmse", "auc"]}
    params |= {"learning_rate": 1}

    def fit(gang):
        rows, held = (make(*table(part, "mixed binary")[:2]) for part in ("training", "held"))
        if not gang and own is xgb:  # Its slice would drop both.
            more = {"evals": [(held, "held")], "early_stopping_rounds": patience, "verbose_eval": False}
            return xgb.train(params | {"nthread": 1}, rows, 20, **more)
        trained = train_with(library, gang, params, 20, rows, {"held": held}, patience)
        return trained if gang else trained[0]

    returned = dl.train(fit, workers=1, name=name).values[0]
    loaded = getattr(dl, library).load_booster(dl.load_checkpoint(name))
    assert best_of(returned) == best_of(loaded) == pytest.approx(best_of(fit(None)))
    assert not patience or 0 < returned.best_iteration < 18


def test_xgboosts_booster_keeps_its_metrics():
    def fit(gang):
        rows = xgb.DMatrix(*table("training")[:2])
        return dl.xgboost.train(gang, params, rows, 2, row_by_row=True)

    params = {"eval_metric": ["mae", "mphe", "quantile"], "huber_slope": 3, "quantile_alpha": 0.8}
    rows = xgb.DMatrix(*table("training")[:2])
    scores = dl.train(fit, workers=1).values[0].eval(rows)
    assert re.findall(r"eval-(\w+)", scores) == params["eval_metric"]
    assert scores == xgb.train(params, rows, 2).eval(rows)
