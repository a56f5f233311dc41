"""No date that a sender writes lengthens its good record, shortens its lie or hides a gap."""

from dataclasses import replace

import pytest
from sketch import START, Sketch, Thing, lying, ring

TRUCK, PHANTOM = Thing("truck", (0, 0)), Thing("pedestrian", (0, 0))
PARKED = [Thing("car", place) for place in [(-40, 20), (45, -25), (10, 45), (-20, -40), (50, 30)]]


def gathering(seconds, speed=0, hides=True, **changes):
    """Four vehicles round a truck that v0 hides, or a pedestrian that it invents."""
    velocity = (speed, 0)
    subject, *others = [replace(one, velocity=velocity) for one in [TRUCK if hides else PHANTOM, *PARKED]]
    liar, *honest = ring(4, radius=20, velocity=velocity)
    liar = lying(liar, **{"hides" if hides else "adds": subject}, **changes)
    roads = {"main": [(-100, 0), (350, 0)]}
    return Sketch([liar, *honest], others + [subject] * hides, seconds, roads)


def dated(reports, date_of):
    """The reports, of which v0's nth, sent in a given second, is dated `date_of(second, n)`."""
    reports = sorted(reports, key=lambda report: report["t"])
    own = (report for report in reports if report["vehicle"] == "v0")
    dates = {id(report): START + date_of(report["t"] - START, n) for n, report in enumerate(own)}
    return [report | {"arrives": report["t"], "t": dates.get(id(report), report["t"])} for report in reports]


def thinned_out(reports, kept):
    """Without the reports that v0 sent in a second for which `kept` is false. The others still see it."""
    return [report for report in reports if report["vehicle"] != "v0" or kept(report["t"] - START)]


def swinging(second, n):
    return second + (-0.45, 2)[n % 2]


def events(log, event):
    return [one for one in log.records if one["type"] == "flag_event" and one["event"] == event]


def test_swinging_dates_work_no_flag_off(tmp_path):
    sketch = gathering(90, when=lambda second: second < 4)
    flood = [
        report | {"t": report["t"] + copy * 0.025}
        for report in sketch.reports()
        for copy in range(4 if report["vehicle"] == "v0" else 1)
    ]
    reports = dated(flood, lambda second, n: second if second < 6 else swinging(second, n))
    log = sketch.replay(tmp_path, reports)
    assert log.flagged == {("v0", "hidden")}
    assert not events(log, "worked_off") and log.trusts("v0")[-1][1] < 0.5


@pytest.mark.parametrize("hides", [True, False])
@pytest.mark.parametrize("speed", [0, 14])
@pytest.mark.parametrize(
    "date_of", [swinging, lambda second, n: max(0.82 * second, second - 0.49)], ids=["swinging", "slipping"]
)
def test_false_dates_put_no_catch_off(tmp_path, hides, speed, date_of):
    sketch = gathering(5, speed, hides)
    caught = sketch.replay(tmp_path, dated(sketch.reports(), date_of)).caught()
    assert set(caught) == {"v0"} and caught["v0"] <= 3


@pytest.mark.parametrize("speed", [0, 8])
def test_a_rare_sender_gains_nothing_by_stopping_its_clock(tmp_path, speed):
    sketch = gathering(20, speed)
    rare = thinned_out(sketch.reports(), lambda second: round(second * 10) % 15 == 0)
    running = sketch.replay(tmp_path, dated(rare, lambda second, n: 60 + second)).caught()
    stopped = sketch.replay(tmp_path, dated(rare, lambda second, n: 60 + n / 1000)).caught()
    assert set(running) == {"v0"} and stopped == running


@pytest.mark.parametrize("silence_s", [2, 6, 15], ids=["short", "long", "parked"])
def test_a_postdated_report_hides_no_gap(tmp_path, silence_s):
    sketch = gathering(silence_s + 6)
    reports = thinned_out(sketch.reports(), lambda second: not 4.05 < second < 4 + silence_s)
    reports = dated(reports, lambda second, n: second + 30 * (3.95 < second < 4.05))
    assert [event["hold"] for event in events(sketch.replay(tmp_path, reports), "held")] == ["interrupted"]


def test_a_late_inventor_is_held_and_its_phantom_stays_denied(tmp_path):
    sketch = gathering(14, hides=False)
    log = sketch.replay(tmp_path, dated(sketch.reports(), lambda second, n: second - 0.4))
    assert [event["hold"] for event in events(log, "held")] == ["duration"]
    assert log.denies(PHANTOM, 4, 13)


def test_a_late_inventors_phantom_stays_refuted_by_those_that_detect_people(tmp_path):
    sketch = gathering(14, hides=False)
    sketch.things += [Thing("pedestrian", one.place) for one in ring(3, radius=32)]
    log = sketch.replay(tmp_path, dated(sketch.reports(), lambda second, n: second - 0.4))
    assert [event["hold"] for event in events(log, "held")] == ["duration"]
    assert {verdict[0] for verdict in log.verdicts(PHANTOM, 4, 13)} == {"refuted"}


def test_an_inventor_that_reports_once_a_second_is_held(tmp_path):
    sketch = gathering(30, hides=False)
    log = sketch.replay(tmp_path, thinned_out(sketch.reports(), lambda second: round(second * 10) % 10 == 0))
    assert [event["hold"] for event in events(log, "held")] == ["duration"]
