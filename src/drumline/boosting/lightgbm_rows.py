"""What LightGBM would take from one rank's rows, taken from all: categories, bins and the starting score."""

from collections.abc import Mapping
from typing import Any
from zlib import crc32

import lightgbm as lgb
import narwhals as nw
import numpy as np
import scipy.sparse  # type: ignore[import-untyped]
from lightgbm.basic import _data_from_pandas
from lightgbm.compat import pd_CategoricalDtype, pd_DataFrame
from xxhash import xxh3_64_digest

from drumline.boosting.columns import made_features, made_sums
from drumline.boosting.lightgbm_settings import is_on, objective_of
from drumline.boosting.own_codes import check_features
from drumline.boosting.ranks import SAME_COLUMNS, column_sums, first_difference, gathered, require_same
from drumline.training.api import Gang

MOST_ROWS = 2**31 - 1  # LightGBM counts all ranks' rows in 32 bits.
DEFAULT_MIN_DATA_IN_LEAF = 20
Categories = list[list[Any]]


def table_of(rows: lgb.Dataset) -> Any:
    """The features of a Dataset that is not yet constructed, as an array, a sparse matrix or a frame."""
    data = rows.data
    if isinstance(data, list) and not any(isinstance(each, lgb.Sequence) for each in data):
        return np.vstack(data) if data else np.empty((0, 0))
    if not hasattr(data, "shape"):
        raise ValueError(
            f"on several workers, give a Dataset an array or a frame, not a {type(data).__name__}"
        )
    return data


def share_categories(gang: Gang, rows: lgb.Dataset, known: Categories | None) -> None:
    """Give each pandas category one code on all ranks. Those `known` to an earlier model keep theirs."""
    dtypes = rows.data.dtypes.items() if isinstance(rows.data, pd_DataFrame) else ()
    columns = {name: dtype for name, dtype in dtypes if isinstance(dtype, pd_CategoricalDtype)}
    kinds = [(name, dtype.ordered) for name, dtype in columns.items()]
    require_same(gang, {"which columns are categorical": kinds}, SAME_COLUMNS)
    shared = []
    for (name, dtype), earlier in zip(columns.items(), known or [[]] * len(columns), strict=False):
        values = dtype.categories.tolist()
        if difference := first_difference(gang, {f"the categories of {name!r}": values}):
            if dtype.ordered:
                raise ValueError(f"{difference}: list them all, with pd.Categorical(..., categories=[...])")
            values = sorted(set().union(*gathered(gang, values)))
        merged = list(dict.fromkeys(earlier + values))
        if dtype.ordered and [each for each in merged if each in dtype.categories] != values:
            raise ValueError(f"the ordered categories of {name!r} must begin with those of the earlier model")
        shared.append(merged)
    if columns:
        rows.pandas_categorical = shared


def construct(gang: Gang, rows: lgb.Dataset, params: Mapping[str, Any], counts: list[int]) -> None:
    """Give the rows the bins that LightGBM alone would find in all shares, put end to end.

    Left to itself, it takes each feature's bins from one rank, and loses the values which that rank lacks.
    """
    table, start, total = table_of(rows), sum(counts[: gang.rank]), sum(counts)
    drawn = rows._create_sample_indices(total_nrow=total)
    own = drawn[(start <= drawn) & (drawn < start + counts[gang.rank])] - start
    sample, names, categorical = _rows_at(rows, table, own)
    columns = {"the number of columns": table.shape[1], "the columns' names": names}
    require_same(gang, columns | {"categorical_feature": categorical}, SAME_COLUMNS)
    labels = np.ravel(() if rows.label is None else rows.label)
    if made_sums(rows) is None:
        check_features(gang, counts[gang.rank], lambda at: _rows_at(rows, table, at)[0], labels)
    stack = scipy.sparse.vstack if scipy.sparse.issparse(sample) else np.vstack
    # Features are dropped if no split leaves this many rows, which LightGBM scales to its sample.
    fewest = int(params.get("min_data_in_leaf", DEFAULT_MIN_DATA_IN_LEAF)) * len(drawn) // total
    rows.reference = lgb.Dataset(
        stack(gang.all_gather(sample)),
        np.zeros(len(drawn)),
        feature_name=names,
        categorical_feature=categorical,
        params={**params, "min_data_in_leaf": fewest, "enable_bundle": False},  # Only its bins are copied.
    ).construct()
    # The rows take on the parameters of their reference, with a warning if those differ.
    del rows.reference.params["enable_bundle"]
    rows.reference.params |= rows.get_params()
    rows.reference.pandas_categorical = rows.pandas_categorical
    rows.construct().reference = None


def _rows_at(rows: lgb.Dataset, table: Any, own: np.ndarray) -> tuple[Any, Any, Any]:
    """As numbers, with the features' names and which are categorical."""
    names, categorical = rows.feature_name, rows.categorical_feature
    if isinstance(table, pd_DataFrame):
        # It refuses a frame without rows, which a small share of the sample may be.
        padded = table.iloc[[0, *own]]
        sample, names, categorical, _ = _data_from_pandas(padded, names, categorical, rows.pandas_categorical)
        sample = sample[1:]
    elif scipy.sparse.issparse(table):
        sample = scipy.sparse.csr_matrix(table)[own]
    elif isinstance(table, np.ndarray):
        sample = table[own]
    else:
        frame = nw.from_native(table)
        sample = np.column_stack([_floats_of(each) for each in frame[own].iter_columns()])
        names = frame.columns if names == "auto" else names
    return sample, names, categorical


