"""Several workers need matrices that Drumline has made from columns, unless the user vouches for others."""

import numpy as np
import polars as pl
import pytest

import drumline as dl
from tests.boosting.comparing import lgb, xgb

pytestmark = pytest.mark.usefixtures("connected")
both = pytest.mark.parametrize("library", ["xgboost", "lightgbm"])


def rows(odd=1):
    id = pl.col("id")
    x = pl.concat_arr(id % 7, id % 5)
    return dl.range(600).with_columns(
        x=x, odd=id % 2 == odd, even=id % 2 != odd, w=1 + id % 3, text=pl.lit("a")
    )


def maker(library):
    return dl.xgboost.matrix if library == "xgboost" else dl.lightgbm.dataset


def boost(gang, library, training, held=None, objective=None, rounds=3, **more):
    if library == "xgboost":
        evals = [] if held is None else [(held, "held")]
        return dl.xgboost.train(gang, {}, training, rounds, evals=evals, obj=objective, **more).save_raw()
    more["valid_sets"] = [] if held is None else [held]
    params = {"objective": objective or "l2", "verbosity": -1}
    return dl.lightgbm.train(gang, params, training, rounds, **more).model_to_string()


@both
def test_columns_give_the_model_of_the_same_numbers(library):
    def from_columns(gang):
        training = maker(library)(gang, ["x", "odd"], "id", weight="w")
        ref = {"ref": training} if library == "xgboost" else {}
        return boost(
            gang, library, training, maker(library)(gang, ["x", "odd"], "id", share="validation", **ref)
        )

    def by_hand(gang):
        share, make = gang.share(), xgb.QuantileDMatrix if library == "xgboost" else lgb.Dataset
        if library == "xgboost":
            dl.xgboost.connect(gang)
        training = make(np.c_[share["x"], share["odd"]], share["id"], weight=share["w"])
        return boost(gang, library, training, row_by_row=True)

    made, own = (
        dl.train(fit, rows(), validation=rows().limit(1), workers=2) for fit in (from_columns, by_hand)
    )
    assert made.values == own.values and made.metrics.width == 2


@both
def test_what_the_user_has_made_or_changed_is_refused_on_several_workers(library):
    def fit(gang):
        make, own = maker(library), xgb.DMatrix if library == "xgboost" else lgb.Dataset
        changed, share = make(gang, "x", "id"), gang.share()
        changed.set_label(share["id"] - share["id"].mean())
        for sets in [own(share["x"], share["id"])], [changed], [make(gang, "x", "id"), own(share["x"])]:
            with pytest.raises(dl.PlanError, match=rf"drumline\.{library}\..*row_by_row=True"):
                boost(gang, library, *sets)
        with pytest.raises(dl.PlanError, match=r"your objective.*row_by_row=True"):
            boost(gang, library, make(gang, "x", "id"), objective=print)
        for name, why in ("text", "neither numbers"), ("absent", "no column 'absent'"):
            with pytest.raises(dl.PlanError, match=why):
                make(gang, ["x", name], "id")
        return True

    assert dl.train(fit, rows(), workers=2).values == [True, True]


@pytest.mark.parametrize("what", ["codes", "scale", "objective"])
def test_figures_that_each_rank_made_from_its_own_share_are_refused(what):
    def fit(gang):
        parity = gang.share()["id"] % 2
        labels = (parity + 2 * gang.rank).astype(float)

        def centred(predictions, _):
            return predictions - (labels - labels.mean()), np.ones(len(labels))

        features = {"codes": parity ^ gang.rank, "scale": labels - labels.min(), "objective": labels}[what]
        matrix = xgb.DMatrix(features[:, None], parity if what == "codes" else labels)
        boost(gang, "xgboost", matrix, objective=centred if what == "objective" else None)

    with pytest.raises(dl.TaskError, match="row_by_row=True"):
        dl.train(fit, dl.range(120), workers=2)


@both
def test_a_resume_knows_such_a_matrix_with_any_workers(library):
    def run(rounds, column="odd", odd=1, **options):
        def fit(gang):
            boost(gang, library, maker(library)(gang, column, "id"), rounds=rounds)

        return dl.train(fit, rows(odd), name=library, resume=rounds > 1, **options).steps

    run(1, workers=2)
    with pytest.raises(dl.ResumeError, match="features"):
        run(2, "even", workers=1, changed=["workers"])
    with pytest.raises(dl.ResumeError):
        run(2, odd=0, workers=1, changed=["workers"])
    assert run(2, workers=1, changed=["workers"]) == 2


