"""The worked example of docs/trust-method.md: `hidden_truck.py HARBORLINE FOLDER`.

It writes a junction and a recording to the folder, replays them, and prints what becomes of the liar.
"""

import json
import math
import random
import subprocess
import sys
from pathlib import Path
from typing import Any, Iterator, NamedTuple

LAT, LON, START = 53.54, 9.98, 1_800_000_000
LIE_FROM_S, SECONDS = 5, 17


class Thing(NamedTuple):
    kind: str
    east: float
    north: float
    v_east: float = 0

    def east_at(self, second: float) -> float:
        return self.east + self.v_east * second


TRUCK = Thing("truck", 26, 0, -1)
SENDERS = {
    "liar": Thing("car", -12, 0),
    "a": Thing("car", -2, 11),
    "b": Thing("car", 2, -11),
    "c": Thing("car", 37, 3.5),
}
HEADINGS = {"liar": 90, "a": 180, "b": 0, "c": 270}
PEOPLE = [Thing("pedestrian", east, north) for north in (-17, -13, 13, 17) for east in range(8, 35, 3)]


def position(east: float, north: float) -> dict[str, float]:
    return {"lon": LON + east / (111_560 * math.cos(math.radians(LAT))), "lat": LAT + north / 111_300}


def road(name: str, *ends: tuple[float, float]) -> dict[str, Any]:
    line = {"type": "LineString", "coordinates": [list(position(*end).values()) for end in ends]}
    return {"type": "Feature", "properties": {"id": name}, "geometry": line}


def reports() -> Iterator[dict[str, Any]]:
    noise = random.Random(1)
    for step in range(SECONDS * 10):
        second = step / 10
        for name, own in SENDERS.items():
            hidden = TRUCK if name == "liar" and second >= LIE_FROM_S else None
            objects = [
                {
                    "id": number,
                    "class": thing.kind,
                    "east": noise.gauss(thing.east_at(second) - own.east, 0.1),
                    "north": noise.gauss(thing.north - own.north, 0.1),
                    "v_east": thing.v_east,
                    "v_north": 0,
                }
                for number, thing in enumerate([TRUCK, *SENDERS.values(), *PEOPLE])
                if thing not in (own, hidden)
            ]
            sender = {"vehicle": name, "heading": HEADINGS[name], "speed": 0}
            yield {"t": START + second, **sender, **position(own.east, own.north), "objects": objects}


def story(log: list[dict[str, Any]]) -> Iterator[str]:
    """Each flag, and each change in the liar's trust or in the truck's status."""
    last = ""
    for line in log:
        when = f"{line['t'] - START - LIE_FROM_S:5.1f} s"
        if line["type"] in ("flag", "flag_event"):
            yield f"{when}  {line['vehicle']}'s flag: {line.get('kind') or line['event']}"
        if line["type"] != "scene" or line["segment"] != "quay":
            continue
        for liar in (one for one in line["vehicles"] if one["vehicle"] == "liar"):
            truck = next(one for one in line["objects"] if one["class"] == "truck")
            state = f"trust {liar['trust']}, truck {truck['status']}"
            if state != last:
                yield f"{when}  {state}"
            last = state


def main(program: str, folder: Path) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    city, recording, log = (folder / name for name in ("city.geojson", "reports.jsonl", "log.jsonl"))
    roads = [road("quay", (-100, 0), (100, 0)), road("avenue", (0, -100), (0, 100))]
    city.write_text(json.dumps({"type": "FeatureCollection", "features": roads}))
    recording.write_text("".join(json.dumps(report) + "\n" for report in reports()))
    subprocess.run([program, "replay", "--city", city, "--reports", recording, "--out", log], check=True)
    print(*story([json.loads(line) for line in log.read_text().splitlines()]), sep="\n")


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(sys.argv[1], Path(sys.argv[2]))
