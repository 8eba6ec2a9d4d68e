# A returned XGBoost booster lost its metrics

**Who found it.** It was a known issue of 0.8.0.

**How it showed.** `booster.eval` gave the objective's default metric, whatever `eval_metric` had been.

**Cause.** The booster is made from the saved model, and XGBoost's models leave that setting out.

**Fix.** The saved state has the metrics as XGBoost configured them, and the booster is given them. A first try stored only their names, and a booster with `quantile` could then not be pickled, since that metric needs its `quantile_alpha`.

**Test.** `tests/boosting/test_after_training.py::test_xgboosts_booster_keeps_its_metrics`
