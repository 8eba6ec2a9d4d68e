"""What `drumline.xgboost` and `drumline.lightgbm` are made of."""