def digest_of_fields(rows: lgb.Dataset) -> list[bytes | bool]:
    return [
        xxh3_64_digest(np.ascontiguousarray(each).data) if isinstance(each, np.ndarray) else each is None
        for each in (rows.data, rows.label, rows.weight, rows.init_score)
    ]


def names_of(rows: lgb.Dataset) -> list[str] | None:
    """Of a Dataset that is not yet constructed."""
    if made := made_features(rows):
        return made
    names, table = rows.feature_name, rows.data
    if names == "auto":
        names = getattr(table, "column_names", None) or getattr(
            table, "columns", ()
        )  # Arrow's, or a frame's.
    return [str(each) for each in names] or None


def sums_of(rows: lgb.Dataset) -> dict[str, np.ndarray]:
    """Of a Dataset that is not yet constructed."""
    if made := made_sums(rows):
        return made
    table, features = rows.data, np.zeros(0, np.uint64)
    if isinstance(table, np.ndarray) or scipy.sparse.issparse(table):
        features = column_sums(table)
    elif hasattr(table, "shape"):
        columns = (
            (nw.from_native(each, series_only=True) for _, each in table.items())  # Its names may repeat.
            if isinstance(table, pd_DataFrame)
            else nw.from_native(table).iter_columns()
        )
        features = np.hstack([column_sums(_numbers_of(each)) for each in columns])
    return {"features": features, "labels": column_sums(rows.label), "weights": column_sums(rows.weight)}


def other_sums_of(rows: lgb.Dataset, rank: int) -> dict[str, np.ndarray]:
    """The categorical features are the same on all ranks, so one counts them."""
    listed = () if rank or rows.categorical_feature == "auto" else rows.categorical_feature
    sums = {
        name: column_sums(np.ravel(() if (each := getattr(rows, name)) is None else each))
        for name in ("init_score", "group", "position")
    }
    return sums | {"categorical_feature": np.array(sorted(crc32(str(each).encode()) for each in listed), int)}


def _numbers_of(column: Any) -> Any:
    """A category goes by its name, since its code may depend on the rank."""
    if isinstance(getattr(native := column.to_native(), "dtype", None), pd_CategoricalDtype):
        names = [crc32(repr(each).encode()) for each in native.cat.categories.tolist()]
        return np.array([*names, 0])[native.cat.codes]
    if hasattr(native, "sparse"):
        column = nw.from_native(native.sparse.to_dense(), series_only=True)
    return _floats_of(column) if column.dtype.is_numeric() or column.dtype == nw.Boolean else ()


def _floats_of(column: Any) -> np.ndarray:
    """Arrow's own cast refuses an integer that it would round."""
    return np.asarray((column if column.dtype.is_integer() else column.cast(nw.Float64)).to_numpy(), float)


def check_labels(gang: Gang, rows: lgb.Dataset, params: Mapping[str, Any]) -> None:
    """Without a positive label, a rank would fail for counts, and would not sample its negative rows."""
    needs = [
        name for name in ("pos_bagging_fraction", "neg_bagging_fraction") if float(params.get(name, 1)) < 1
    ]
    needs += [f"the objective {each}" for each in ("poisson", "tweedie") if objective_of(params) == each]
    if needs and not all(found := gang.all_gather(bool(np.any(rows.get_label() > 0)))):
        raise ValueError(
            f"rank {found.index(False)} has no positive label, and {needs[0]} needs one on every rank: "
            "use fewer workers, and shuffle=True"
        )


def weights_of(rows: lgb.Dataset) -> np.ndarray:
    weights = rows.get_weight()
    return np.ones(rows.num_data(), np.float32) if weights is None else np.asarray(weights)


def starting_score(gang: Gang, rows: lgb.Dataset, params: Mapping[str, Any]) -> float | None:
    """The score that `boost_from_average` gives for all rows, where LightGBM would average the ranks' own.

    That mean ignores how much each rank weighs, and for some objectives is one of logarithms.
    """
    objective = objective_of(params)
    if objective in ("binary", "multiclass", "multiclassova", "custom"):
        return None
    labels, weights = np.asarray(rows.get_label()), weights_of(rows).astype(np.float64)
    if is_on(params, "reg_sqrt") and objective in ("regression", "fair"):
        labels = np.sign(labels) * np.sqrt(np.abs(labels))
    total, weight = gang.all_reduce(np.array([np.sum(labels * weights), np.sum(weights)]))
    mean = total / weight
    if objective == "cross_entropy":
        mean = np.clip(mean, 1e-15, 1 - 1e-15)
        return float(np.log(mean / (1 - mean)))
    if objective == "cross_entropy_lambda":
        return float(np.log(np.expm1(mean)))
    return float(np.log(mean) if objective in ("poisson", "gamma", "tweedie") else mean)
