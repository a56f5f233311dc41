"""A run with no faults keeps every promise, and the checker notices each way of spoiling its record."""

import copy
from types import SimpleNamespace

import promises
import pytest
from convoy import START
from platoons import THIN_SEGMENT, Platoons
from rig import Cluster
from stalls import Stalls
from trial import Trial


@pytest.fixture(scope="module")
def trial(tmp_path_factory):
    folder = tmp_path_factory.mktemp("calm")
    traffic = Platoons(folder, seconds=8, count=1, spare_s=0)
    with Cluster(folder, traffic.city, nodes=3) as cluster:
        with Trial(cluster, traffic) as played:
            pass
        yield played


def test_a_calm_run_keeps_every_promise(trial):
    trial.assert_promises_kept()
    trial.assert_every_liar_caught()


def scenes(record, segment="road-2"):
    return [scene for scene in record.scenes if scene["segment"] == segment and not scene["degraded"]]


def answers(record):
    return [one for one in record.deliveries if one["vehicle"] == "loner0" and one["latency_ms"]]


def restamp(record, vehicle, since, until=99, **stamp):
    for scene in record.scenes:
        for entry in scene["vehicles"]:
            if entry["vehicle"] == vehicle and entry["trust"] and since <= scene["t"] - START < until:
                entry.update(stamp)


def forget_beliefs(record):
    for scene in scenes(record)[20::2]:
        scene["frame"] += 2**28
    for scene in scenes(record)[20::10]:
        for item in scene["objects"]:
            item["existence"] = 0.5


def drop_cyclists(record):
    for scene in record.scenes:
        scene["objects"] = [item for item in scene["objects"] if item["class"] != "cyclist"]


def drop_cyclists_briefly(record):
    for scene in scenes(record, THIN_SEGMENT):
        if 4 < scene["t"] - START < 4.35:
            scene["objects"] = [item for item in scene["objects"] if item["class"] != "cyclist"]


def keep_only_what_belongs(record):
    for scene in record.scenes:
        own = [item for item in scene["objects"] if record.segment_of(record.place(item)) == scene["segment"]]
        scene["objects"] = own


def leave_the_truck_to_two(record):
    for report in record.reports:
        if report["vehicle"] not in ("w10", "w20"):
            report["objects"] = [item for item in report["objects"] if item["class"] != "truck"]


def misdate(record):
    for scene in record.scenes:
        scene["t"] += 0.35


def degrade_the_feed(record):
    for scene in record.scenes:
        scene["degraded"] = True


def release_a_held_flag(record):
    restamp(record, "hider0", 6, held=True)
    restamp(record, "hider0", 7, version=999, held=False)


def doubt_a_witness(record):
    restamp(record, "w10", 5, trust=None, cause="in_doubt")


def blank_the_honest(record):
    for vehicle in record.group.keys() - {"hider0", "inventor0"}:
        restamp(record, vehicle, 2, trust=None, cause="uncommitted")


SPOILERS = [
    ("every_report_is_accounted_for", lambda record: record.deliveries.pop()),
    ("frames_rise_for_each_vehicle", lambda record: answers(record)[-1].update(frame=1)),
    ("frames_rise_in_each_segment", lambda record: scenes(record)[-1].update(frame=1)),
    (
        "one_number_names_one_scene",
        lambda record: record.deliveries.append(answers(record)[-1] | {"digest": -1}),
    ),
    ("a_dossier_has_one_history", lambda record: restamp(record, "w10", 7, version=0, trust=0.123)),
    ("a_dossier_has_one_history", lambda record: restamp(record, "hider0", 7, version=999, flags=0)),
    ("a_dossier_has_one_history", lambda record: restamp(record, "hider0", 7, version=999, trust=0.3)),
    ("a_held_flag_stays_held", release_a_held_flag),
    ("no_deposed_leader_is_trusted", lambda record: answers(record)[-1].update(frame=1)),
    ("one_number_names_one_scene", degrade_the_feed),
    ("scenes_are_dated_rightly", misdate),
    ("nobody_is_judged_by_its_own_group", lambda record: record.flags[0].update(witnessed_by=["w10"])),
    ("versions_never_fall", lambda record: restamp(record, "hider0", 7, version=0)),
    ("no_old_weight_after_a_flag", lambda record: restamp(record, "hider0", 7, trust=0.9)),
    ("beliefs_survive", forget_beliefs),
    (
        "thin_cover_is_unverified",
        lambda record: scenes(record, THIN_SEGMENT)[20]["objects"][0].update(status="verified", witnesses=1),
    ),
    ("thin_cover_is_unverified", lambda record: scenes(record)[20].update(vehicles=[])),
    ("no_object_is_dropped", drop_cyclists),
    ("every_covering_scene_shows_an_object", drop_cyclists_briefly),
    ("every_covering_scene_shows_an_object", keep_only_what_belongs),
    ("what_two_report_is_not_verified", leave_the_truck_to_two),
    ("what_two_report_is_not_verified", lambda record: record.group.update(dict.fromkeys(record.group, "a"))),
    ("no_late_scene_is_fresh", lambda record: answers(record)[-1].update(latency_ms=151, stale=False)),
    ("liars_are_caught", lambda record: restamp(record, "hider0", 0, until=5.8, trust=0.9)),
    ("liars_are_caught", lambda record: restamp(record, "hider0", 0, until=5.8, trust=None)),
    ("liars_are_caught", lambda record: restamp(record, "inventor0", 0, until=5.2, trust=0.9)),
    ("honest_vehicles_are_left_alone", lambda record: restamp(record, "w10", 7, trust=0.4)),
    ("honest_vehicles_keep_their_weight", doubt_a_witness),
    ("honest_vehicles_keep_their_weight", blank_the_honest),
]


