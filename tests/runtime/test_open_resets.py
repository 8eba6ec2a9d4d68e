"""An open bug: a gang's start costs more than time."""

from tests.runtime.test_variables import open_bug


@open_bug("a gang takes its slots on time, whatever runs there")
def test_a_gang_of_equal_priority_waits_for_a_task_without_retries(make_cluster, tmp_path):
    program = f"""
    import pathlib, time, drumline as dl
    began = pathlib.Path("{tmp_path}/began")
    ref = dl.remote(lambda: began.touch() or time.sleep(120) or 2).options(max_retries=0).remote()
    while not began.exists():
        time.sleep(0.01)
    dl.train(lambda gang: None, workers=1)
    try:
        print(dl.get(ref))
    except dl.WorkerCrashedError as error:
        print(error)
    """
    assert make_cluster(nodes=1, slots=1).run(program).stdout == "2\n"
