# `matrix` left XGBoost's calls collective

All ranks choose the bins together, so `matrix` connects them, and only `train` disconnected them. After a `matrix` below `train`, a model that each rank fitted for itself
silently took in the other ranks' rows. `matrix` now leaves the connection as it found it.
