"""`Scaler` and `Vocabulary`: equal to Polars, and the same after every way of saving them."""

import io
import pickle

import numpy as np
import polars as pl
import polars.selectors as cs
import pytest
from polars.testing import assert_frame_equal

import drumline as dl
from drumline.cli.exports import WRITERS
from drumline.data import code_index, encoders

pytestmark = pytest.mark.usefixtures("connected")

ROWS = pl.DataFrame(
    {
        "km": [3, None, 10, 7, 1, 250],
        "wind": pl.Series([0.1, 2.5, None, 9.0, -4.0, 0.0], dtype=pl.Float32),
        "city": ["é\0", "b", None, "b", "a", ""],
        "user": pl.Series([2**64 - 1, 7, 7, None, 300, 7], dtype=pl.UInt64),
    }
)


@pytest.fixture
def rows():
    return dl.concat(dl.from_polars(part) for part in ROWS.iter_slices(2))


def test_a_scaler_equals_polars_on_datasets_and_frames(rows):
    scaler, both = dl.Scaler.fit(rows, cs.by_name("km", "wind")), pl.col("km", "wind")
    scaled = scaler.transform(rows).collect()
    assert_frame_equal(scaled, ROWS.with_columns((both - both.mean()) / both.std()))
    assert_frame_equal(scaler.transform(ROWS), scaled, check_exact=True)
    assert_frame_equal(scaler.inverse_transform(scaled), ROWS.cast({"km": pl.Float64}), abs_tol=1e-6)


def test_a_scaler_is_not_spoiled_by_nans_or_a_constant():
    frame = pl.DataFrame({"x": [1, float("nan"), 3, float("inf"), 5], "same": 0.1}, strict=False)
    scaler = dl.Scaler.fit(dl.from_polars(frame), ["x", "same"])
    assert (scaler.mean, scaler.std) == ({"x": 3, "same": 0.1}, {"x": 2, "same": 1})


def test_a_scaler_takes_rounding_noise_for_a_constant_and_scales_small_real_differences():
    noise = {"sum": [0.1 + 0.2, 0.3], "single": np.float32([0.3, 0.30000004]), "vanishing": [0, 1e-200]}
    real = {"small": [1e-3, 3e-3], "seconds": [1.8e9, 1.8e9 + 0.01], "id": [2**50, 2**50 + 2]}
    frame = pl.DataFrame(noise | real, strict=False)
    scaled = dl.Scaler.fit(dl.from_polars(frame), frame.columns).transform(frame)
    assert np.abs(scaled[list(noise)].to_numpy()).max() < 1e-7
    assert scaled[list(real)].row(1) == pytest.approx([0.5**0.5] * 3, rel=1e-3)
    with pytest.raises(dl.PlanError, match="too large"):
        dl.Scaler.fit(dl.from_polars(pl.DataFrame({"x": [1e200, -1e200]})), "x")


def test_a_vocabulary_that_extends_another_keeps_all_its_codes(rows):
    earlier = dl.Vocabulary({"city": ["gone", "a"], "other": [1]})

    def values(**options):
        return dl.Vocabulary.fit(rows, ["city", "user"], extends=earlier, **options).values

    assert values() == {"city": ["gone", "a", "b", "", "é\0"], "user": [7, 300, 2**64 - 1]}
    assert values(min_count=2)["city"] == values(max_size=3)["city"] == ["gone", "a", "b"]
    assert values(max_size=1)["city"] == ["gone", "a"]
    with pytest.raises(dl.PlanError, match="fitted on values like 'gone'"):
        dl.Vocabulary.fit(rows.select(city="km"), "city", extends=earlier)
    with pytest.raises(dl.PlanError, match="from_state_dict"):
        dl.Vocabulary.fit(rows, "city", extends=earlier.state_dict())


