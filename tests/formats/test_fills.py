"""A dataset with `fill_null` keeps the digests that saved runs hold."""

import drumline as dl
from drumline.data.logical.digests import Digester
from drumline.data.logical.fingerprint import fingerprint


def test_the_digests_are_those_of_0_6_0():
    rows = dl.range(5).fill_null(0)
    assert fingerprint(rows.plan, ()) == "e0918a7909a8dea8fa33d9a95a9b7162"
    assert Digester().digest(rows) == "583983d686ba1b7e037d73c7c36845a3"
