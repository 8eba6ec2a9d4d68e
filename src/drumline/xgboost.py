"""XGBoost on a gang: each rank has a share of the rows, and each boosting round is a step."""

import contextlib
import io
import json
from collections.abc import Mapping, Sequence
from functools import cache, partial
from typing import Any

import numpy as np
import pyarrow as pa
import xgboost as xgb
from xgboost.tracker import RabitTracker
from xxhash import xxh3_64_digest

from drumline.boosting import xgboost_settings
from drumline.boosting.columns import (
    ShareName,
    made_features,
    made_sums,
    note_made,
    read_columns,
    refuse_own,
    require_same_features,
)
from drumline.boosting.own_codes import check_features
from drumline.boosting.own_metrics import OwnMetrics, Share, joined
from drumline.boosting.ranks import (
    SAME_COLUMNS,
    SAME_VALUE,
    check_queries,
    column_sums,
    count_rows,
    require_same,
)
from drumline.boosting.rounds import Bins, Callback, Saved, Score, boost, refuse_stopping_dart
from drumline.boosting.tunnel import Tunnel, address_of
from drumline.errors import ResumeError
from drumline.training.api import Checkpoint, Gang

__all__ = ["connect", "load_booster", "matrix", "train"]

NEVER_S = 20 * 24 * 3600  # XGBoost's own time limit. `step_timeout` decides when a rank is hung.
MOST_COPIED_BINS = 10_000_000  # Each takes 16 bytes meanwhile.
HIGHER_IS_BETTER = ("auc", "aucpr", "map", "ndcg", "pre", "interval-regression-accuracy")
OWN_TO_A_RANK = ("nthread", "n_jobs", "verbosity")
FIELDS = ("label", "weight", "base_margin", "label_lower_bound", "label_upper_bound")
SAMPLING = ("subsample", "colsample_bytree", "colsample_bylevel", "colsample_bynode", "rate_drop", "one_drop")


def connect(gang: Gang) -> None:
    """Make XGBoost's calls collective until `train` returns. A `QuantileDMatrix` needs this first."""
    if gang.size > 1:
        _connect(gang)


@cache
def _open_tunnel(gang: Gang) -> Tunnel:
    return Tunnel(gang, xgb.build_info()["libxgboost"])


@cache  # Which also keeps the tracker alive.
def _connect(gang: Gang) -> RabitTracker | None:
    _open_tunnel(gang)
    tracker = None
    if gang.rank == 0:
        tracker = RabitTracker(gang.size, address_of(0), sortby="task")
        tracker.start()
    arguments: dict[str, Any] = gang.broadcast(tracker.worker_args() if tracker else {})
    with contextlib.redirect_stdout(io.StringIO()):  # Each rank would announce itself.
        xgb.collective.init(**arguments, dmlc_task_id=f"{gang.rank:08}", dmlc_timeout=NEVER_S)
    return tracker


def _disconnect(gang: Gang) -> None:
    """Else any later matrix or model would wait for the other ranks, and take in their rows."""
    tracker = _connect(gang)
    xgb.collective.finalize()
    gang.barrier()  # A rank that is lost meanwhile is noticed here.
    if tracker:
        tracker.wait_for()
    _connect.cache_clear()


def matrix(
    gang: Gang,
    features: str | Sequence[str],
    label: str,
    *,
    weight: str | None = None,
    share: ShareName = "data",
    ref: xgb.DMatrix | None = None,
    max_bin: int | None = None,
    feature_types: Sequence[str] | None = None,
) -> xgb.QuantileDMatrix:
    """This rank's rows, from the named columns. Call it on every rank, since all choose the bins together.

    A matrix to evaluate on takes the training matrix as `ref`, and with it the other two options.
    """
    columns = read_columns(gang, share, features, label, weight)
    if ref is not None:
        max_bin, feature_types = max_bin or vars(ref).get("max_bin"), feature_types or ref.feature_types
    was_connected = _connect.cache_info().currsize > 0
    connect(gang)
    made = xgb.QuantileDMatrix(
        columns.features,
        columns.label,
        weight=columns.weight,
        ref=ref,
        max_bin=max_bin,
        feature_types=feature_types,
        enable_categorical=feature_types is not None,
    )
    if gang.size > 1 and not was_connected:
        _disconnect(gang)
    note_made(gang, made, columns, _digest_of_fields)
    return made


