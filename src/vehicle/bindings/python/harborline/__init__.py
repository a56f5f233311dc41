"""Harborline's client for vehicles: submit an object list, and read the scene of the road around it.

Units are metres, seconds and degrees. Positions are WGS84, and headings run clockwise from true north.
"""

import ctypes
import enum
import functools
import os
import time
import weakref
import zlib
from collections.abc import Callable, Sequence
from dataclasses import dataclass, fields
from typing import Any

from . import _c
from ._c import library

__all__ = ["Client", "Detection", "Error", "Field", "Kind", "Report", "Scene", "SceneObject", "Status"]


class Error(Exception):
    """The credentials can't be used, a report has a fault, or the client is closed."""


class Kind(enum.IntEnum):
    UNKNOWN = 0
    CAR = 1
    TRUCK = 2
    BUS = 3
    MOTORCYCLE = 4
    CYCLIST = 5
    PEDESTRIAN = 6


class Status(enum.IntEnum):
    UNVERIFIED = 0
    VERIFIED = 1
    REFUTED = 2


class Field(enum.IntFlag):
    """Fields of a scene's object, as in `Field.SIZE in thing.borne_out`."""

    CLASS = 1
    SIZE = 2
    HEADING = 4
    VELOCITY = 8


@dataclass(frozen=True)
class Detection:
    """An object that the vehicle detects, placed from the vehicle's position. None takes the default.

    `id` is the sender's own track number, of any size. A negative one means none.
    """

    east: float
    north: float
    kind: Kind = Kind.UNKNOWN
    id: int | None = None
    v_east: float | None = None
    v_north: float | None = None
    heading: float | None = None
    length: float | None = None
    width: float | None = None
    height: float | None = None
    sigma: float | None = None
    confidence: float | None = None


@dataclass(frozen=True)
class Report:
    """All that the vehicle detects at `time`, in Unix seconds.

    None takes the default or, for `heading` and `speed`, says that the vehicle doesn't know its own.
    """

    time: float
    lat: float
    lon: float
    heading: float | None = None
    speed: float | None = None
    objects: Sequence[Detection] = ()
    sigma: float | None = None
    length: float | None = None
    width: float | None = None
    height: float | None = None
    range: float | None = None
    fov: float | None = None
    kind: Kind | None = None  # What the sender itself is. By default its size says.


@dataclass(frozen=True)
class SceneObject:
    id: int
    kind: Kind
    status: Status
    witnesses: int
    lat: float
    lon: float
    v_east: float
    v_north: float
    heading: float
    length: float
    width: float
    height: float
    existence: float
    age: float
    sigma: float | None = None  # Of the position, on each axis, if the client asked for uncertainty.
    borne_out: Field = Field(0)  # What witnesses bear out. The rest may be guesses.


class _Handle:
    """Owns one of the library's pointers, for as long as any copy of its Scene or Client lives."""

    def __init__(self, pointer: Any, free: Callable[[Any], None]) -> None:
        self.pointer = pointer
        self.free = weakref.finalize(self, free, pointer)
        self.free.atexit = False  # A daemon thread or an exit handler may still be using it.

    def __deepcopy__(self, _: object) -> "_Handle":
        return self


class Scene:
    """One frame of one road segment."""

    def __init__(self, pointer: Any, uncertainty: bool = True, borne_out: bool = True) -> None:
        self._handle = _Handle(pointer, library.hl_free)
        self._has_sigmas, self._has_borne_out = uncertainty, borne_out
        scene = pointer.contents
        self.segment: str = scene.segment.decode(errors="replace")
        self.frame: int = scene.frame
        self.time: float = scene.time
        self.degraded: bool = scene.degraded
        self.truncated: bool = scene.truncated

    @functools.cached_property
    def objects(self) -> list[SceneObject]:
        pointer = self._handle.pointer
        scene = pointer.contents
        packed = ctypes.string_at(scene.objects, scene.object_count * _c.OBJECT_LAYOUT.size)
        return [
            _object_of(values, library.hl_sigma(pointer, index) if self._has_sigmas else 0,
                       library.hl_borne_out(pointer, index) if self._has_borne_out else 0)
            for index, values in enumerate(_c.OBJECT_LAYOUT.iter_unpack(packed))
        ]

    @property
    def age(self) -> float:
        """How long ago, as of now, the report that it answers was submitted."""
        return float(library.hl_age(self._handle.pointer))

    @property
    def stale(self) -> bool:
        """Whether it is too old to act on, as of now."""
        return bool(library.hl_stale(self._handle.pointer))

    def is_clear(self, polygon: Sequence[tuple[float, float]]) -> bool:
        """Whether two or more independent witnesses could see a person on all of it, and list nothing there.

        Each corner is a latitude and a longitude. One is a point, and two are a line. Nothing is clear in a
        scene that is now stale, or is degraded or truncated, or unless the client asked for `ground`.
        """
        corners = (_c.Place * len(polygon))(*(_c.Place(lat, lon) for lat, lon in polygon))
        return bool(library.hl_is_clear(self._handle.pointer, corners, len(polygon)))

    def witnesses_at(self, lat: float, lon: float) -> int:
        """At least how many could see a person there and list nothing, up to 3. It is 0 in such a scene."""
        return int(library.hl_witnesses_at(self._handle.pointer, lat, lon))


