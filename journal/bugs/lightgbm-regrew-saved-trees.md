# A LightGBM resume regrew the saved trees

**Found by** an independent check that used Drumline as a nightly user would (a model).

**How it showed.** With GOSS, five more rounds at a lower rate grew all 30 saved trees again at that rate.

**Cause.** Settings with hidden state are restored by computing the saved rounds again. That used today's parameters, and the
result was never compared.

**Fix.** The state holds the parameters. If they have changed, the saved trees become the starting model, also for later restarts.
If a resume's regrown trees differ for another reason, it is refused. It costs one dump of the model.

**Test.** `tests/boosting/test_going_on.py`.