def _digest_of_fields(rows: xgb.DMatrix) -> list[bytes]:
    return [xxh3_64_digest(rows.get_float_info(name).tobytes()) for name in FIELDS]


def train(
    gang: Gang,
    params: Mapping[str, Any],
    dtrain: xgb.DMatrix,
    num_boost_round: int = 10,
    *,
    evals: Sequence[tuple[xgb.DMatrix, str]] = (),
    obj: Callback = None,
    custom_metric: Callback = None,
    maximize: bool | None = None,
    early_stopping_rounds: int | None = None,
    row_by_row: bool = False,
) -> xgb.Booster:
    """As `xgboost.train`, over all ranks' rows. Call it once, on every rank, in place of `gang.epochs`.

    It tracks the model as "booster", and reports each metric as "NAME-METRIC". After a restart it goes on
    from the saved round. Every rank gets the same model, which under early stopping ends at the best round.

    With several workers, a matrix or an objective of your own needs `row_by_row`, which says that no row's
    numbers depend on the rank's other rows.
    """
    params = {name: value for name, value in params.items() if value is not None}
    matrices = [dtrain, *(matrix for matrix, _ in evals)]
    queries = [count for each in matrices if (count := len(each.get_group()))]
    if queries or str(params.get("objective")).startswith("rank:"):
        check_queries(gang, len(dtrain.get_group()))
    xgboost_settings.check(params, gang.size)
    if xgboost_settings.drops_trees(params):
        refuse_stopping_dart(early_stopping_rounds)
    shared = {name: value for name, value in params.items() if name not in OWN_TO_A_RANK}
    require_same(gang, shared | {"evals": [name for _, name in evals], "maximize": maximize}, SAME_VALUE)
    require_same_features(gang, matrices)
    if not row_by_row:
        refuse_own(gang, matrices, obj is not None, "drumline.xgboost.matrix")
    connect(gang)
    _check_matrices(gang, dtrain, evals)
    trainer = _XGBoostTrainer(gang, params, dtrain, evals, maximize, early_stopping_rounds is not None)
    booster = boost(gang, trainer, num_boost_round, early_stopping_rounds, obj, custom_metric, shared)
    if gang.size > 1:
        _disconnect(gang)
    return booster


def load_booster(checkpoint: Checkpoint) -> xgb.Booster:
    """The model in a checkpoint from `dl.load_checkpoint`, as `train` would return it."""
    return _XGBoostTrainer.result(Saved.of(checkpoint, _XGBoostTrainer.library))


def _check_matrices(gang: Gang, dtrain: xgb.DMatrix, evals: Sequence[tuple[xgb.DMatrix, str]]) -> None:
    columns = {"the number of columns": dtrain.num_col(), "the columns' names": dtrain.feature_names}
    require_same(gang, columns | {"the columns' types": dtrain.feature_types}, SAME_COLUMNS)
    if gang.size > 1 and "c" in (dtrain.feature_types or ()):
        require_same(
            gang,
            _categories_of(dtrain),
            "list them all on every rank, with pd.Categorical(..., categories=[...]) or pl.Enum([...])",
        )
    if isinstance(dtrain, xgb.QuantileDMatrix):
        advice = "call drumline.xgboost.connect(gang) before making a QuantileDMatrix"
        require_same(gang, {"their bins": [each.tobytes() for each in dtrain.get_quantile_cut()]}, advice)
    count_rows(gang, dtrain.num_row(), "dtrain")
    if made_sums(dtrain) is None:
        check_features(gang, dtrain.num_row(), partial(_rows_at, dtrain), dtrain.get_label())
    for matrix, name in evals:
        if isinstance(matrix, xgb.QuantileDMatrix) and matrix is not dtrain and matrix.ref is None:
            raise ValueError(f"make the QuantileDMatrix of {name} with ref=dtrain, or its scores are wrong")


def _can_copy_bins(matrix: xgb.DMatrix) -> bool:
    return isinstance(matrix, xgb.QuantileDMatrix) and matrix.num_nonmissing() <= MOST_COPIED_BINS