@both
def test_a_null_label_or_weight_and_features_in_another_order_are_refused(library):
    def fit(gang):
        make = maker(library)
        for label, weight in ("gaps", None), ("id", "gaps"):
            with pytest.raises(dl.PlanError, match="'gaps' has a null or NaN"):
                make(gang, "x", label, weight=weight)
        training = make(gang, ["gaps", "w"], "id")
        ref = {"ref": training} if library == "xgboost" else {}
        with pytest.raises(dl.PlanError, match="same columns in the same order"):
            boost(gang, library, training, make(gang, ["w", "gaps"], "id", **ref))
        return True

    gaps = pl.when(pl.col("odd")).then(1.0)
    assert dl.train(fit, rows().with_columns(gaps=gaps), workers=2).values == [True, True]


@both
def test_a_resume_names_an_edit_of_anything_else_in_the_matrix(library):
    is_xgboost = library == "xgboost"
    kinds = {"feature_types": ["c", "q"]} if is_xgboost else {"categorical_feature": [0]}
    start = "base_margin" if is_xgboost else "init_score"

    def run(rounds, label="odd", options=None, changed=(), **fields):
        def fit(gang):
            made = maker(library)(gang, "x", label, **options or {})
            for name, value in fields.items():
                getattr(made, f"set_{name}")(value)
            boost(gang, library, made, rounds=rounds)

        name, changed = f"{library}-{'-'.join(fields)}", list(changed)
        return dl.train(fit, rows(), workers=1, shuffle=False, name=name, resume=rounds > 1, changed=changed)

    run(1)
    with pytest.raises(dl.ResumeError, match="labels"):
        run(2, "even")  # Its sum is the same.
    with pytest.raises(dl.ResumeError, match=next(iter(kinds))):
        run(2, options=kinds)
    assert run(2, options=kinds, changed=kinds).steps == 2
    for field, first, second in ("group", [300] * 2, [200] * 3), (start, np.zeros(600), np.ones(600)):
        run(1, **{field: first})
        with pytest.raises(dl.ResumeError, match=f"{field}|saved rounds again"):
            run(2, **{field: second})


def test_a_ranks_own_model_has_only_its_rows_after_matrix_has_returned():
    def fit(gang):
        dl.xgboost.matrix(gang, "x", "id")
        own = xgb.DMatrix(np.ones((5, 1)), np.full(5, 10.0 * gang.rank))
        return xgb.train({}, own, 1).predict(own)[0]

    assert dl.train(fit, rows(), workers=2).values == [0, 10]


def test_a_matrix_to_evaluate_on_takes_its_references_bins_and_types():
    def fit(gang):
        training = dl.xgboost.matrix(gang, "x", "id", max_bin=8, feature_types=["c", "q"])
        held = dl.xgboost.matrix(gang, "x", "id", share="validation", ref=training)
        dl.xgboost.train(gang, {"max_bin": 8}, training, 2, evals=[(held, "held")])
        return held.feature_types

    assert dl.train(fit, rows(), validation=rows(), workers=2).values[0] == ["c", "q"]


@both
@pytest.mark.parametrize(
    ("named", "difference"),
    [((["w", "id"], "odd"), "their features"), ((["id", "w"], "even"), "their label or weight")],
)
def test_ranks_must_name_the_same_columns(library, named, difference):
    def fit(gang):
        training = maker(library)(gang, *(named if gang.rank else (["id", "w"], "odd")))
        with pytest.raises(ValueError, match=f"ranks 0 and 1 differ in {difference}"):
            boost(gang, library, training)
        return gang.step

    assert dl.train(fit, rows(), workers=2).values == [0, 0]


@both
@pytest.mark.parametrize("is_own", [False, True])
def test_a_warm_start_must_name_the_models_features(library, is_own):
    def run(features, **options):
        def fit(gang):
            if not is_own:
                return boost(gang, library, maker(library)(gang, features, "odd"))
            make, share = xgb.DMatrix if library == "xgboost" else lgb.Dataset, gang.share()
            frame = pl.DataFrame({name: share[name] for name in features}).to_pandas()
            return boost(gang, library, make(frame, share["odd"]))

        return dl.train(fit, rows(), workers=1, **options).values[0]

    first = run(["id", "w"], name=(name := f"named-{library}-{is_own}"))
    assert len(run(["id", "w"], init_from=name)) > len(first)
    with pytest.raises(dl.ResumeError, match=r"features \['id', 'w'\], and these rows have \['w', 'id'\]"):
        run(["w", "id"], init_from=name)


def test_a_warm_start_notices_a_feature_that_has_moved_to_another_array():
    def run(split, **options):
        parts = [pl.col("id") % 7, pl.col("id") % 5, pl.col("w")]
        arrays = rows().with_columns(a=pl.concat_arr(parts[:split]), b=pl.concat_arr(parts[split:]))
        dl.train(
            lambda gang: boost(gang, "lightgbm", maker("lightgbm")(gang, ["a", "b"], "odd")),
            arrays,
            workers=1,
            **options,
        )

    run(1, name="arrays")
    with pytest.raises(dl.ResumeError, match=r"a\[1\].*a\[2\]"):
        run(2, init_from="arrays")
