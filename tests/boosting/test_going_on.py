"""Early stopping, resumes and edits keep what the saved model had."""

import numpy as np
import polars as pl
import pytest

import drumline as dl

pytestmark = [pytest.mark.usefixtures("connected"), pytest.mark.filterwarnings("ignore::UserWarning")]


def rows():
    return dl.range(2000).select(x=pl.concat_arr(pl.col("id") % 50, pl.col("id") % 24), y=pl.col("id") % 50)


def test_xgboosts_best_model_keeps_its_categories():
    pd, xgb = pytest.importorskip("pandas"), pytest.importorskip("xgboost")
    import drumline.xgboost

    def fit(gang):
        share = gang.share()
        frame = pd.DataFrame({"route": pd.Categorical(share["route"], categories=list("0123456789"))})
        matrix = xgb.DMatrix(frame, share["y"], enable_categorical=True)
        return drumline.xgboost.train(
            gang, {}, matrix, 90, row_by_row=True, evals=[(matrix, "all")], early_stopping_rounds=2
        )

    routes = dl.range(1000).select(route=(pl.col("id") % 10).cast(pl.String), y=pl.col("id") % 10 * 10)
    returned = dl.train(fit, routes, workers=2, name="routes").values[0]
    some = pd.DataFrame({"route": ["7", "9"]}).astype("category")
    for booster in returned, drumline.xgboost.load_booster(dl.load_checkpoint("routes")):
        assert booster.inplace_predict(some).round().tolist() == [70, 90]


def with_lightgbm(name, rounds, params, resume=True, weight=1, crashes_at=None, changed=()):
    lgb = pytest.importorskip("lightgbm")
    import drumline.lightgbm
    from tests.training.programs import crash_once_saved

    def fit(gang):
        def objective(predictions, data):
            if crashes_at:
                crash_once_saved(gang, name, crashes_at)
            return weight * (predictions - data.get_label()), np.ones(len(predictions))

        share = gang.share()
        own = {"objective": objective, "verbosity": -1}
        return drumline.lightgbm.train(
            gang, own | params, lgb.Dataset(share["x"], share["y"]), rounds, row_by_row=True
        )

    return dl.train(
        fit, rows(), workers=2, name=name, resume=resume, changed=changed, checkpoint_every=4
    ).values[0]


def trees(booster, count=None):
    return booster.model_to_string(count).partition("Tree=0")[2].partition("end of trees")[0]


def test_lightgbm_adds_to_the_saved_trees_after_an_edit():
    goss, slower = {"data_sample_strategy": "goss", "learning_rate": 0.5}, {"learning_rate": 0.25}
    longer, named = [], ["learning_rate", "crashes_at"]
    for name, crashes_at in ("edited", None), ("edited and lost", 12):
        first = with_lightgbm(name, 10, goss, resume=False)
        with pytest.raises(dl.ResumeError, match=r"params\.learning_rate was 0\.5, and is now 0\.25"):
            with_lightgbm(name, 15, goss | slower)
        longer.append(with_lightgbm(name, 15, goss | slower, crashes_at=crashes_at, changed=named))
        assert longer[-1].current_iteration() == 15 and trees(longer[-1], 10) == trees(first)
    assert trees(longer[0]) == trees(longer[1])


def test_lightgbm_refuses_a_resume_whose_saved_trees_grow_otherwise():
    with_lightgbm("objective", 10, {"extra_trees": True}, resume=False)
    with pytest.raises(dl.ResumeError, match=r"other trees.*init_from"):
        with_lightgbm("objective", 15, {"extra_trees": True}, weight=2)


@pytest.mark.parametrize("library", ["xgboost", "lightgbm"])
def test_a_best_score_on_other_rows_does_not_stop_a_resumed_run(library):
    module, ours = pytest.importorskip(library), pytest.importorskip(f"drumline.{library}")

    def fit(gang, rounds):
        make = module.DMatrix if library == "xgboost" else module.Dataset
        own, held = (make(each["x"], each["y"]) for each in (gang.share(), gang.share("validation")))
        sets = {"evals": [(held, "held")]} if library == "xgboost" else {"valid_sets": [held]}
        ours.train(
            gang, {"eta": 0.05, "verbosity": 0}, own, rounds, row_by_row=True, early_stopping_rounds=3, **sets
        )

    options = {"workers": 2, "name": library}
    easy = rows().filter(pl.col("y").is_between(20, 30))
    dl.train(lambda gang: fit(gang, 5), rows(), validation=easy, **options)
    assert dl.train(lambda gang: fit(gang, 20), rows(), validation=rows(), resume=True, **options).steps == 20


def test_xgboost_adds_no_trees_under_other_codes():
    pd, xgb = pytest.importorskip("pandas"), pytest.importorskip("xgboost")
    import drumline.xgboost

    def night(routes, **options):
        def fit(gang):
            frame = pd.DataFrame({"route": pd.Categorical(list("aéc") * 20, categories=list(routes))})
            drumline.xgboost.train(
                gang, {}, xgb.DMatrix(frame, [1, 2, 3] * 20, enable_categorical=True), 2, row_by_row=True
            )

        dl.train(fit, workers=2, name="coded", **options)

    night("aéc")
    night("aéc", init_from="coded")
    with pytest.raises(dl.Error, match=r"categories of 'route' are not those"):
        night("éac", init_from="coded")
