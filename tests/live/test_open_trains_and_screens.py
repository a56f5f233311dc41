"""What catches more liars must harm no honest street, and must not be theirs to switch off."""

import subprocess
from dataclasses import replace

import pytest
from open_bug import with_control
from rig import PROGRAM
from street import Box, Car, Street, accused, cars, statuses

PARKED = [Box("car", (east, north)) for east in range(-42, 43, 21) for north in (-24, 24)]
WITNESSES = cars((-8, 9), (9, 10), (11, -9), (-7, -11))


def beside_a_train(length, lists_part, claimed_m=50):
    """One car lists all of it. The witnesses have only its near end in range."""
    train = Box("bus", (4 + length / 2, 0), size=(length, 2.8, 3.5))

    def short_sighted(car):
        end = min(4 + length, car.place[0] + 48)
        part = [replace(train, place=((4 + end) / 2, 0), size=(end - 4, 2.8, 3.5))] * lists_part
        return replace(car, fields={"range": claimed_m},
                       tells=lambda _, seen: [one for one in seen if one is not train] + part)

    return Street([Car("h", (length / 2, 35)), *map(short_sighted, WITNESSES)], [train, *PARKED], 10), train


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_train_that_one_car_lists_crashes_nothing(tmp_path, trigger):
    street, _ = beside_a_train(140 if trigger else 60, lists_part=False)
    street.write_with_a_region_for_each_road(tmp_path)
    files = ["--city", tmp_path / "city.geojson", "--reports", tmp_path / "sent.jsonl"]
    command = ["timeout", "20", PROGRAM, "replay", *files, "--out", "-"]
    assert subprocess.run(command, capture_output=True).returncode == 0


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
@pytest.mark.parametrize("claimed_m", [50, 100])
def test_a_train_that_others_list_in_part_is_not_refuted(tmp_path, trigger, claimed_m):
    street, train = beside_a_train(140 if trigger else 60, lists_part=True, claimed_m=claimed_m)
    log = street.replay(tmp_path)
    assert not accused(log) and "refuted" not in statuses(log, train, 0)


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_car_behind_a_hoarding_is_not_flagged(tmp_path, trigger):
    hoarding = Box("unknown", (-16, 0), heading=0, size=(4, 0.2, 3))
    east, north = (-11.5, 3.1) if trigger else (-6.8, 4.8)
    people = [Box("pedestrian", (east, side * north)) for side in (-1, 1)]
    vehicles = cars((-20, 0), (-12, 14), (-4, 19), (-3, -19), (-12, -14),
                    tells=lambda _, seen: [one for one in seen if one is not hoarding])
    street = Street(vehicles, [hoarding, Box("truck", (4, 0)), *people, *PARKED])
    assert not accused(street.replay(tmp_path))


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_hider_cannot_set_its_own_record_aside(tmp_path, trigger):
    def edit(second, report):
        if report["vehicle"] != "liar" or not 3 <= second % 9 < 3.7:
            return report
        spot = street.ground.under(*((-33, -9) if trigger else liar.place))
        return report | {"lat": spot.lat, "lon": spot.lon, "objects": [], "range": 0}

    person = Box("pedestrian", (0, 0))
    liar = Car("liar", (-36, 0), tells=lambda second, seen: [o for o in seen if second < 5 or o != person])
    street = Street([liar, *WITNESSES], [person, *PARKED], 20, edit=edit)
    assert accused(street.replay(tmp_path)) == {"liar"}


@with_control("JE5: a spotless sensor answers for a far person who walks behind something unmapped")
def test_a_far_person_who_passes_a_bus_shelter_gets_nobody_flagged(tmp_path, trigger):
    shelter = Box("unknown", (-3, 0 if trigger else 40), heading=0, size=(4, 0.3, 2.6))
    person = Box("pedestrian", (0, -9.6), (0, 1.2), heading=0)
    vehicles = cars((-35, 0), (9, 10), (11, -9), (16, 1),
                    tells=lambda _, seen: [one for one in seen if one is not shelter])
    assert not accused(Street(vehicles, [shelter, person, *PARKED], 13).replay(tmp_path))
