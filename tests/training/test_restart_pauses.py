"""The pauses between restarts, and the deadline of a generation's start. No cluster."""

from drumline.training.collectives.group import Peer
from drumline.training.driver import generation_state as state
from drumline.training.failures import GenerationLostError, Restarts
from drumline.training.messages import MemberHeartbeat, Sender


def test_restarts_back_off_until_a_checkpoint_is_saved():
    restarts, loss = Restarts(10), GenerationLostError("a link failed")
    assert [restarts.on_lost(loss) for _ in range(9)] == [0, 0.1, 0.2, 0.4, 0.8, 1.6, 3.2, 5, 5]
    restarts.on_saved()
    assert restarts.on_lost(loss) == 0


def test_a_start_says_what_it_awaits_and_has_a_deadline():
    generation = state.GenerationState(["n0", "n1"], step_timeout_s=None)

    def wait(seconds):
        return [each for _ in range(int(seconds)) for each in generation.handle(state.Ticked())][-1]

    generation.handle(state.MemberStarted(0, Peer("a0", "n0", "h0")))
    assert wait(state.START_TIMEOUT_S) == state.ShowStart("rank 1 on node n1 to start")
    generation.handle(state.MemberStarted(1, Peer("a1", "n1", "h1")))
    generation.handle(MemberHeartbeat(Sender("r1", 0, 1), "drumline", "", True))
    assert wait(state.START_TIMEOUT_S) == state.ShowStart("rank 0 on node n0 to connect")
    assert wait(1) == state.End(GenerationLostError("it waited 120 s for rank 0 on node n0 to connect"))
