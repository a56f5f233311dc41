"""A new leader does not know who bore out an object's class and size."""

from open_bug import with_control
from street import Box, Car, Street, cars, retelling
from test_plain_lies import PARKED


def taking_over(every_s):
    return ("--take-over-every", every_s) if every_s else ()


@with_control("QR7: the size that witnesses agreed on is not saved")
def test_a_takeover_shrinks_no_lorry_on_one_vehicles_word(tmp_path, trigger):
    lorry = Box("truck", (0, 14), size=(18, 2.5, 3.5))
    leaving = cars((-18, 0), (17, 0), sends=lambda second: second < 4)
    staying = Car("staying", (-3, 0), tells=retelling(lorry, 6, length=5))
    log = Street([staying, *leaving], [lorry], 14).replay(tmp_path, options=taking_over(10 * trigger))
    assert min(entry["length"] for scene in log.between(3) for entry in log.find(scene, lorry, 7)) > 17


@with_control("QR6: a restored track whose witnesses have yet to report is shaped by anyone")
def test_a_takeover_lets_no_flagged_liar_turn_a_truck_into_a_car(tmp_path, trigger):
    truck, phantom = Box("truck", (-20, 16)), Box("car", (4, 12))
    as_a_car = retelling(truck, 9, length=4.5, **{"class": "car"})
    liar = Car("liar", (0, 0), tells=lambda second, seen: as_a_car(second, seen) + [phantom] * (second > 3))
    witnesses = cars((-15, 0), (20, 3), (8, -12))
    scene = Street([liar, *witnesses], [truck, *PARKED[:6]], 13)
    reports = [one for one in scene.reports() if one["vehicle"] == "liar" or one["t"] % 0.5 < 0.05]
    log = scene.replay(tmp_path, reports, taking_over(11.1 * trigger))
    assert log.caught()["liar"] < 9
    classes = {entry["class"] for scene in log.between(9) for entry in log.find(scene, truck, 4)}
    assert classes == {"truck"}
