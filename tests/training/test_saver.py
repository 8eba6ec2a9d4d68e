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
