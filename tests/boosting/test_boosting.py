"""XGBoost and LightGBM learn from all ranks' rows, and end with the same bits whatever happens on the way."""

import contextlib
import json
import uuid
from pathlib import Path

import numpy as np
import psutil
import pytest

import drumline as dl
from drumline.rpc.auth import dial
from drumline.runtime.context import current_worker
from tests.boosting import program
from tests.faults.hosts import Hosts
from tests.support.network import namespaces_work
from tests.support.seccomp import skip_without_file_guard
from tests.support.throttle import throttled
from tests.support.waiting import wait_for

xgb, lgb = pytest.importorskip("xgboost"), pytest.importorskip("lightgbm")
dl.xgboost, dl.lightgbm  # noqa: B018  Once they are imported here, members need not import them.

PROGRAM = Path(program.__file__)
SAMPLED = {
    "xgboost": {"subsample": 0.8, "colsample_bytree": 0.8, "colsample_bynode": 0.8},
    "lightgbm": {
        "subsample": 0.8,
        "subsample_freq": 3,
        "colsample_bytree": 0.8,
        "feature_fraction_bynode": 0.8,
    },
}
each_library = pytest.mark.parametrize("library", SAMPLED)


def run(library, params=None, train=None, **options):
    train = {"name": uuid.uuid4().hex} | (train or {})
    params = SAMPLED[library] if params is None else params
    return program.run({"library": library, "params": params, "train": train} | options)


def output_of(job):
    return json.loads(job.wait().stdout.splitlines()[-1])


def test_the_shares_hold_every_row_once(connected):
    def fit(gang):
        return (
            gang.share()["id"].tolist(),
            gang.share()["id"].tolist(),
            gang.share("validation")["id"].tolist(),
        )

    values = dl.train(fit, dl.range(200_001, blocks=7), validation=dl.range(2), workers=3).values
    first, again, validation = zip(*values, strict=True)
    assert first == again
    assert sorted(np.concatenate(first)) == list(range(200_001))
    assert sorted(np.concatenate(validation)) == [0, 1]


@pytest.mark.parametrize(
    ("library", "params"),
    [
        ("xgboost", {}),
        ("xgboost", SAMPLED["xgboost"]),
        ("lightgbm", {}),
        ("lightgbm", SAMPLED["lightgbm"]),
        ("lightgbm", {"data_sample_strategy": "goss", "extra_trees": True, "learning_rate": 0.5}),
    ],
)
def test_a_restart_goes_on_from_the_saved_round_to_the_same_bits(connected, library, params):
    clean, _ = run(library, params)
    crashed, facts = run(library, params, crash_at=6)
    assert crashed == clean
    assert (facts["generations"], facts["first"]) == (2, 4)
    assert clean["steps"] == clean["model"][0] == 12
    assert clean["metrics"]["step"] == list(range(1, 13))


@each_library
def test_a_gang_learns_as_the_library_does_from_all_rows(connected, library):
    rows = program.table(6000)
    (x, y), (held_x, held_y) = ([each[c].to_numpy() for c in "xy"] for each in (rows[1000:], rows[:1000]))
    if library == "xgboost":
        guesses = xgb.train({"nthread": 1}, xgb.QuantileDMatrix(x, y, nthread=1), 30).inplace_predict(held_x)
    else:
        params = {"verbosity": -1, "num_threads": 1}  # A thread for each core would spin beside other tests.
        guesses = lgb.train(params, lgb.Dataset(x, y, categorical_feature=[5]), 30).predict(held_x)
    found, _ = run(library, {}, rounds=30)
    assert found["metrics"]["held-own"][-1] == pytest.approx(np.abs(guesses - held_y).mean(), rel=0.04)


@each_library
def test_early_stopping_outlasts_a_restart_and_keeps_the_best_round(connected, library):
    options = {"params": {"learning_rate": 0.9}, "rounds": 100, "patience": 6}
    clean, _ = run(library, train={"name": f"early-{library}"}, **options)
    followed = ["held-own", "held-l2"] if library == "lightgbm" else ["held-own"]
    best = min(int(np.argmin(clean["metrics"][name])) for name in followed) + 1
    assert (clean["model"][0], clean["steps"]) == (best, best + 6)
    assert run(library, crash_at=best + 5, **options)[0] == clean
    saved = getattr(dl, library).load_booster(dl.load_checkpoint(f"early-{library}"))
    assert program.describe(saved) == clean["model"]


