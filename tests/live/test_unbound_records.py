"""A recording and the archive replay to what scenes showed of unbound senders' lists."""

import json
import time

from carried_street import carried, play
from rig import harborline, read_log
from square import PERSON
from street import Car, Street, statuses
from test_archive import archiving
from test_record import Recorder


def people_in(log):
    return {one["status"] for scene in read_log(log)["scene"] for one in scene["objects"]
            if one["class"] == "pedestrian"}


def test_a_person_whom_only_unbound_senders_list_is_replayed_as_unverified(tmp_path):
    strangers = [Car("one", (-20, 0)), Car("two", (20, 9)), Car("three", (0, 15))]
    street = Street([*strangers, Car("enrolled", (200, 0))], [PERSON], seconds=4)
    archive, shown, log = (tmp_path / name for name in ("archive", "shown.jsonl", "log"))
    with carried(tmp_path, street, unbound=[car.name for car in strangers]) as exchange:
        cluster = exchange.cluster
        recorder = Recorder(cluster, tmp_path / "recorded.jsonl")
        with archiving(cluster, archive):
            assert statuses(play(exchange, street), PERSON, 2) == {"unverified"}
        first = recorder.stop()[0]
        harborline("archive", "show", archive, "--at", f"{first['lat']},{first['lon']}", "--reports", shown,
                   check=False)
        for reports in (recorder.path, shown):
            harborline("replay", "--city", tmp_path / "city.geojson", "--reports", reports, "--out", log)
            assert people_in(log) == {"unverified"}

        time.sleep(2)  # What the play left in the scenes lapses.
        driven = cluster.drive(recorder.path, log).finish()
        assert {one["vehicle"] for one in driven["delivery"]} == {"enrolled"} and not people_in(log)
        acts = json.loads(cluster.run("audit", "--json").stdout)["events"]
        assert not any("unbound" in act.get("subject", "") for act in acts)
