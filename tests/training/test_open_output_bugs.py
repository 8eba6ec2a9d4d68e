"""What a submitted program's `train` still does with the files that its loop wrote."""

from tests.training.restarting import answer_of
from tests.training.test_open_bugs import known


@known("outputs are compared with their copies, so by content")
def test_the_program_does_not_read_a_large_output(cluster):
    program = """
opened = []
sys.addaudithook(lambda event, arguments: event == "open" and opened.append(str(arguments[0])))
dl.train(lambda gang: (top / "large").write_bytes(bytes(2**25)), workers=1)
again or answer(str(top / "large") in opened), lose_machine()
"""
    assert answer_of(cluster, program) == [False]
