import sys
from unittest import mock

from drumline.training.member.determinism.libraries import make_libraries_repeat


def test_mkls_first_vector_call_is_made_on_one_number(monkeypatch):
    """The race within it cannot be forced, so this checks that no later call is the first."""
    monkeypatch.setitem(sys.modules, "torch", torch := mock.Mock())
    monkeypatch.setattr(sys, "meta_path", list(sys.meta_path))
    make_libraries_repeat(is_deterministic=False, is_in_piece=lambda: False)
    assert torch.mock_calls[-2:] == mock.call.ones(1).sqrt().call_list()