def test_a_vocabulary_counts_from_the_commonest_and_gives_the_rest_zero(rows):
    vocabulary = dl.Vocabulary.fit(rows, ["city", "user"])
    assert vocabulary.values == {"city": ["b", "", "a", "é\0"], "user": [7, 300, 2**64 - 1]}
    assert vocabulary.sizes == {"city": 5, "user": 4}
    expected = ROWS.with_columns(city=pl.Series([4, 1, 0, 1, 3, 2]), user=pl.Series([3, 1, 1, 0, 2, 1]))
    assert_frame_equal(vocabulary.transform(rows).collect(), expected)
    new = pl.DataFrame({"city": ["z", "a"], "user": [7, -1]}, {"city": pl.Categorical, "user": pl.Int8})
    assert vocabulary.transform(dl.from_polars(new)).collect().rows() == [(0, 1), (3, 0)]
    assert vocabulary.transform(pl.DataFrame({"city": [None], "user": [None]})).rows() == [(0, 0)]
    assert dl.Vocabulary.fit(rows, "user", min_count=9).transform(rows).collect()["user"].to_list() == [0] * 6
    assert vocabulary.transform(rows).filter(city=1).select("km").collect()["km"].to_list() == [None, 7]
    assert dl.Vocabulary.fit(rows, "city", min_count=2).values == {"city": ["b"]}
    assert dl.Vocabulary.fit(rows, "city", max_size=2).values == {"city": ["b", ""]}


def test_mistakes_name_their_cause(rows, monkeypatch):
    vocabulary = dl.Vocabulary.fit(rows, "user")
    monkeypatch.setattr(encoders, "MAX_VOCABULARY", 3)
    for cause, mistake in {
        "more than 3 values": lambda: dl.Vocabulary.fit(rows, "city"),
        "fitted on values like 7": lambda: vocabulary.transform(rows.cast({"user": pl.String})),
        "no column 'user'": lambda: vocabulary.transform(rows.drop("user")),
        "integer or String": lambda: dl.Vocabulary.fit(rows, "wind"),
        "to a number": lambda: dl.Scaler.fit(rows, "city"),
        "no finite value": lambda: dl.Scaler.fit(rows.filter(False), "km"),
    }.items():
        with pytest.raises(dl.PlanError, match=cause):
            mistake()
    with pytest.raises(ValueError, match="not the state of a Scaler"):
        dl.Scaler.from_state_dict(vocabulary.state_dict())


def test_the_first_stored_form_loads():
    text = '{"kind": "%s", "version": 1, "columns": {"x": %s}}'
    scaler = dl.Scaler.from_state_dict({"json": text % ("scaler", '{"mean": 1.0, "std": 2.0}')})
    vocabulary = dl.Vocabulary.from_state_dict({"json": text % ("vocabulary", "[9, 5]")})
    assert [each.transform(pl.DataFrame({"x": [5]})).item() for each in (scaler, vocabulary)] == [2, 2]


def read_export(suffix, file):
    if suffix == ".npz":
        return {name.partition("/")[0]: {"json": array} for name, array in np.load(file).items()}
    return pickle.load(file) if suffix == ".pkl" else pytest.importorskip("torch").load(file)


@pytest.mark.parametrize("suffix", WRITERS)
def test_encoders_come_back_from_a_checkpoint_and_its_export(rows, suffix):
    if suffix == ".pt":
        pytest.importorskip("torch")
    fitted = {"scaler": dl.Scaler.fit(rows, "km"), "cities": dl.Vocabulary.fit(rows, "city")}

    def fit(gang):
        gang.track(**fitted)
        for epoch in gang.epochs(1):
            list(epoch.batches(2))

    dl.train(fit, fitted["cities"].transform(rows).select("city"), workers=1, name=f"encoders-{suffix[1:]}")
    state = dl.load_checkpoint(f"encoders-{suffix[1:]}").state
    WRITERS[suffix](state, file := io.BytesIO())
    file.seek(0)
    for saved in state, read_export(suffix, file):
        for name, encoder in fitted.items():
            loaded = type(encoder).from_state_dict(saved[name])
            assert_frame_equal(loaded.transform(rows).collect(), encoder.transform(ROWS), check_exact=True)


