"""A recording for fault tests, with sensors so good that any false flag is the fault's doing.

Platoons of six drive down one road of short regions, and each vehicle sees 40 objects. Each platoon has a
hider and an inventor, and they lie at another time than the other platoons', so that some lie is under way
during any fault. Three parties stand apart, each with too few independent vehicles to verify anything.
"""

import json
import random
from functools import partial

from convoy import CONNECTED, START, TRAFFIC, TRUCK, lat_lon
from promises import Lie

PLATOON_GAP_M = 260
LIE_S = 5
# Honest traffic goes on for this long, so that the calm after faults which ran late is still whole.
SPARE_S = 8
PHANTOM = (26, -13)  # From the platoon's centre as the lie begins.
THIN_SEGMENT = "road-0"
# Metres east of the road's start, and each vehicle's group.
THIN_PARTIES = {-300: ["loner"], -600: ["left", "right"], -900: ["buses"] * 4}
# Half the length and half the width.
CAR_BOX, TRUCK_BOX = (2.25, 0.9), (5, 1.25)


def blocks(box, centre, eye, target):
    """Whether a box that lies along the road cuts the line from the eye to the target."""
    enters, leaves = 0, 1
    for half, middle, start, end in zip(box, centre, eye, target):
        near, far = sorted((middle + side - start) / (end - start or 1e-9) for side in (-half, half))
        enters, leaves = max(enters, near), min(leaves, far)
    return enters < leaves


class Platoons:
    def __init__(self, folder, seconds, count=4, speed=8, region_m=100, lies=True, spare_s=SPARE_S):
        self.seconds, self.count, self.speed, self.region_m = seconds, count, speed, region_m
        last_begins = seconds - LIE_S - 2
        self.begins = [2 + (last_begins - 2) * index / max(1, count - 1) for index in range(count)]
        self.lies = [
            Lie(f"{role}{platoon}", START + begin, START + begin + LIE_S, onlookers)
            for platoon, begin in enumerate(self.begins)
            for role, onlookers in (("hider", None), ("inventor", partial(self._onlookers, platoon)))
            if lies
        ]
        self._noise = random.Random(1)
        self.city, self.reports = folder / "city.geojson", folder / "reports.jsonl"
        self._write_city()
        with open(self.reports, "w") as out:
            for tick in range((seconds + spare_s) * 10):
                out.writelines(json.dumps(report) + "\n" for report in self._reports_of(tick))

    def _write_city(self):
        length = self._centre(self.count - 1, self.seconds) + 100
        ends = [-1000, *range(0, int(length) + self.region_m, self.region_m)]
        lines = [
            {
                "type": "Feature",
                "properties": {"id": f"road-{index}", "harborline_region": index},
                "geometry": {"type": "LineString", "coordinates": [lat_lon(east, 0)[::-1] for east in span]},
            }
            for index, span in enumerate(zip(ends, ends[1:]))
        ]
        self.city.write_text(json.dumps({"type": "FeatureCollection", "features": lines}))

    def _centre(self, platoon, second):
        return 120 + PLATOON_GAP_M * platoon + self.speed * second

    def _onlookers(self, platoon, time):
        """Those with an open line to the phantom's middle, which is less than a clear view takes."""
        phantom = (PHANTOM[0] - self.speed * (time - START - self.begins[platoon]), PHANTOM[1])
        boxes = [(TRUCK_BOX, TRUCK), *((CAR_BOX, place) for place in CONNECTED.values())]
        return {
            f"{role}{platoon}"
            for role, eye in CONNECTED.items()
            if role != "inventor" and not any(blocks(*box, eye, phantom) for box in boxes if box[1] != eye)
        }

    def _reports_of(self, tick):
        drivers = [(platoon, role) for role in CONNECTED for platoon in range(self.count)]
        for index, (platoon, role) in enumerate(drivers):
            yield self._driver(platoon, role, (tick + 0.9 * index / len(drivers)) / 10)
        for east, groups in THIN_PARTIES.items():
            for index, group in enumerate(groups):
                seen = [("cyclist", east + 10, 12, 0)]
                seen += [("car", east + 9 * other, 0, 0) for other in range(len(groups)) if other != index]
                report = self._report(f"{group}{index}", tick / 10 + 0.095, (east + 9 * index, 0), 0, seen)
                yield report | {"group": group}

    def _driver(self, platoon, role, second):
        name, centre = f"{role}{platoon}", self._centre(platoon, second)
        lying = any(lie.vehicle == name and lie.begins <= START + second < lie.ends for lie in self.lies)
        cars = TRAFFIC + [place for other, place in CONNECTED.items() if other != role]
        seen = [("car", centre + ahead, left, self.speed) for ahead, left in cars]
        if not (lying and role == "hider"):
            seen.append(("truck", centre + TRUCK[0], TRUCK[1], self.speed))
        if lying and role == "inventor":
            seen.append(
                ("pedestrian", self._centre(platoon, self.begins[platoon]) + PHANTOM[0], PHANTOM[1], 0)
            )
        ahead, left = CONNECTED[role]
        return self._report(name, second, (centre + ahead, left), self.speed, seen)

    def _report(self, name, second, place, speed, seen):
        def offset(metres):
            return round(metres + self._noise.gauss(0, 0.1), 2)

        lat, lon = lat_lon(*place)
        objects = [
            {
                "class": kind,
                "east": offset(east - place[0]),
                "north": offset(north - place[1]),
                "v_east": v_east,
                "v_north": 0,
            }
            for kind, east, north, v_east in seen
        ]
        return {
            "t": round(START + second, 4),
            "vehicle": name,
            "lat": lat,
            "lon": lon,
            "heading": 90,
            "speed": speed,
            "objects": objects,
        }
