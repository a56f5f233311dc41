"""Open bugs in which a field from outside is misread, and nothing says so."""

import json
import math

import pytest
from client_kit import kit
from open_bug import with_control
from recordings import Desk
from rig import harborline
from street import Box, Car, Street, accused, cars

SINCE = 2


def imported(city):
    return json.loads(harborline("city", "import", "-", stdin=json.dumps(city)).stdout)


def found(folder, city, nodes):
    (folder / "nodes.txt").write_text(nodes)
    files = ("--dir", folder / "cluster", "--city", city, "--nodes-file", folder / "nodes.txt")
    return harborline("init", *files, check=False)


@with_control("WK4: levels join only at the ends of ways")
@pytest.mark.parametrize("lie", ["hidden", "phantom"])
def test_a_liar_is_caught_where_a_road_with_a_layer_shares_a_node_with_another(tmp_path, lie, trigger):
    truck, phantom = Box("truck", (2, 12), heading=0), Box("pedestrian", (8, 7))

    def tells(second, seen):
        if second < SINCE:
            return seen
        return [box for box in seen if box is not truck] if lie == "hidden" else [*seen, phantom]

    vehicles = [Car("liar", (-14, -2), tells=tells), *cars((16, 2), (-20, 2), facing=(-1, 0))]
    vehicles += [Car("north", (-2, 24), facing=(0, -1)), Car("south", (2, -14), facing=(0, 1))]
    roads = {"main": [(-100, 0), (0, 0), (100, 0)], "side": [(0, -100), (0, 0), (0, 100)]}
    street = Street(vehicles, [truck], SINCE + 6, roads)
    export = street.city()
    main, side = (road["properties"] for road in export["features"])
    main |= {"highway": "primary"} | ({"layer": "1"} if trigger else {})
    side |= {"highway": "residential"}
    street.city = lambda: imported(export)
    assert accused(street.replay(tmp_path)) == {"liar"}


@with_control("WK6: no check of `diagnose` names velocities that are in each object's own frame")
def test_diagnose_names_velocities_that_are_in_each_objects_own_frame(tmp_path, trigger):
    def edit(second, report):
        if trigger and report["vehicle"] == "v0":
            for one in report["objects"]:
                one |= {"v_east": math.hypot(one["v_east"], one["v_north"]), "v_north": 0}
        return report

    platoon = cars((-16, -2), (14, 3), (-7, 9), (21, -9), (1, -14), velocity=(10, 0))
    oncoming = [Box("car", (50 + 45 * place, -5), (-10, 0), heading=270) for place in range(14)]
    street = Street(platoon, [Box("truck", (3, 4), (10, 0)), *oncoming], seconds=30, edit=edit)
    faults = Desk(tmp_path).faults(street.reports())
    assert faults == ({"v0": "object velocities"} if trigger else {})


@with_control("WK14: a None is passed over, even in a field that has no default")
def test_python_takes_none_only_for_a_field_that_has_a_default(trigger):
    fields = {"east": None} if trigger else {"east": 5, "heading": None}
    try:
        # What `submit` does with each object. A client would need a node.
        passed_on = kit._struct_of(kit.Detection(north=20, **fields)).east
    except (kit.Error, TypeError, ValueError):
        passed_on = math.nan
    assert math.isnan(passed_on) if trigger else passed_on == 5


@with_control("WK11: an address with a leading zero is accepted, and later read as octal")
def test_init_refuses_an_address_that_is_padded_with_zeros(tmp_path, city, trigger):
    done = found(tmp_path, city, f"cabinet 127.0.0.{'010' if trigger else '10'}\n")
    assert (done.returncode != 0) == trigger


@with_control("WK16: a node's ports are compared only with other nodes'")
def test_init_refuses_a_metrics_port_that_is_the_nodes_own(tmp_path, city, trigger):
    done = found(tmp_path, city, f"cabinet 127.0.0.10:7400 {7400 if trigger else 9100}\n")
    assert (done.returncode != 0) == trigger