def _rows_at(matrix: xgb.DMatrix, indices: np.ndarray) -> Any:
    """A QuantileDMatrix gives its rows' bins, and only all at once."""
    if _can_copy_bins(matrix):
        return matrix.get_data()[indices]
    try:
        return matrix.slice(indices, allow_groups=True).get_data()
    except xgb.core.XGBoostError:  # It holds only bins, or lies in external memory.
        return np.broadcast_to(np.float32(0), (len(indices), matrix.num_col()))


def _categories_of(holder: xgb.DMatrix | xgb.Booster) -> dict[str, list[object]]:
    is_categorical = "c" in (holder.feature_types or ())
    found = holder.get_categories(export_to_arrow=True).to_arrow() if is_categorical else None
    # XGBoost cuts its texts by characters, and so at times inside one.
    return {
        f"the categories of {name!r}": (
            each.view(pa.binary()) if each.type == pa.string() else each
        ).to_pylist()
        for name, each in found or ()
        if each is not None
    }


def _check_codes(model: xgb.Booster, dtrain: xgb.DMatrix) -> None:
    """XGBoost would grow the new trees on the rows' codes, and read them with the model's."""
    present = _categories_of(dtrain)
    for what, listed in _categories_of(model).items():
        if present.get(what, listed) != listed:
            raise ResumeError(
                f"{what} are not those of the model that is added to. List them in its order, "
                "with pd.Categorical(..., categories=[...]) or pl.Enum([...])"
            )


def _first_rounds(whole: xgb.Booster, rounds: int | None) -> xgb.Booster:
    """XGBoost's slice drops the model's categories, and would then take a scoring frame's own codes."""
    part = whole[:rounds]
    if "c" not in (whole.feature_types or ()):
        return part
    documents = [json.loads(each.save_raw("json")) for each in (whole, part)]
    boosters = (each["learner"]["gradient_booster"] for each in documents)
    source, target = (each.get("gbtree", each)["model"] for each in boosters)  # DART wraps its trees.
    if "cats" in source:
        target["cats"] = source["cats"]
    return xgb.Booster(model_file=bytearray(json.dumps(documents[1], ensure_ascii=False).encode()))


