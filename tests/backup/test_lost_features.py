"""What the guide says of a night that loses its whole cluster, and so its kept rows."""

from tests.backup.test_week import DAYS, EXAMPLE, Week


def test_a_night_that_is_begun_again_from_its_features_has_the_same_model(make_cluster, tmp_path):
    logs, day = tmp_path / "logs", DAYS[0]
    make_cluster(up=False).run(EXAMPLE / "generate.py", logs)
    clean, week = (Week(make_cluster, tmp_path / name, logs, "--keep") for name in ("clean", "troubled"))
    clean_night = clean.submit(day)
    week.lose_every_machine(day)
    lost = week.submit(day).wait(check=False)
    assert lost.returncode == 1 and "are lost" in lost.output
    redone = (f"--redo={each}" for each in ("features", "serving", "train", f"minutes-{day}"))
    week.finish(day, week.submit(day, *redone))
    clean.finish(day, clean_night)
    assert (week.models / f"{day}.json").read_bytes() == (clean.models / f"{day}.json").read_bytes()
