"""A cropped scene has all that is near its vehicle."""

import time

import convoy
from client_kit import enrol, kit
from rig import eventually

UNKNOWN_HEADING = 3601


def test_a_crop_is_round_the_vehicle_as_it_is_in_the_scene(trio, tmp_path):
    # In 250 ms it goes 7.5 m, which brings the person from 45 m to within 40.
    person = kit.Detection(45, 0, kit.Kind.PEDESTRIAN, 1, 0, 0)
    for east, heading in [(250, 90), (750, UNKNOWN_HEADING)]:
        with kit.Client(enrol(trio, tmp_path, f"car-{east}")) as client:
            client.crop(40)

            def has_the_person():
                client.submit(kit.Report(time.time() - 0.25, *convoy.lat_lon(east, 0), heading, 30, [person]))
                scene = client.read(timeout=0.2)
                return scene and any(one.kind == kit.Kind.PEDESTRIAN for one in scene.objects)

            eventually(has_the_person, timeout=10)
