"""The collector searches a large lasting heap once, and not after every checkpoint."""

import gc

from drumline.system import garbage


def test_what_survives_a_long_search_is_left_out_until_the_end(monkeypatch):
    def is_searched(obj):
        return any(each is obj for each in gc.get_objects())

    searches = garbage.ShortSearches()
    try:
        made_later = [[]]
        monkeypatch.setattr(garbage, "LONGEST_SEARCH_S", 1e9)
        gc.collect()
        assert is_searched(made_later)
        monkeypatch.setattr(garbage, "LONGEST_SEARCH_S", -1)
        gc.collect()
        assert not is_searched(made_later)
    finally:
        searches.close()
    gc.collect()
    assert is_searched(made_later)
