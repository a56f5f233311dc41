"""The verdicts of bench/promises pass a sound record, and name each breach that is planted in it."""

import sys

import pytest
from rig import ROOT

sys.path.insert(0, str(ROOT))
from bench.promises import record, verdicts  # noqa: E402

TRUCK, PHANTOM = [10, 0, 0, 0], [10, 15, 0, 0]
TROUPES = {"honest1": 0, "honest2": 0, "honest3": 0, "liar": 0, "liar-erased": 0, "beacon": 0, "lone": 1}
LIE_S, FLAG_S, TAKEOVER_S, STALE_S, ERASED_S, RESTORE_S, END_S = 1, 3, 6, 7, 12, 14, 21
REPORT_TO_SCENE_S = 0.01


def stamp(vehicle, t):
    if RESTORE_S <= t < RESTORE_S + 5:
        return [vehicle, None, None, None, "probation"]
    if vehicle in ("liar", "v9") and t >= LIE_S + 1:
        return [vehicle, 0.2, 1, 3, "flagged"] if t >= FLAG_S else [vehicle, 0.7, 0, 2, None]
    return [vehicle, 0.9, 0, 1, None]


def round_at(t):
    is_lying, is_marked = LIE_S <= t < 10, STALE_S <= t < STALE_S + 1
    frame = round(10 * t) + 1 + 10**6 * (t >= TAKEOVER_S)
    shown = [[*TRUCK[:2], "unverified" if is_marked else "verified", 3, 7, 0.99, 10]]
    shown += [[0, 30, "unverified", 0, 9, 0.5, 4.4]] + [[*PHANTOM[:2], "refuted", 3, 8, 0.1, 0.6]] * is_lying
    shown = [[*one[:2], "unverified", *one[3:]] for one in shown] if is_marked else shown
    scene = dict(segment="ring0", frame=frame, stale=is_marked, degraded=is_marked, truncated=False)
    senders = [name for name in TROUPES if name != "liar-erased" or t < ERASED_S]
    made = t + REPORT_TO_SCENE_S
    for name in senders:
        lie = "phantom" if name == "liar" and is_lying else None
        has_sensors = name != "beacon"
        yield dict(type="report", t=t, left=t, vehicle=name, group=name, troupe=TROUPES[name], lie=lie,
                   place=[0, 0 if has_sensors else 30], has_sensors=has_sensors, every_s=0.1,
                   objects=[TRUCK] * has_sensors + [PHANTOM] * bool(lie))
        yield dict(scene, type="answer", t=made, made=made, report_t=t, vehicle=name, digest=frame,
                   again=False, objects=[list(one) for one in shown], on_clear=[],
                   clear=not is_marked and name != "lone")
    yield dict(scene, type="scene", t=made, vehicles=[stamp(name, t) for name in [*senders, "v1", "v9"]])
    yield dict(scene, type="delivery", t=t, vehicle="v1", delay_ms=0, latency_ms=10, digest=frame)
    yield dict(scene, type="ground", t=made, real=100, on_clear=0, clear=not is_marked, near=[TRUCK[:2]])
    yield dict(scene, type="sample", t=t, made=made, vehicle="v1", place=[0, 0], listed=[TRUCK],
               objects=shown)
    yield dict(type="truth", t=t, joined=[dict(vehicle="v1", liar=False)] * (t == 0),
               lies=[dict(liar="v9", active=True, witnessed=True)])


def command(name, t, status=0, role="reviewer", **more):
    return dict(type="command", command=name, t=t, ended=t + 0.1, status=status, role=role, **more)


def sound_events():
    events = [event for tick in range(10 * END_S) for event in round_at(tick / 10)]
    flag = dict(id="liar-1", vehicle="liar", t=FLAG_S)
    about = dict(vehicle="liar", ids=["liar-1"])
    for t in 5, 9, 20:
        state = dict(open=True, held=t > 6, state="confirmed" if t > 6 else "open")
        events.append(command("flags list", t, said=dict(flags=[flag | state], silent_regions=[])))
    return events + [
        dict(flag, type="flag"),
        command("flags confirm", 6, reason="seen", **about),
        command("flags clear", 8, status=2, role="viewer", reason="not mine", **about),
        command("backup", 10),
        command("erase", ERASED_S, vehicle="liar-erased"),
        command("restore", RESTORE_S),
        command("audit", END_S, said=dict(events=[dict(id="liar-1", reason="seen")])),
        dict(type="loss", t=RESTORE_S),
        dict(type="probation", t=RESTORE_S, before=RESTORE_S - 0.5, segments=["ring0"]),
        dict(type="served", t=9, ended=END_S, what="the end"),
        dict(type="demand", t=END_S, promise="service", held=True, what="whole again"),
        dict(type="twin", t=0, flags=[["v9", FLAG_S]]),
        dict(type="names", t=END_S, where="log", file="n0.log", names=[]),
        dict(type="names", t=END_S, where="disk", file="cluster", names=["liar"]),
    ]


def change(kind, during, where=None, /, **fields):
    """Gives those events these fields. A function is given the event."""
    def doctor(events):
        for event in events:
            if event["type"] == kind and during[0] <= event["t"] < during[1]:
                if (where or {}).items() <= event.items():
                    event.update({key: new(event) if callable(new) else new for key, new in fields.items()})
    return doctor


