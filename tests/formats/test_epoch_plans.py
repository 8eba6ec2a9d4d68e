"""A run gets the batches and seeds of the epoch plan that its record names."""

import json
from pathlib import Path

from drumline.training.loader import service
from drumline.training.loader.plan import VERSION, Rules
from drumline.training.loader.versions import read_header
from tests.formats.batches import observe


def test_a_recorded_plan_gives_what_it_gave_when_it_was_new(connected, monkeypatch):
    kept = json.loads(Path(__file__).with_name(f"epoch-plan-{VERSION}.json").read_text())
    monkeypatch.setattr(
        service, "Rules", lambda *terms, **_: read_header(kept["header"].encode(), Rules(*terms))[0]
    )
    monkeypatch.setattr(service, "encode", service.encode_with_labels)  # As for a run of that release.
    # The floats are means of gradients over two batches, which are now weighted by the loop.
    kept["runs"]["torch"] = [[each for each in seen if type(each) is int] for seen in kept["runs"]["torch"]]
    found = observe()
    assert found == {name: kept["runs"][name] for name in found}