class _XGBoostTrainer:
    library = "xgboost"

    def __init__(
        self,
        gang: Gang,
        params: Mapping[str, Any],
        dtrain: xgb.DMatrix,
        evals: Sequence[tuple[xgb.DMatrix, str]],
        maximize: bool | None,
        stops_early: bool,
    ) -> None:
        self._gang, self.rows = gang, dtrain.num_row()
        self._params = {**params, "seed_per_iteration": True}
        self._dtrain, self._evals = dtrain, list(evals)
        self._maximize, self._stops_early = maximize, stops_early
        self._counts = {id(matrix): count_rows(gang, matrix.num_row(), name) for matrix, name in evals}
        self._samples = any(name in params for name in SAMPLING)

    def begin(self, saved: Saved, rounds_done: int, objective: Callback) -> int:
        self._own_metrics = OwnMetrics(self._gang, saved, [(xgb.collective, "allreduce")])
        self._unnoted: Saved | None = saved
        model = bytearray(saved.model) if rounds_done else self.load(saved) if saved.model else None
        if model and "c" in (self._dtrain.feature_types or ()):
            _check_codes(xgb.Booster(model_file=bytearray(saved.model)), self._dtrain)
        # No model holds the biases of the positions, so the saved rounds are computed again.
        is_unbiased = xgboost_settings.is_on(self._params, "lambdarank_unbiased")
        if is_regrown := bool(rounds_done) and is_unbiased:
            whole = xgb.Booster(model_file=bytearray(saved.model))
            first = whole.num_boosted_rounds() - rounds_done
            model = _first_rounds(whole, first) if first else None
        matrices = [self._dtrain, *(matrix for matrix, _ in self._evals)]
        self._booster = xgb.Booster(self._params, matrices, model)
        # XGBoost begins those biases only in a round that is numbered 0, as its own warm start is.
        self._round_zero = self._booster.num_boosted_rounds() if is_unbiased else 0
        for number in range(rounds_done if is_regrown else 0):
            self._update(self._round_zero + number, objective)
        if is_regrown and self.dump() != saved.model:
            raise ResumeError(
                "with lambdarank_unbiased XGBoost must compute the saved rounds again, and they gave other "
                "trees. Resume with the earlier parameters. The checkpoint is kept"
            )
        if not self.rows:  # XGBoost takes these only from a matrix that has rows.
            self._booster.feature_names = self._dtrain.feature_names
            self._booster.feature_types = self._dtrain.feature_types
        return int(self._booster.num_boosted_rounds()) - rounds_done

    def boost(self, number: int, objective: Callback, metric: Callback) -> list[Score]:
        self._update(number, objective)
        if self._unnoted:  # The booster is configured only now.
            self._unnoted.metrics = json.loads(self._booster.save_config())["learner"]["metrics"]
            self._unnoted = None
        values = {
            (name, kind): value
            for matrix, name in self._evals
            for kind, value in self._evaluate(matrix, name, number, metric, objective is not None).items()
        }
        scores = []
        for index, ((name, kind), value) in enumerate(values.items(), 1):
            is_followed = self._stops_early and index == len(values)
            scores.append(Score(name, kind, value, is_followed and self._is_maximised(kind), is_followed))
        return scores

    def _update(self, number: int, objective: Callback) -> None:
        if objective and xgboost_settings.drops_trees(self._params):
            # The drops are then drawn before XGBoost seeds the round. A new seed takes effect at once.
            given = int(self._params.get("seed", self._params.get("random_state", 0))) % 2**32
            self._booster.set_param("seed", int(np.random.default_rng([given, number]).integers(2**30)))
        if self._samples:
            self._renew_updater()
        self._booster.update(self._dtrain, number - self._round_zero, objective)

    def _evaluate(
        self, matrix: xgb.DMatrix, name: str, number: int, metric: Callback, is_margin: bool
    ) -> dict[str, float]:
        gang, rows = self._gang, matrix.num_row()
        line = self._booster.eval_set([(matrix, "")], number)
        pairs = (each.removeprefix("-").rsplit(":", 1) for each in line.split("\t")[1:])
        values = {kind: float(value) for kind, value in pairs}
        # Of these two, XGBoost averages the ranks' own areas.
        for kind in ("auc", "aucpr") if gang.size > 1 else ():
            if kind in values:
                values[kind] = self._over_all_rows(matrix, kind)
        if not metric:
            return values
        predictions = self._booster.predict(matrix, output_margin=is_margin)
        weight = float(np.sum(weights, dtype=np.float64)) if len(weights := matrix.get_weight()) else rows
        share = Share(
            name, self._counts[id(matrix)], predictions, matrix, weight, partial(self._whole, matrix)
        )
        # XGBoost rounds these, which decides whether early stopping sees an improvement.
        return values | {kind: round(value, 6) for kind, value in self._own_metrics.results(metric, share)}

    def _whole(self, matrix: xgb.DMatrix) -> dict[str, object]:
        counts = self._counts[id(matrix)]
        getters = {
            name: getattr(matrix, f"get_{name}", partial(matrix.get_float_info, name)) for name in FIELDS
        }
        fields = {name: joined(self._gang, counts, getter) for name, getter in getters.items()}
        return {f"get_{name}": each.copy for name, each in fields.items()} | {
            "get_float_info": lambda field: fields[field].flatten(),
            "num_row": lambda: sum(counts),
        }

    def evaluated_labels(self) -> list[np.ndarray]:
        return [matrix.get_label() for matrix, _ in self._evals]

    def feature_names(self) -> list[str] | None:
        return made_features(self._dtrain) or list(self._dtrain.feature_names or ()) or None

    def training_sums(self) -> dict[str, np.ndarray]:
        matrix, features = self._dtrain, np.zeros(self._dtrain.num_col(), np.uint32)
        if made := made_sums(matrix):
            return made
        if isinstance(matrix, xgb.QuantileDMatrix | xgb.ExtMemQuantileDMatrix):
            starts, cuts = matrix.get_quantile_cut()  # Only each feature's last is the same for any workers.
            features += column_sums(cuts[starts[1:] - 1][None]) * (self._gang.rank == 0)
        else:
            for indices in np.array_split(np.arange(self.rows), 1 + matrix.num_nonmissing() // 2**22):
                features += column_sums(_rows_at(matrix, indices)) if len(indices) else 0
        labels, weights = column_sums(matrix.get_label().ravel()), column_sums(matrix.get_weight())
        return {"features": features, "labels": labels, "weights": weights}

    def other_sums(self) -> dict[str, np.ndarray]:
        matrix = self._dtrain
        kinds = () if self._gang.rank else matrix.feature_types or ()  # All ranks have the same.
        categorical = np.flatnonzero([each == "c" for each in kinds])
        sums = {name: column_sums(matrix.get_float_info(name)) for name in FIELDS[2:]}
        return sums | {"group": column_sums(matrix.get_group()), "feature_types": categorical}

    def binned(self) -> Bins | None:
        if not isinstance(matrix := self._dtrain, xgb.QuantileDMatrix | xgb.ExtMemQuantileDMatrix):
            return None
        if made_sums(matrix) is not None:
            return None
        parts = list(matrix.get_quantile_cut())
        if (is_whole := _can_copy_bins(matrix)) and self.rows:
            bins = matrix.get_data()
            parts += bins.indptr, bins.indices, bins.data
        binning = f"{xgb.__version__} {self._params.get('max_bin') or 256}"  # Each changes the bins.
        order = binning.encode() + matrix.get_label().tobytes()
        return Bins(
            xxh3_64_digest(order), b"".join(xxh3_64_digest(each.tobytes()) for each in parts), is_whole
        )

    def predictions(self) -> np.ndarray:
        return np.asarray(self._booster.predict(self._dtrain, output_margin=True))

    def dump(self) -> bytes:
        return bytes(self._booster.save_raw())

    def trees(self, model: bytes) -> bytes:
        return model

    @staticmethod
    def load(saved: Saved) -> xgb.Booster:
        booster = xgb.Booster(model_file=bytearray(saved.model))
        if saved.best_rounds in (None, 0, booster.num_boosted_rounds()):
            return booster
        return _first_rounds(booster, saved.best_rounds)

    @classmethod
    def result(cls, saved: Saved) -> xgb.Booster:
        booster = cls.load(saved)
        if saved.metrics:
            config = json.loads(booster.save_config())
            config["learner"]["metrics"] = saved.metrics
            booster.load_config(json.dumps(config))
        if saved.best_rounds:
            booster.best_iteration = saved.best_rounds - 1
            if scores := saved.scores_at(saved.best_rounds):
                booster.best_score = scores[-1][2]
        return booster

    def _over_all_rows(self, matrix: xgb.DMatrix, metric: str) -> float:
        """Every rank has a model without trees evaluate all ranks' predictions."""
        own = self._booster.predict(matrix, output_margin=True), matrix.get_label(), matrix.get_weight()
        parts = self._gang.all_gather(own if matrix.num_row() else None)
        margins, labels, weights = map(np.concatenate, zip(*filter(None, parts), strict=True))
        rows = len(margins)
        whole = xgb.DMatrix(
            np.zeros((rows, 1)), labels.reshape(rows, -1), weight=weights, base_margin=margins
        )
        params = {name: self._params[name] for name in ("objective", "num_class") if name in self._params}
        return float(xgb.Booster(params | {"eval_metric": metric}, [whole]).eval(whole).rpartition(":")[2])

    def _renew_updater(self) -> None:
        """Up to XGBoost 3.2, an updater has a generator of its own, which no saved model holds."""
        method = self._params.get("tree_method", "auto")
        for each in ("hist" if method == "approx" else "approx", method):
            self._booster.set_param("tree_method", each)
            self._booster.save_config()  # This applies the change.

    def _is_maximised(self, metric: str) -> bool:
        if self._maximize is not None:
            return self._maximize
        if (kind := metric.partition("@")[0].rstrip("-")) in HIGHER_IS_BETTER:
            return True
        # XGBoost guesses from how a name begins, and so would maximise "prediction_error".
        if kind != "mape" and (
            kind.startswith(HIGHER_IS_BETTER) or kind.rpartition("-")[2] in HIGHER_IS_BETTER
        ):
            raise ValueError(
                f"say whether a higher {metric!r} is better, with maximize=True or maximize=False"
            )
        return False
