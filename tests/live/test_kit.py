"""A simulated fleet's standard messages, read back by `convert`."""

import csv
import json

import pytest
from rig import ROOT, harborline


def test_a_kits_messages_say_what_its_reports_do_under_changing_pseudonyms(tmp_path):
    kit, messages, meant, said = (tmp_path / name for name in ("kit", "messages", "meant", "said"))
    speech = ("--formats", "cpm-cdd211,cpm-cdd241,sdsm,orange", "--wrapping", "bare", "--pseudonym-life", 0.4)
    scenario = ("--scenario", ROOT / "scenarios" / "town.toml", "--duration", 1.5)
    harborline("simulate", *scenario, *speech, "--kit", kit, "--messages", messages, "--reports", meant)
    harborline("convert", "--senders", kit / "senders.csv", "--messages", messages, "--out", said)
    with open(kit / "senders.csv") as rows:
        senders = {row["name"]: row for row in csv.DictReader(rows)}
    assert all(len(sender["ids"].split()) >= 3 for sender in senders.values())

    lines = [map(json.loads, path.read_text().splitlines()) for path in (meant, said)]
    for one, other in zip(*lines, strict=True):
        assert one["vehicle"] == other["vehicle"]
        assert one.get("thinned", False) == (senders[one["vehicle"]]["format"] != "sdsm")
        assert (one["lat"], one["lon"]) == pytest.approx((other["lat"], other["lon"]), abs=1e-6)
        for thing, copy in zip(one.get("objects", []), other.get("objects", []), strict=True):
            assert thing["class"] == copy["class"]
            assert (thing["east"], thing["north"]) == pytest.approx((copy["east"], copy["north"]), abs=0.07)
