"""The faults, and the runbook's procedures. Each ends with every node running and every line mended."""

import csv
import os
import random
import shutil
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from .operators import Operators
from .record import Event
from .site import OUTSIDE
from .slow_line import slowed


class Faults:
    def __init__(self, operators: Operators, dice: random.Random, programs: tuple[Path, Path],
                 stage_pid: int) -> None:
        self.operators, self.site, self.writer = operators, operators.site, operators.writer
        self.dice, self.stage_pid = dice, stage_pid
        self.released, self.built = programs

    def inject(self, name: str) -> None:
        began = self.writer.now()
        about = getattr(self, name)()
        self.writer.note("fault", t=began, ended=self.writer.now(), name=name, about=about)

    def _last(self, least_s: float = 0.3, most_s: float = 4) -> None:
        time.sleep(self.dice.uniform(least_s, most_s))

    def _node(self) -> str:
        return self.dice.choice(self.site.names)

    @contextmanager
    def _off(self, nodes: list[str]) -> Iterator[None]:
        self.site.kill(nodes)
        yield
        self.site.start(nodes)

    @contextmanager
    def _served_throughout(self, what: str) -> Iterator[None]:
        began = self.writer.now()
        yield
        self.writer.note("served", t=began, ended=self.writer.now(), what=what)

    def _note_probation(self, status: Event, regions: list[str], before: float) -> None:
        segments = [one["segment"] for one in status["segments"] if one["region"] in regions]
        self.writer.note("probation", segments=segments, before=before)

    def calm(self) -> None:
        self._last(3, 3)

    def kill(self) -> object:
        nodes = self.dice.sample(self.site.names, self.dice.choice([1, 1, 2]))
        with self._off(nodes):
            self._last()
        return nodes

    def hand_over(self) -> object:
        self.site.restart(node := self._node())
        self._last(0.5, 1)
        return node

    def pause(self) -> object:
        with self.site.paused(nodes := self.dice.sample(self.site.names, self.dice.choice([1, 1, 2]))):
            self._last(0.1, 3)
        return nodes

    def stutter(self) -> object:
        node = self._node()
        for _ in range(6):
            with self.site.paused([node]):
                self._last(0.1, 0.6)
            self._last(0.2, 0.8)
        return node

    def pause_vehicles(self) -> None:
        os.kill(self.stage_pid, signal.SIGSTOP)
        self._last(0.1, 1.5)
        os.kill(self.stage_pid, signal.SIGCONT)

    def cut(self) -> object:
        """The vehicles still reach both sides."""
        side = self.dice.sample(self.site.names, self.dice.randint(1, len(self.site.names) // 2))
        rest = self.site.others(side)
        with self.site.deafened(dict.fromkeys(side, rest) | dict.fromkeys(rest, side)):
            self._last()
        return side

    def one_way(self) -> object:
        node = self._node()
        rest = self.site.others([node])
        deaf_to = self.dice.choice([{node: rest}, dict.fromkeys(rest, [node]), {node: rest[:1]},
                                    {node: [OUTSIDE]}, {OUTSIDE: [node]}])
        with self.site.deafened(deaf_to):
            self._last()
        return deaf_to

    def lossy(self) -> object:
        node, percent = self._node(), self.dice.choice([5, 15, 40])
        with self.site.deafened({node: [*self.site.others([node]), OUTSIDE]}, percent):
            self._last(2, 5)
        return node, percent

    def narrow(self) -> object:
        with self.site.narrowed(node := self._node(), mbit_s := self.dice.choice([0.5, 2, 5])):
            self._last(2, 5)
        return node, mbit_s

    def slow(self) -> object:
        node, delays_s = self._node(), self.dice.choice([(0.04, 0.04), (0.16, 0), (0, 0.16), (0.3, 0.3)])
        with slowed(node, *delays_s):
            self._last(3, 7)
        return node, delays_s

    def zone(self) -> object:
        self.operators.settle()
        nodes, lose = self.dice.choice(self.site.zones), self.dice.choice([self._off, self.site.paused])
        with self._served_throughout("a zone's loss"), lose(nodes):
            self._last(5, 8)
        return nodes

    def copy_disks(self) -> None:
        for node in self.site.names:
            self.site.copy_disk(node)
            time.sleep(0.1)

    def _spoil(self, nodes: list[str], spoilt: list[str]) -> object:
        self.operators.settle()
        spoil = self.dice.choice([self.site.wipe, self.site.put_back_disk])
        with self._off(nodes):
            for node in spoilt:
                spoil(node)
            self._last(0.2, 2)
        self.operators.settle()
        return spoil.__name__, spoilt

    def bad_disk(self) -> object:
        return self._spoil(nodes := [self._node()], nodes)

    def old_disks(self) -> object:
        """Two at once may lose commits, though no flag."""
        self.operators.settle()
        with self._off(nodes := self.dice.sample(self.site.names, 2)):
            self.writer.note("loss")
            for node in nodes:
                self.site.put_back_disk(node)
        self.operators.settle()
        return nodes

    def replace(self) -> object:
        self.operators.settle()
        with self._served_throughout("a node's replacement"):
            with self._off(nodes := [self._node()]):
                self.operators.must("nodes replace", *nodes)
                self.site.deploy(self.operators.directory(), nodes)
            self.operators.settle()
            self._last(3, 3)
        self.site.copy_disk(*nodes)
        return nodes

    def blackout(self) -> object:
        return self._spoil(self.site.names, [self._node()])

    def majority(self) -> object:
        """After a blackout one zone stays off, and the city must return without it."""
        self.operators.settle()
        status, away = self.operators.status(), self.dice.choice(self.site.zones)
        before = self.writer.now()
        with self._off(away):
            with self._off(self.site.others(away)):
                self._last(0.2, 2)
                bare = [one["region"] for one in status["regions"] if len({*one["replicas"]} & {*away}) == 2]
                self._note_probation(status, bare, before)
            self._last(6, 6)
            with self._served_throughout("a restart without one zone"):
                self._last(7, 7)
        return away

    def old_majority(self) -> object:
        """The same with one old disk, for which a region may rather wait."""
        self.operators.settle()
        away = self.dice.choice(self.site.zones)
        with self._off(away):
            with self._off(rest := self.site.others(away)):
                self.site.put_back_disk(old := self.dice.choice(rest))
            self._last(10, 12)
        self.operators.settle()
        return away, old

    def vouch(self) -> object:
        """Three members of a region are lost. They return later, with blank disks or their own."""
        self.operators.settle()
        status = self.operators.status()
        ring = [one for one in status["segments"] if one["segment"].startswith("ring")]
        lost, is_blank = self.dice.sample(self.dice.choice(ring)["replicas"], 3), self.dice.random() < 0.5
        before = self.writer.now()
        with self._off(lost):
            self.writer.note("loss")
            self._last(2, 3)
            stuck = [one["region"] for one in status["regions"] if {*lost} <= {*one["replicas"]}]
            self._note_probation(status, stuck, before)
            vouched = self.operators.run("vouch", "--all-stuck", "--reason", "three cabinets burnt out")
            self.operators.demand("service", "one vouch is enough", vouched)
            with self._served_throughout("a vouch"):
                self._last(7, 9)
            for node in lost if is_blank else []:
                self.site.wipe(node)
        self.operators.settle()
        self.copy_disks()
        return lost, is_blank

    def back_up(self) -> None:
        self.operators.settle()
        self.operators.demand("backup", "a backup", self.operators.run("backup", "--out", self._backup()))

    def _backup(self) -> Path:
        return self.site.folder / "backup"

    def restore(self) -> None:
        """From the last `back_up`. The administrator's last command has the flags since then."""
        self.operators.settle()
        self.writer.note("loss")
        status, before = self.operators.must("status", "--json")["said"], self.writer.now()
        with self._off(self.site.names):
            self.writer.note("loss")
            self.operators.must("restore", "--from", self._backup())
            self.site.deploy(self.operators.directory(), self.site.names)
            self._note_probation(status, [one["region"] for one in status["regions"]], before)
        for role in ("reviewer", "viewer"):
            shutil.copy(self.operators.directory() / "cluster", self.site.folder / "cluster")
            os.replace(self.site.folder / "cluster", self.operators.directory(role) / "cluster")
        self.operators.settle()
        self.operators.run("status")
        self.copy_disks()

    def erase(self) -> object:
        self.operators.settle()
        flagged = {flag["vehicle"] for flag in self.operators.open_flags()}
        if not (liars := [name for name in flagged if name.startswith("liar")]):
            return None
        self.operators.run("erase", vehicle := self.dice.choice(sorted(liars)), vehicle=vehicle)
        return vehicle

    def withdraw(self) -> object:
        """All the pseudonyms of one sender, of which its gateway is never told."""
        rows = list(csv.DictReader((self.site.folder / "kit" / "pseudonyms.csv").read_text().splitlines()))
        vehicle, stolen = self.dice.choice(rows)["vehicle"], self.site.folder / "stolen.csv"
        lines = (f"{vehicle},{row['pseudonym']}\n" for row in rows if row["vehicle"] == vehicle)
        stolen.write_text("vehicle,pseudonym\n" + "".join(lines))
        self.operators.run("withdraw", "--csv", stolen, "--out", self.site.folder / "unsent", vehicle=vehicle)
        return vehicle

    def _roll(self, program: Path) -> None:
        self.operators.settle()
        self.site.program = program
        with self._served_throughout("a rolling restart"):
            self.operators.demand("upgrade", "nodes restart", self.operators.run("nodes restart"))

    def roll_on(self) -> None:
        self._roll(self.built)

    def roll_back(self) -> None:
        self._roll(self.released)

    def upgrade(self) -> None:
        self.operators.settle()
        with self._served_throughout("an upgrade"):
            self.operators.demand("upgrade", "upgrade", self.operators.run("upgrade"))
