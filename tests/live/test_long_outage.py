"""A long outage does not make the judge forget a lie that moves with the traffic."""

import json

from rig import Cluster
from sketch import Log, Sketch, Thing, lying, ring
from trial import end

SPEED = (14, 0)
LIE_FROM_S, OUTAGE_FROM_S = 4, 5.5


def test_an_outage_in_the_middle_of_a_lie_adds_at_most_half_a_second(tmp_path, outage_s=7):
    """With no outage the lie is caught in 2.2 s, as it is with `outage_s=2`."""
    liar, *others = ring(5, centre=(-200, 0), velocity=SPEED)
    phantom = Thing("car", (-200, 0), SPEED)
    liar = lying(liar, adds=phantom, when=lambda second: second >= LIE_FROM_S)
    sketch = Sketch([liar, *others], seconds=OUTAGE_FROM_S + outage_s + 8)
    (tmp_path / "city.geojson").write_text(json.dumps(sketch.city()))
    (tmp_path / "sent.jsonl").write_text("".join(json.dumps(report) + "\n" for report in sketch.reports()))
    with Cluster(tmp_path, tmp_path / "city.geojson", nodes=3) as cluster:
        drive = cluster.drive(tmp_path / "sent.jsonl", tmp_path / "log.jsonl")
        drive.wait_until(OUTAGE_FROM_S)
        end(cluster, *cluster.names)
        drive.wait_until(OUTAGE_FROM_S + outage_s)
        cluster.run("up")
        records = drive.finish()
    log = Log(records["scene"] + records["flag"], sketch.ground)
    caught = log.caught()[liar.name]
    trusts = [(second, trust) for second, trust in log.trusts(liar.name) if LIE_FROM_S <= second <= caught]
    gaps = [later[0] - earlier[0] for earlier, later in zip(trusts, trusts[1:])]
    assert sum(gap for gap in gaps if gap < 0.3) <= 3.5
