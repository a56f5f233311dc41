"""The operators: an administrator, and a reviewer who keeps listing and deciding flags."""

import itertools
import json
import random
import subprocess
import threading
from pathlib import Path
from typing import Any

from .record import Event, Writer
from .site import Site

LONGEST_COMMAND_S = 150


class Operators:
    """They run whichever program the site has installed. Only the administrator's directory keeps rows."""

    def __init__(self, site: Site, writer: Writer) -> None:
        self.site, self.writer = site, writer
        self._reasons = itertools.count()

    def directory(self, role: str = "admin") -> Path:
        return self.site.folder / role

    def run(self, command: str, *arguments: object, role: str = "admin", **about: Any) -> Event:
        line = [self.site.program, *command.split(), *arguments, "--dir", self.directory(role)]
        began = self.writer.now()
        try:
            done = subprocess.run(list(map(str, line)), capture_output=True, text=True,
                                  timeout=LONGEST_COMMAND_S)
        except subprocess.TimeoutExpired:
            done = subprocess.CompletedProcess("", -1, "", "it never ended")
        said = json.loads(done.stdout) if "--json" in arguments and done.stdout else done.stdout
        event = dict(t=began, ended=self.writer.now(), command=command, arguments=list(map(str, arguments)),
                     role=role, status=done.returncode, said=said, errors=done.stderr, **about)
        self.writer.note("command", **event)
        return event

    def must(self, command: str, *arguments: object) -> Event:
        event = self.run(command, *arguments)
        if event["status"] != 0:
            raise RuntimeError(f"{command}: {event['errors']}")
        return event

    def demand(self, promise: str, what: str, event: Event) -> bool:
        """That a command succeeded."""
        held: bool = event["status"] == 0
        self.writer.note("demand", promise=promise, held=held, what=f"{what}: {event['errors'][-300:]}")
        return held

    def status(self) -> Event:
        return self.run("status", "--json", role="viewer")["said"] or {"regions": [], "segments": []}

    def settle(self) -> None:
        self.demand("service", "whole again", self.run("status", "--wait", 90, role="viewer"))

    def open_flags(self) -> list[Event]:
        said = self.run("flags list", "--json", "--timeout", 2, role="reviewer")["said"]
        return [flag for flag in said["flags"] if flag["open"]] if said else []

    def review(self, dice: random.Random, is_over: threading.Event) -> None:
        while not is_over.wait(0.7):
            if not (flags := self.open_flags()):
                continue
            vehicle = dice.choice(flags)["vehicle"]
            ids = [flag["id"] for flag in flags if flag["vehicle"] == vehicle]
            # Most are never cleared, so that their flags must last to the end.
            may_clear = random.Random(vehicle).random() < 0.4 and vehicle.startswith("liar")
            act = dice.choice(["hold", "confirm", *["clear"] * 2 * may_clear])
            role = "viewer" if dice.random() < 0.05 else "reviewer"
            reason = f"reason {next(self._reasons)}"
            self.run(f"flags {act}", *ids, "--reason", reason, "--timeout", 2, role=role,
                     vehicle=vehicle, ids=ids, reason=reason)
