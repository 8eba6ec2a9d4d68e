"""Each job has its own copy of the program, whose path is no edit."""

PROGRAM = """
    import pathlib, sys
    import drumline as dl

    SOURCE = pathlib.Path(__file__)

    def fit(gang):
        for _ in gang.epochs(int(sys.argv[1])):
            assert SOURCE.read_text()

    dl.train(fit, workers=1, name="model", resume=sys.argv[1] != "1")
"""


def test_a_later_job_resumes_a_loop_that_reads_a_file_beside_the_program(make_cluster):
    program = (cluster := make_cluster(nodes=1)).write(PROGRAM)
    assert [cluster.cli("submit", program, "--", epochs).returncode for epochs in (1, 2)] == [0, 0]