def restamp(vehicle, during, trust, flags, version):
    def stamps(scene):
        others = [one for one in scene["vehicles"] if one[0] != vehicle]
        return [*others, [vehicle, trust, flags, version, None]]
    return change("scene", during, vehicles=stamps)


def reshow(during, index, place, value):
    def objects(answer):
        answer["objects"][index][place] = value
        return answer["objects"]
    return change("answer", during, objects=objects)


def relist(t, **fields):
    return change("command", (t, t + 1), said=lambda one: one["said"] | {
        "flags": [flag | fields for flag in one["said"]["flags"] if fields]})


def without(index):
    return lambda answer: [one for place, one in enumerate(answer["objects"]) if place != index]


ALWAYS, ONCE, MARKED, LAST = (0, 99), (4, 4.1), (STALE_S, STALE_S + 0.1), (END_S, 99)
ONE = {"vehicle": "honest1"}
BREACHES = [
    ("frames rise", change("answer", ONCE, frame=2)),
    ("frames rise", change("delivery", ONCE, frame=2)),
    ("one scene a frame", change("answer", ONCE, ONE, digest=0)),
    ("late is stale", change("answer", ONCE, t=4.16)),
    ("late is stale", change("delivery", ONCE, latency_ms=151)),
    ("degraded decides nothing", reshow(MARKED, 0, 2, "verified")),
    ("thin cover is unverified", reshow(ONCE, 0, 3, 1)),
    ("thin cover is unverified", reshow(ONCE, 2, 2, "verified")),
    ("thin cover is unverified", change("report", ALWAYS, group="one owner")),
    ("own objects are shown", change("answer", ONCE, objects=without(0))),
    ("own objects are shown", change("sample", ONCE, objects=without(0))),
    ("positions are shown", change("answer", ONCE, objects=without(1))),
    ("others' objects are shown", change("answer", ONCE, ONE, objects=without(2))),
    ("beliefs are inherited", reshow((TAKEOVER_S, 99), 0, 4, 70)),
    ("beliefs are inherited", reshow((TAKEOVER_S, 99), 0, 5, 0.5)),
    ("marked is not clear", change("answer", MARKED, clear=True)),
    ("marked is not clear", change("ground", ONCE, truncated=True)),
    ("one group clears nothing", change("answer", ONCE, clear=True)),
    ("clear ground is empty", change("answer", ONCE, ONE, on_clear=[TRUCK[:2]])),
    ("the city's clear ground", change("ground", (0, 3), on_clear=1)),
    ("service goes on", change("answer", (10, 14), ONE, degraded=True)),
    ("service succeeds", change("demand", ALWAYS, held=False)),
    ("one stamp a version", restamp("honest1", ONCE, 0.8, 0, 1)),
    ("versions rise", restamp("honest1", ONCE, 0.9, 0, 0)),
    ("flags take weight", restamp("liar", (20, 99), 0.9, 0, 4)),
    ("flags take weight", restamp("liar", (20, 99), 0.5, 1, 4)),
    ("probation", restamp("honest1", (16, 17), 0.9, 0, 1)),
    ("liars are caught", restamp("liar", (FLAG_S, 4.3), 0.7, 0, 2)),
    ("a lie gains no trust", restamp("liar", (9, 99), 0.3, 1, 4)),
    ("the honest are spared", restamp("beacon", (20, 99), 0.4, 0, 2)),
    ("the city's honest", restamp("v1", (20, 99), 0.4, 0, 2)),
    ("no better than its twin", restamp("v9", (FLAG_S, 7), 0.7, 0, 2)),
    ("flags stay listed", relist(5)),
    ("flags stay listed", relist(20, open=False)),
    ("decisions stand", relist(20, state="held")),
    ("decisions stand", change("command", (6, 7), command="flags clear")),
    ("viewers decide nothing", change("command", (8, 9), status=0)),
    ("decisions are audited", change("command", LAST, said={"events": []})),
    ("decisions are audited", change("command", LAST, said={"events": [{"reason": "seen"}] * 2})),
    ("shut out for good", restamp("liar-erased", (20, 99), 0.9, 0, 1)),
    ("erased names are gone", change("names", LAST, {"where": "disk"}, names=["liar-erased"])),
    ("erased names are gone", relist(20, witnessed_by=["liar-erased"])),
    ("logs name no vehicle", change("names", LAST, names=["liar"])),
    ("the record is not empty", change("scene", ALWAYS, vehicles=[])),
]


def test_a_sound_record_passes_and_every_verdict_has_a_planted_breach():
    findings = verdicts.judge(record.Record(sound_events()))
    assert findings.breaches == {}
    assert set(findings.cases) == {promise for promise, _ in BREACHES}


@pytest.mark.parametrize("promise, doctor", BREACHES, ids=[promise for promise, _ in BREACHES])
def test_a_planted_breach_is_named(promise, doctor):
    events = sound_events()
    doctor(events)
    assert promise in verdicts.judge(record.Record(events)).breaches