@each_library
def test_a_finished_model_gets_more_rounds_by_resume_or_init_from(connected, library):
    whole, _ = run(library)
    run(library, train={"name": (name := f"first-{library}")}, rounds=5)
    warm, _ = run(library, train={"init_from": name}, rounds=7, crash_at=5)
    assert (warm["model"], warm["steps"]) == (whole["model"], 7)
    assert run(library, train={"name": name, "resume": True, "changed": ["options"]})[0] == whole


@each_library
def test_a_gang_of_another_size_goes_on_with_the_model(connected, library):
    first, _ = run(library, train={"name": (name := f"resized-{library}")}, rounds=5)
    found, facts = run(
        library, train={"name": name, "resume": True, "workers": 2, "changed": ["workers", "options"]}
    )
    assert (found["model"][0], facts["first"]) == (12, 5)
    assert found["metrics"]["held-own"][-1] < first["metrics"]["held-own"][-1]


def test_bins_that_differ_between_ranks_are_refused(connected):
    def fit(gang):
        ids = gang.share()["id"]
        dl.xgboost.train(gang, {}, xgb.QuantileDMatrix(ids[:, None], ids), row_by_row=True)

    with pytest.raises(dl.TaskError, match=r"call drumline\.xgboost\.connect"):
        dl.train(fit, dl.range(100), workers=2)


@each_library
def test_ranking_on_several_ranks_is_refused(connected, library):
    def fit(gang):
        x = gang.share()["id"][:, None] / 1
        labels, group = x[:, 0] % 2, [len(x)]
        if library == "xgboost":
            dl.xgboost.train(
                gang, {"objective": "rank:ndcg"}, xgb.DMatrix(x, labels, group=group), 1, row_by_row=True
            )
        else:
            dl.lightgbm.train(
                gang, {"objective": "lambdarank"}, lgb.Dataset(x, labels, group=group), 1, row_by_row=True
            )

    with pytest.raises(dl.TaskError, match="ranking needs workers=1"):
        dl.train(fit, dl.range(100), workers=2)
    assert dl.train(fit, dl.range(100), workers=1).steps == 1


def test_lightgbm_reports_the_weighted_errors_of_all_rows(connected):
    def fit(gang):
        x = gang.share()["id"][:, None] / 1
        is_late = x[:, 0] >= 100
        y, weights = x[:, 0] * (1 + 9 * is_late), 1.0 + 3 * is_late
        rows = lgb.Dataset(x, y, weight=weights)
        params = {"metric": ["rmse", "l1"]}
        booster = dl.lightgbm.train(
            gang, params, rows, 2, row_by_row=True, valid_sets=[rows], valid_names=["all"]
        )
        return np.array([booster.predict(x) - y, weights])

    result = dl.train(fit, dl.range(200), workers=2, shuffle=False)
    assert [set(weights) for _, weights in result.values] == [{1}, {4}]  # So a mean of the ranks' is wrong.
    errors, weights = np.hstack(result.values)
    assert result.metrics["all-l1"][-1] == pytest.approx(np.average(abs(errors), weights=weights))
    assert result.metrics["all-rmse"][-1] == pytest.approx(np.average(errors**2, weights=weights) ** 0.5)


