"""What the saver deletes from the members' stores."""

from unittest import mock

from drumline.protocol.node_messages import ArtifactPart
from drumline.training.checkpoints.saver import Saver
from drumline.training.messages import Sender


def test_a_copy_that_lags_keeps_its_lasting_pieces_until_it_moves_on_or_is_dropped():
    def snapshot(copy, serial, name):
        part = ArtifactPart("digest", 1, objects=[("store", name)])
        saver.note_lasting(mock.Mock(sender=Sender("r1", 0, 0, copy), serial=serial, lasting=[part]))

    def deleted_after(serial):
        saver._delete_lasting_before(serial)
        return [name for call in session.collector.delete.call_args_list for name in call.args[1]]

    saver = Saver(
        session := mock.Mock(), mock.Mock(), ["n0"], "group", lambda sender: f"n{sender.replica}", mock.Mock()
    )
    snapshot(0, 9, "old copy's")
    snapshot(1, 5, "new copy's")
    assert deleted_after(9) == []
    snapshot(1, 10, "new copy's")
    saver.note_dropped(Sender("r1", 0, 0, 0))
    assert deleted_after(10) == ["old copy's"]
    snapshot(1, 11, "next epoch's")
    assert deleted_after(11) == ["old copy's", "new copy's"]


def test_a_checkpoint_waits_only_for_the_holds_that_stood_when_it_was_staged():
    """Twins are lost so often that some team always lacks one."""

    def stage(serial):
        state = mock.Mock(value=None)
        saver.add(mock.Mock(sender=Sender("r1", 0, 0), serial=serial, state=state, notices=[]))

    def saved_under(*holds):
        saver.hold(set(holds))
        staged = saver._take_newest_free()
        return staged and staged.serial

    saver, deleted = Saver(mock.Mock(), mock.Mock(), ["n0"], "group", mock.Mock(), mock.Mock()), []
    saver.discard = lambda taken: deleted.append(taken.serial)
    saver.hold({"a"})
    stage(1), stage(2)
    assert not saved_under("a", "b")
    stage(3), stage(4)
    assert saved_under("b", "c") == 2 and not saved_under("b", "c")
    stage(5)
    assert saved_under("d") == 5 and deleted == [1, 3, 4]
