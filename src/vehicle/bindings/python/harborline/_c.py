"""The structs and functions of harborline/client.h."""

import ctypes
import struct
from ctypes import POINTER, c_bool, c_char_p, c_double, c_float, c_size_t, c_uint32, c_uint64, c_void_p
from pathlib import Path
from typing import Any


def _each(kind: Any, names: str) -> list[tuple[str, Any]]:
    return [(name, kind) for name in names.split()]


UNKNOWN_HEADING = 3601
UNKNOWN_SPEED = 16383
ASK_BORNE_OUT = 1
ASK_GROUND = 2


class Options(ctypes.Structure):
    _fields_ = [("uncertainty", c_bool), ("frame_file", c_char_p)]


class Detection(ctypes.Structure):
    _fields_ = (_each(c_bool, "has_id has_velocity has_heading") + _each(c_uint32, "id kind")
                + _each(c_float, "east north v_east v_north heading length width height sigma confidence"))


class Report(ctypes.Structure):
    _fields_ = (_each(c_double, "time lat lon")
                + _each(c_float, "heading speed sigma length width height range fov")
                + [("objects", POINTER(Detection)), ("object_count", c_size_t)])


class Object(ctypes.Structure):
    _fields_ = (_each(c_uint32, "id kind status witnesses") + _each(c_double, "lat lon")
                + _each(c_float, "v_east v_north heading length width height existence age"))


OBJECT_LAYOUT = struct.Struct("4I2d8f")  # The same, for reading a whole scene's at once.


class Place(ctypes.Structure):
    _fields_ = _each(c_double, "lat lon")


class Scene(ctypes.Structure):
    _fields_ = [("segment", c_char_p), ("frame", c_uint64), ("time", c_double), ("degraded", c_bool),
                ("truncated", c_bool), ("objects", POINTER(Object)), ("object_count", c_size_t)]


library = ctypes.CDLL(str(Path(__file__).with_name("library.so")))

_SIGNATURES: dict[str, tuple[Any, list[Any]]] = {
    "hl_default_detection": (Detection, []),
    "hl_default_report": (Report, []),
    "hl_open_asking": (c_void_p, [c_char_p, POINTER(Options), c_uint32]),
    "hl_close": (None, [c_void_p]),
    "hl_submit_as": (c_bool, [c_void_p, POINTER(Report), c_uint32]),
    "hl_read": (POINTER(Scene), [c_void_p, c_double]),
    "hl_crop": (c_bool, [c_void_p, c_double]),
    "hl_limit_rate": (c_bool, [c_void_p, c_double]),
    "hl_refusal": (c_char_p, [c_void_p]),
    "hl_held": (c_bool, [c_void_p]),
    "hl_sigma": (c_float, [POINTER(Scene), c_size_t]),
    "hl_borne_out": (c_uint32, [POINTER(Scene), c_size_t]),
    "hl_is_clear": (c_bool, [POINTER(Scene), POINTER(Place), c_size_t]),
    "hl_witnesses_at": (c_uint32, [POINTER(Scene), c_double, c_double]),
    "hl_age": (c_double, [POINTER(Scene)]),
    "hl_stale": (c_bool, [POINTER(Scene)]),
    "hl_free": (None, [POINTER(Scene)]),
    "hl_error": (c_char_p, []),
}
for _name, (_result, _arguments) in _SIGNATURES.items():
    getattr(library, _name).restype = _result
    getattr(library, _name).argtypes = _arguments