@pytest.mark.parametrize("is_weighted", [False, True])
@pytest.mark.parametrize(
    ("library", "params"),
    [
        ("lightgbm", {"objective": "binary", "metric": ["auc", "average_precision"]}),
        ("lightgbm", {"objective": "gamma", "metric": "gamma_deviance"}),
        ("xgboost", {"objective": "binary:logistic", "eval_metric": ["auc", "aucpr"]}),
        ("xgboost", {"objective": "multi:softprob", "num_class": 2, "eval_metric": "auc"}),
    ],
)
def test_metrics_that_are_no_means_are_those_of_all_rows(connected, library, params, is_weighted):
    def rows_of(rank):
        random = np.random.default_rng(rank)
        x = random.integers(0, 9, (300, 1)) + 4.0 * rank
        weights = random.random(300) if is_weighted else np.ones(300)
        return x, (random.random(300) < x[:, 0] / 14) + float(params["objective"] == "gamma"), weights

    def matrix(x, y, weights):
        return (lgb.Dataset if library == "lightgbm" else xgb.DMatrix)(
            x, y, weight=weights if is_weighted else None
        )

    def fit(gang):
        training, held = matrix(*rows_of(gang.rank)), matrix(*rows_of(gang.rank))
        if library == "lightgbm":
            return dl.lightgbm.train(
                gang, params, training, 3, row_by_row=True, valid_sets=[held], valid_names=["held"]
            )
        return dl.xgboost.train(gang, params, training, 3, row_by_row=True, evals=[(held, "held")])

    result = dl.train(fit, workers=2)
    x, y, weights = map(np.concatenate, zip(rows_of(0), rows_of(1), strict=True))
    booster, whole = result.values[0], matrix(x, y, weights)
    if library == "lightgbm":
        whole.set_init_score(booster.predict(x, raw_score=True))
        alone = lgb.Booster(params | {"verbosity": -1, "num_threads": 1}, whole)
        expected = {f"held-{each[1]}": each[2] for each in alone.eval_train()}
    else:
        booster = xgb.Booster(params | {"nthread": 1}, [whole], booster)
        expected = {
            name: float(value)
            for name, value in (each.split(":") for each in booster.eval(whole, "held").split("\t")[1:])
        }
    assert result.metrics.drop("step").row(-1, named=True) == pytest.approx(expected)


def test_xgboost_opens_no_port_but_a_gate_that_asks_for_the_token(connected):
    def fit(gang):
        def ports():
            return {each.laddr for each in psutil.Process().net_connections() if each.status == "LISTEN"}

        before = ports()
        dl.xgboost.connect(gang)
        total = xgb.collective.allreduce(np.ones(1), xgb.collective.Op.SUM)
        opened = ports() - before
        for host, port in opened:
            dial(f"{host}:{port}", current_worker().key).close()
        return total.item(), len(opened)

    assert dl.train(fit, dl.range(2), workers=2).values == [(2, 1)] * 2


@each_library
def test_a_gang_stays_on_a_slow_node_and_says_why(make_cluster, library):
    skip_without_file_guard()
    cluster = make_cluster(nodes=3, slots=1)
    options = {
        "library": library,
        "params": SAMPLED[library] | {"max_depth": 2},
        "rounds": 600,
        "rows": 2000,
    }
    options |= {"slow_until_released": True, "released": str(released := cluster.work / "released")}
    options |= {"train": {"workers": 2, "checkpoint_every": None, "max_restarts": 0}}
    job = cluster.start(PROGRAM, json.dumps(options))
    [gang] = cluster.wait_for_status(lambda status: [each for each in status["gangs"] if each["saved_step"]])
    with throttled(cluster.pid(gang["members"][1]["node"]), 8):
        wait_for(lambda: "has connections of its own" in str(cluster.json("events")), "the reason")
    released.touch()
    slowed, facts = output_of(job)
    assert facts["generations"] == 1
    assert slowed == output_of(cluster.start(PROGRAM, json.dumps(options)))[0]


@pytest.mark.skipif(not namespaces_work(), reason="needs the right to make network namespaces")
@each_library
def test_between_hosts_only_drumline_listens_and_a_cut_link_restarts_the_gang(tmp_path, connected, library):
    options = {"library": library, "params": SAMPLED[library], "hold_at": 6}
    with contextlib.closing(Hosts(tmp_path, nodes=4, slots=1, memory="128MB")) as cluster:
        job = cluster.up().start(PROGRAM, json.dumps(options | {"released": str(go := tmp_path / "go")}))
        job.wait_for_output("holding")
        [gang] = cluster.wait_for_status(lambda status: [g for g in status["gangs"] if g["saved_step"] == 4])
        cluster.cut(*(member["node"] for member in gang["members"][:2]))
        go.touch()
        found, facts = output_of(job)
    assert found == run(library)[0] and facts["generations"] > 1
    for addresses in facts["listening"]:
        assert "0.0.0.0" not in addresses and "::" not in addresses
