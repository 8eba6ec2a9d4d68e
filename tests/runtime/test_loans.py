import time

import drumline as dl
from drumline.runtime.leases.loans import Loans


def test_a_lease_stays_lent_until_its_last_wait_ends():
    told = []
    loans = Loans(lambda leases, lent: told.append((leases, lent)))
    loans.mark(["a"], "ref", True)
    loans.mark(["a", "b"], "rows", True)
    loans.mark(["a", "b"], "rows", False)
    loans.tell_again()
    loans.mark(["a"], "ref", False)
    again = [(["b"], False), (["a"], True)]
    assert told == [(["a"], True), (["b"], True), (["b"], False), *again, (["a"], False)]


def test_a_full_gang_may_wait_for_a_task_and_a_query_while_a_rank_starts_validation(
    make_cluster, monkeypatch
):
    monkeypatch.setenv("DRUMLINE_DIR", str(make_cluster(nodes=2, slots=1).dir))
    slow = dl.remote(lambda: time.sleep(3) or 7)

    def fit(gang):
        value = dl.get(slow.remote(), timeout=120) + dl.range(5).count() if gang.rank == 0 else time.sleep(1)
        return value, sum(len(batch["id"]) for batch in gang.validation(100))

    with dl.connect():
        result = dl.train(fit, dl.range(1000), validation=dl.range(500), workers=2)
    assert result.values == [(12, 250), (None, 250)]