@pytest.mark.parametrize("most_in_executor", [100, 0], ids=["small", "shared"])
@pytest.mark.parametrize("item", [pl.Int32, pl.UInt64, pl.Int128, pl.String, pl.Categorical], ids=str)
def test_a_vocabulary_codes_each_item_of_lists(connected, monkeypatch, item, most_in_executor):
    def typed(columns):
        between = pl.String if item == pl.Categorical else item
        frame = pl.DataFrame(columns)
        for each in (between, item):
            frame = frame.cast({"id": each, "links": pl.List(each), "ends": pl.Array(each, 2)})
        return frame

    monkeypatch.setattr(encoders, "MOST_IN_EXECUTOR", most_in_executor)
    encoders._code_table.cache_clear()
    seen = typed({"id": [5, 0, 5], "links": [[70, 30, 70], [], [50, 70, 30]], "ends": [[1, 2], [2, 3], None]})
    vocabulary = dl.Vocabulary.fit(dl.from_polars(seen), seen.columns)
    assert vocabulary.state_dict() == dl.Vocabulary(vocabulary.values).state_dict()
    new = typed({"id": [0, None, 9], "links": [[50, None, 8, 70], [], None], "ends": [[3, 9], None, [2, 1]]})
    expected = [(2, [3, 0, 0, 1], [3, 0]), (0, [], None), (0, None, [1, 2])]
    assert vocabulary.transform(new).rows() == expected
    assert_frame_equal(vocabulary.transform(dl.from_polars(new)).collect(), vocabulary.transform(new))


def test_texts_that_share_a_hash_keep_their_own_codes(monkeypatch):
    monkeypatch.setattr(
        code_index, "key_codes", lambda keys: keys[0].str.len_bytes().cast(pl.UInt64).to_numpy()
    )
    index = code_index.index_of(pl.DataFrame({"value": ["bb", "a", "cc", "aa"]}).with_row_index("code", 1))
    assert index.find(pl.Series(["aa", "cc", "zz", "a", "bb", "zzz", ""])).to_list() == [4, 3, 0, 2, 1, 0, 0]


def test_a_vocabulary_takes_ids_of_all_128_bits(connected):
    def users(*ids):
        return dl.from_polars(pl.DataFrame({"user": pl.Series(ids, dtype=pl.UInt128)}))

    vocabulary = dl.Vocabulary.fit(users(1), "user")
    vocabulary = dl.Vocabulary.fit(users(2**127 + 5), "user", extends=vocabulary)
    vocabulary = dl.Vocabulary.fit(users(7).cast(pl.Int64), "user", extends=vocabulary)
    assert vocabulary.transform(users(7, 2**127 + 5, 1, 2)).collect()["user"].to_list() == [3, 2, 1, 0]


@pytest.mark.parametrize("dtype", [pl.Float64, pl.Float32])
def test_a_scaler_refuses_what_may_be_rounding_noise_around_zero(dtype):
    net, tax = (pl.col("id").cast(dtype) * share for share in (0.1, 0.25))
    rows = dl.range(1000).select(unpaid=(net + tax) - net - tax, farads=(net - 50) * 1e-15, quarters=tax - 9)
    for name, each in (
        ("unpaid", rows),
        ("farads", rows),
        ("share", rows.select(share=pl.col("unpaid") / 0.37)),
    ):
        with pytest.raises(dl.PlanError, match=rf"'{name}' .* round .* multiply"):
            dl.Scaler.fit(each, name)
    std = dl.Scaler.fit(rows.with_columns(pl.col("unpaid").round(2), pl.col("farads") * 1e15), cs.all()).std
    assert std == pytest.approx({"unpaid": 1, "farads": 28.88, "quarters": 72.2}, rel=1e-3, abs=0)


def test_a_column_that_is_named_like_a_pattern_is_refused(tmp_path):
    rows = dl.from_polars(pl.DataFrame({"^k$": [1, 2], "k": [3, 4]}))
    for encoder in dl.Scaler, dl.Vocabulary:
        with pytest.raises(dl.PlanError, match="Rename"):
            encoder.fit(rows, ["^k$"])
    with pytest.raises(dl.PlanError, match="Rename"):
        rows.write_parquet(tmp_path, partition_by=["^k$"])


def test_a_scaler_refuses_a_share_of_rounding_noise():
    net, tax = pl.col("id") * 0.1, pl.col("id") * 0.25
    with pytest.raises(dl.PlanError, match="zero but for rounding"):
        dl.Scaler.fit(dl.range(1000).select(unpaid=((net + tax) - net - tax) / net), "unpaid")
