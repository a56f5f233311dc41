"""A plug-in for pytest that keeps all that the live tests give to `replay`, and skips tests of clusters."""

import os
import subprocess
from pathlib import Path
from typing import Any

import pytest

from .corpus import Corpus

OFFLINE = {"replay", "simulate", "convert", "check", "diagnose", "city", "calibrate"}
FILE_OPTIONS = ("--city", "--reports", "--sensor-model")
SWITCHES = ("--ignore-arrives",)


def keep(command: list[str], piped: str | bytes) -> None:
    names = {option: name for option, name in zip(command, command[1:]) if option in FILE_OPTIONS}
    if not all(name == "-" or Path(name).is_file() for name in names.values()):
        return
    stdin = piped.encode() if isinstance(piped, str) else piped
    contents = {option: stdin if name == "-" else Path(name).read_bytes() for option, name in names.items()}
    source = os.environ["PYTEST_CURRENT_TEST"].rsplit(" ", 1)[0].removeprefix("tests/live/")
    switches = [part for part in command if part in SWITCHES]
    Corpus(Path(os.environ["SAME_LOGS_CORPUS"])).add(source, contents, switches)


def pytest_configure() -> None:
    plain_run, plain_start = subprocess.run, subprocess.Popen.__init__

    def run(command: Any, **options: Any) -> Any:
        if "replay" in command:
            keep([str(part) for part in command], options.get("input") or b"")
        return plain_run(command, **options)

    def start(process: Any, command: Any, **options: Any) -> None:
        if "PYTEST_CURRENT_TEST" in os.environ and command[0] != "zstd":
            if Path(command[0]).name != "harborline" or OFFLINE.isdisjoint(command[1:2]):
                process._child_created = False
                pytest.skip("it needs more than the offline commands")
            command = [os.environ["SAME_LOGS_PROGRAM"], *command[1:]]
        plain_start(process, command, **options)

    setattr(subprocess, "run", run)
    setattr(subprocess.Popen, "__init__", start)
