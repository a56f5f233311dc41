"""Runs one plan, and leaves its record."""

import json
import multiprocessing
import os
import random
import shutil
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path

from . import record, stage
from .faults import Faults
from .operators import Operators
from .plans import Plan
from .site import Site
from .traffic import Traffic

ROOT = Path(__file__).resolve().parents[2]
CALM_END_S = 12
GATEWAY = "127.0.0.1:7500"
GATEWAY_CONFIG = f"""key = "city.key"
roots = ["kit/root.cert"]
authorities = ["kit/authority.cert"]
metrics = "{GATEWAY}"
threads = 1
[[udp]]
listen = "{GATEWAY}"
"""


def apart(work: Callable[..., None], *arguments: object) -> multiprocessing.Process:
    """In a session of its own, since Linux shares out a busy machine by session."""
    def run() -> None:
        os.setsid()
        work(*arguments)

    process = multiprocessing.Process(target=run)
    process.start()
    return process


def join(processes: list[multiprocessing.Process]) -> None:
    for process in processes:
        process.join()
        if process.exitcode:
            raise RuntimeError("a part of the record is missing")


class Campaign:
    def __init__(self, plan: Plan, seed: int, folder: Path, build: Path, released: Path) -> None:
        self.plan, self.seed, self.folder, self.build, self.released = plan, seed, folder, build, released
        self.program = build / "harborline"
        self.world: list[object] = ["--scenario", ROOT / "scenarios" / plan.scenario, "--seed", seed]
        self.world += [f"--set={line}" for line in plan.settings]
        self.scenario = [*self.world, "--duration", plan.duration_s]
        self.site = Site(folder, plan.nodes, released if plan.from_release else self.program)
        self.stage = stage.Stage(seed, plan.duration_s, plan.has_slow_senders)

    def _spawn(self, name: str, *arguments: object) -> "subprocess.Popen[bytes]":
        with open(self.folder / f"{name}.txt", "a") as said:
            command = list(map(str, [self.program, name, *arguments]))
            return subprocess.Popen(command, stdout=said, stderr=said, start_new_session=True)

    def _found(self, operators: Operators) -> None:
        folder, city = self.folder, self.folder / "city.geojson"
        kit = ["--kit", folder / "kit", "--formats", "cpm-cdd241,sdsm", "--pseudonym-life", 20]
        self._spawn("simulate", *self.scenario, "--city", city, *(kit if self.plan.by_gateway else [])).wait()
        drawn = json.loads(city.read_text())
        last_region = max(one["properties"].get("harborline_region", 0) for one in drawn["features"])
        drawn["features"] += stage.roads(last_region + 1)
        city.write_text(json.dumps(drawn))
        (folder / "nodes.csv").write_text(self.site.listing())
        (folder / "stage.csv").write_text(self.stage.enrolments())
        operators.must("init", "--city", city, "--nodes-file", folder / "nodes.csv")
        self.site.deploy(operators.directory(), self.site.names)
        self.site.start(self.site.names)
        operators.must("status", "--wait", 90)
        operators.must("enrol", "--csv", folder / "stage.csv", "--out", folder / "keys")
        for role in ("reviewer", "viewer"):
            operators.must("operators add", role, "--role", role, "--out", operators.directory(role))
        if self.plan.by_gateway:
            senders = folder / "kit" / "senders.csv"
            operators.must("gateways add", "city", "--senders", senders, "--independent", "--out", folder)
            operators.must("bind", "--csv", folder / "kit" / "pseudonyms.csv", "--out", folder)
            (folder / "gateway.toml").write_text(GATEWAY_CONFIG)
            self._spawn("gateway", "--config", folder / "gateway.toml")
        else:  # A fleet publishes its vehicles' names only as it ends, and the reviewer needs them.
            operators.run("fleet", *self.world, "--duration", 1.2)

    def _fleet_options(self) -> list[object]:
        if self.plan.by_gateway:
            return ["--kit", self.folder / "kit", "--udp", GATEWAY]
        return ["--ground", "--threads", 1, "--sensor-threads", 1, "--ahead", self.plan.ahead_s]

    def _chain(self, faults: Faults, first: str, then: str) -> None:
        names = first.split()
        while then and faults.writer.now() < self.plan.duration_s - CALM_END_S - 5:
            time.sleep(faults.dice.uniform(0.5, 3))
            faults.inject(names.pop(0) if names else faults.dice.choice(then.split()))
        faults.writer.note("unreached", faults=names)

    def _search_disks(self, writer: record.Writer) -> None:
        names = [actor.name for actor in self.stage.actors]
        for node in self.site.names:
            for kind, paths in ("log", [self.site.log(node)]), ("disk", self.site.disk(node).rglob("*")):
                for path in filter(Path.is_file, paths):
                    content = path.read_bytes()
                    writer.note("names", where=kind, file=str(path.relative_to(self.folder)),
                                names=[name for name in names if name.encode() in content])

    def run(self) -> None:
        plan, folder = self.plan, self.folder
        founding = record.Writer(folder / "founding", "founding", 0)
        self._found(Operators(self.site, founding))
        founding.close()
        start, shards = time.time() + 5 + plan.ahead_s, range(plan.shards)
        traffic = Traffic(self.program, self.scenario, folder, start, plan.shards, 48 * plan.shards)
        for shard in shards:
            os.mkfifo(traffic.log(shard))
        ring = apart(stage.play, self.stage, self.build, folder, start, plan.duration_s)
        readers = [apart(traffic.take_log, shard) for shard in shards]
        writer = record.Writer(folder / "record", "operators", start)
        operators = Operators(self.site, writer)
        fleets = [self._spawn("fleet", "--dir", operators.directory(), *self.scenario, *self._fleet_options(),
                              "--start", f"{start:.6f}", "--shard", f"{shard}/{plan.shards}",
                              "--out", traffic.log(shard), "--summary", folder / f"summary{shard}")
                  for shard in shards]
        time.sleep(max(0, 2 - writer.now()))
        if any(fleet.poll() is not None for fleet in fleets):
            raise RuntimeError((folder / "fleet.txt").read_text())
        self._play(operators, ring.pid or 0)
        for fleet in fleets:
            fleet.wait()
        join([ring, *readers])
        self._end(operators)
        writer.close()
        twin = [apart(traffic.add_twin)] if plan.shards == 1 and not plan.by_gateway else []
        join([*twin, apart(traffic.add_truth), *(apart(traffic.add_samples, shard) for shard in shards)])
        for path in folder.glob("whole*"):
            path.unlink()
        shutil.rmtree(folder / "copies", ignore_errors=True)

    def _play(self, operators: Operators, stage_pid: int) -> None:
        def faults(salt: int) -> Faults:
            return Faults(operators, random.Random(2 * self.seed + salt), (self.released, self.program),
                          stage_pid)

        is_over = threading.Event()
        beside = [threading.Thread(target=operators.review, args=[random.Random(self.seed), is_over]),
                  threading.Thread(target=self._chain, args=[faults(1), "", self.plan.beside])]
        for thread in beside:
            thread.daemon = True
            thread.start()
        self._chain(faults(0), self.plan.first, self.plan.then)
        beside[1].join()
        healed = operators.writer.now()
        time.sleep(max(0, self.plan.duration_s - healed))
        operators.writer.note("served", t=healed + 5, ended=self.plan.duration_s, what="the faults' end")
        is_over.set()
        beside[0].join()

    def _end(self, operators: Operators) -> None:
        operators.settle()
        operators.open_flags()
        operators.demand("audit", "the last audit", operators.run("audit", "--json", role="reviewer"))
        self.site.kill(self.site.names)
        self._search_disks(operators.writer)
        crashes = self.site.crashes
        operators.writer.note("demand", promise="service", held=not crashes, what=f"no node ends: {crashes}")