@pytest.fixture
def record(trial):
    """A copy to spoil, in which no stall excuses anything."""
    record = copy.deepcopy(trial.record)
    record.stalls = Stalls()
    return record


@pytest.mark.parametrize("check, spoil", SPOILERS, ids=[check for check, _ in SPOILERS])
def test_the_checker_notices(trial, record, check, spoil):
    spoil(record)
    assert check in promises.breaches(record, trial.traffic.lies)


@pytest.mark.parametrize("check, spoil", SPOILERS, ids=[check for check, _ in SPOILERS])
def test_a_stall_excuses_only_lateness(trial, record, check, spoil):
    record.stalls = Stalls([(START - 1, START + 99)])
    spoil(record)
    is_lateness = check == "liars_are_caught" or spoil is blank_the_honest
    assert (check in promises.breaches(record, trial.traffic.lies)) != is_lateness


@pytest.mark.parametrize("witnesses, noticed", [({"w20", "w40"}, False), ({"w30", "w40"}, True)])
def test_under_faults_the_catch_clock_needs_two_who_can_see_the_phantom(trial, record, witnesses, noticed):
    """For most of the lie, the inventor's own car hides the phantom from w2."""
    record.healed = START + 99
    restamp(record, "inventor0", 0, until=5.8, trust=0.9)
    for vehicle in {"hider0", "w10", "w20", "w30", "w40"} - witnesses:
        restamp(record, vehicle, 0, trust=None)
    assert any(promises.liars_are_caught(record, trial.traffic.lies)) == noticed


def takeover(*after):
    """A truck and a ghost beside it. Each of the new leader's scenes gives its tracks' beliefs and ages."""
    east = {"truck": 0, "ghost": 3, "new": 1, "neighbour": 12}

    def scene(index, tracks):
        objects = [
            {"id": name, "class": "truck", "east": east[name], "existence": existence, "age": age}
            for name, (existence, age) in tracks.items()
        ]
        frame = index + (index >= 7) * 2**28
        return {"segment": "road", "t": 0.09 * index, "frame": frame, "degraded": False, "objects": objects}

    before = [{"truck": (0.97, 0.02), "ghost": (0.16, 0.1)}] * 7
    return SimpleNamespace(
        scenes=[scene(*one) for one in enumerate([*before, *after])], place=lambda item: item["east"]
    )


PARTED = {"truck": (0.97, 0.169), "ghost": (0.19, 0.149)}
UNSEEN = {"truck": (0.97, 0.259), "ghost": (0.19, 0.239)}
SEEN = {"truck": (0.97, 0.02), "ghost": (0.19, 0.239)}
SOUND_TAKEOVERS = {
    "the truck is seen next": [PARTED, SEEN],
    "both are seen next": [PARTED, SEEN | {"ghost": (0.19, 0.01)}],
    "the reports come late": [PARTED, UNSEEN, SEEN],
    "a neighbour is seen first": [PARTED, UNSEEN | {"neighbour": (0.97, 0.02)}, SEEN],
}
LOSSES = {
    "the ghost takes its sightings": [PARTED, UNSEEN | {"ghost": (0.5, 0.02)}],
    "the ghost takes them for a while": [PARTED, UNSEEN | {"ghost": (0.5, 0.02)}, SEEN],
    "the ghost takes them and is believed": [PARTED, UNSEEN | {"ghost": (0.95, 0.02)}],
    "a new track takes them": [PARTED, UNSEEN | {"new": (0.5, 0.02)}, SEEN],
    "it is never seen again": [PARTED, UNSEEN],
    "it is seen and has lost its belief": [PARTED, SEEN | {"truck": (0.5, 0.02)}],
    "it is back at the prior": [PARTED | {"truck": (0.5, 0.02)}, SEEN],
    "it is gone": [{"ghost": (0.19, 0.149)}, SEEN],
    "it lingers beside a new track": [{"truck": (0.97, 0.169), "new": (0.5, 0.149)}, SEEN],
    "it lingers long after the ghost is seen": [PARTED | {"ghost": (0.19, 0.02)}, SEEN],
}


@pytest.mark.parametrize("case", SOUND_TAKEOVERS)
def test_an_inherited_ghost_is_not_a_forgotten_truck(case):
    assert not list(promises.beliefs_survive(takeover(*SOUND_TAKEOVERS[case])))


@pytest.mark.parametrize("case", LOSSES)
def test_a_ghost_does_not_excuse_a_forgotten_truck(case):
    assert list(promises.beliefs_survive(takeover(*LOSSES[case])))
