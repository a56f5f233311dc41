"""A report as its sender builds it, in the map's metres, and its line in a recording."""

import json
from dataclasses import dataclass, field
from typing import Any, Optional

START = 1_800_000_000.0
LAT, LON = 53.54, 9.98
METRES_A_LAT, METRES_A_LON = 111_297.0, 66_296.0
MOST_OBJECTS = 255

Json = dict[str, Any]


def lon_lat(place: complex) -> tuple[float, float]:
    return round(LON + place.real / METRES_A_LON, 8), round(LAT + place.imag / METRES_A_LAT, 8)


def place_of(record: Json) -> complex:
    return complex((record["lon"] - LON) * METRES_A_LON, (record["lat"] - LAT) * METRES_A_LAT)


@dataclass
class Detection:
    name: str  # Of the body that it stands for, or empty. It is not sent.
    place: complex
    velocity: Optional[complex]
    fields: Json  # The others, as they are sent.

    def sent_from(self, sender: complex) -> Json:
        offset = self.place - sender
        sent = {"east": round(offset.real, 2), "north": round(offset.imag, 2), **self.fields}
        if self.velocity is not None:
            sent["v_east"], sent["v_north"] = round(self.velocity.real, 2), round(self.velocity.imag, 2)
        return sent


@dataclass
class Report:
    vehicle: str
    time: float  # When it was really measured, in seconds from the start.
    dated: float
    arrives: float
    place: complex
    fields: Json
    objects: list[Detection] = field(default_factory=list)

    def line(self) -> str:
        lon, lat = lon_lat(self.place)
        return json.dumps({
            "t": round(START + self.dated, 4), "arrives": round(START + self.arrives, 4),
            "vehicle": self.vehicle, "lat": lat, "lon": lon, **self.fields,
            "objects": [each.sent_from(self.place) for each in self.objects[:MOST_OBJECTS]]}) + "\n"
