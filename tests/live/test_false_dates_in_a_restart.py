"""False dates across a restart of every node."""

import json

import pytest
from lateness import give_up
from rig import Cluster
from sketch import START, Log, Sketch, Thing, lying, ring
from trial import end

SPEED = (14, 0)
LIE_FROM_S, OUTAGE_FROM_S = 4, 5.5


@pytest.mark.parametrize("pace", [60, -1])
def test_racing_dates_do_not_shake_a_run_off_in_a_restart(tmp_path, pace):
    truck = Thing("truck", (-200, 0), SPEED)
    places = [(-240, 20), (-155, -25), (-190, 45), (-220, -40), (-150, 30)]
    liar, *others = ring(5, truck.place, 20, velocity=SPEED)
    liar = lying(liar, hides=truck, when=lambda second: second > LIE_FROM_S)
    sketch = Sketch([liar, *others], [truck, *(Thing("car", place, SPEED) for place in places)], seconds=14)

    def dated(report):
        own = pace if report["vehicle"] == liar.name else 1
        return report | {"arrives": report["t"], "t": START + own * (report["t"] - START)}

    (tmp_path / "city.geojson").write_text(json.dumps(sketch.city()))
    (tmp_path / "sent.jsonl").write_text("".join(json.dumps(dated(one)) + "\n" for one in sketch.reports()))
    with Cluster(tmp_path, tmp_path / "city.geojson", nodes=3) as cluster:
        drive = cluster.drive(tmp_path / "sent.jsonl", tmp_path / "log.jsonl")
        drive.wait_until(OUTAGE_FROM_S)
        end(cluster, *cluster.names)
        if drive.elapsed() > OUTAGE_FROM_S + 0.6:
            give_up("a busy machine made the outage late")
        cluster.run("up")
        records = drive.finish()
    log = Log(records["scene"] + records["flag"], sketch.ground)
    caught = log.caught().get(liar.name, sketch.seconds)
    seconds = [second for second, _ in log.trusts(liar.name) if LIE_FROM_S <= second <= caught]
    judged_s = sum(gap for gap in map(float.__sub__, seconds[1:], seconds) if gap < 0.3)
    assert judged_s <= 3
    # Dates that run backwards are refused as late, which leaves the liar no weight.
    assert liar.name in log.caught() if pace > 0 else not seconds