class Client:
    """One vehicle's connection. Threads may share it, but none may be using it when it closes.

    With `uncertainty`, scenes give each object's, and with `borne_out`, which of its fields are no guesses.
    With `ground`, they say which ground is clear. `frame_file` keeps frames rising across restarts, and is
    beside the credentials by default. A forked child may only close its parent's client.
    """

    def __init__(self, credentials: str | os.PathLike[str], *, uncertainty: bool = False,
                 borne_out: bool = True, ground: bool = False,
                 frame_file: str | os.PathLike[str] | None = None) -> None:
        options = _c.Options(uncertainty, os.fsencode(frame_file or ""))
        asks = (_c.ASK_BORNE_OUT if borne_out else 0) | (_c.ASK_GROUND if ground else 0)
        pointer = _checked(library.hl_open_asking(os.fsencode(credentials), options, asks))
        self._handle = _Handle(pointer, library.hl_close)
        self._owner = os.getpid()
        self._asked = uncertainty, borne_out

    def submit(self, report: Report) -> None:
        """Sends at once. Raises Error for a report that no node would accept."""
        struct = library.hl_default_report()
        struct.heading, struct.speed = _c.UNKNOWN_HEADING, _c.UNKNOWN_SPEED
        _filled(struct, report)
        struct.objects = (_c.Detection * len(report.objects))(*map(_struct_of, report.objects))
        struct.object_count = len(report.objects)
        _checked(library.hl_submit_as(self._pointer(), struct, report.kind or Kind.UNKNOWN))

    def read(self, timeout: float = 0) -> Scene | None:
        """The newest scene that hasn't been read, waiting up to `timeout` for one."""
        end = time.monotonic() + timeout
        while not (pointer := library.hl_read(self._pointer(), min(timeout, _LONGEST_WAIT))):
            if not (timeout := end - time.monotonic()) > 0:
                return None
        return Scene(pointer, *self._asked)

    def crop(self, radius: float) -> None:
        """Asks for only the objects within `radius` of the vehicle, up to 10,000 m, or with 0, for all."""
        _checked(library.hl_crop(self._pointer(), radius))

    def limit_rate(self, scenes_per_second: float) -> None:
        """Asks for scenes at most this often, down to one a minute, or with 0, for one for each report."""
        _checked(library.hl_limit_rate(self._pointer(), scenes_per_second))

    @property
    def refusal(self) -> str | None:
        """Why a node refused a report, if one has since the last scene."""
        cause: bytes | None = library.hl_refusal(self._pointer())
        return cause.decode() if cause else None

    @property
    def held(self) -> bool:
        """Whether this vehicle has a flag that waits for an operator, as a node last said."""
        return bool(library.hl_held(self._pointer()))

    def close(self) -> None:
        self._handle.free()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _pointer(self) -> Any:
        if not self._handle.free.alive:
            raise Error("the client is closed")
        if os.getpid() != self._owner:
            raise Error("the client was opened before a fork: open another in this process")
        return self._handle.pointer


_DETECTION_FIELDS = [field.name for field in fields(Detection)]
_REPORT_FIELDS = [field.name for field in fields(Report) if field.name not in ("objects", "kind")]
_OBJECT_FIELDS = [field.name for field in fields(SceneObject)]
_KINDS, _STATUSES, _BORNE_OUT = list(Kind), list(Status), [Field(bits) for bits in range(16)]
_LONGEST_WAIT = 0.1  # Python handles a signal, such as Ctrl-C, only between two calls of the library.


def _checked(result: Any) -> Any:
    if not result:
        raise Error(library.hl_error().decode(errors="replace"))
    return result


def _filled(struct: Any, given: Detection | Report) -> Any:
    for name in _DETECTION_FIELDS if isinstance(struct, _c.Detection) else _REPORT_FIELDS:
        if (value := getattr(given, name)) is not None:
            setattr(struct, name, value)
    return struct


def _track_number(given: int) -> int:
    """It is only a hint, so one that doesn't fit is hashed, as in a recording."""
    return given if given < 2**32 else zlib.crc32(str(given).encode())


def _struct_of(detection: Detection) -> Any:
    struct = _filled(library.hl_default_detection(), detection)
    if detection.id is not None and detection.id >= 0:
        struct.has_id = True
        struct.id = _track_number(int(detection.id))
    if (detection.v_east is None) != (detection.v_north is None):
        raise Error("an object has only one of v_east and v_north: give both, or neither")
    struct.has_velocity = detection.v_east is not None
    struct.has_heading = detection.heading is not None
    return struct


def _object_of(values: tuple[Any, ...], sigma: float, borne_out: int) -> SceneObject:
    """A frozen class's own constructor takes three times as long."""
    thing = object.__new__(SceneObject)
    vars(thing).update(zip(_OBJECT_FIELDS, values), kind=_KINDS[values[1]], status=_STATUSES[values[2]],
                       sigma=sigma or None, borne_out=_BORNE_OUT[borne_out])
    return thing
