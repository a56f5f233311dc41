"""A recording played against a cluster while a test harms it, and the verdict on what the vehicles got."""

import json
import math
import os
import re
import shutil
import signal
import time
from contextlib import contextmanager, suppress
from pathlib import Path
from types import SimpleNamespace

import promises
from bulk import in_memory
from platoons import SPARE_S, THIN_SEGMENT
from rig import PROGRAM, ROOT, eventually, harborline, read_log

# So much of each recording follows the last fault, to show that the cluster healed.
CALM_S = 2
# For this long after the last fault, a want of trust may still be its doing.
HEALS_IN_S = 1
# Each cut of the feed may leave one hole in each segment's scenes, shorter than this.
LONGEST_HOLE_S = 2

SEEDS = os.environ.get("HARBORLINE_SEEDS")


class Trial:
    """Plays the traffic for the length of a `with` block, and to its end. Then `record` is what happened."""

    def __init__(self, cluster, traffic, name="log"):
        self.cluster, self.traffic = cluster, traffic
        self.log = cluster.dir.parent / f"{name}.jsonl"

    def __enter__(self):
        self.drive = self.cluster.drive(self.traffic.reports, self.log)
        return self

    def __exit__(self, failure, *_):
        self.calm_from = self.drive.elapsed()
        if failure:
            self.drive.process.kill()
        _, said = self.drive.process.communicate()
        if not failure:
            self._assert_drive_succeeded(said)
            record = self.record = promises.Record(self.traffic.city, self.traffic.reports, self.log)
            self.start = round(record.reports[0]["t"])
            record.stalls = self.drive.stalls(self.start)
            record.healed = self.start + self.calm_from + HEALS_IN_S
            record.ends = self.start + max(self.traffic.seconds, self.calm_from + CALM_S)

    def _assert_drive_succeeded(self, said):
        """`drive` is on the vehicles' machine. After a cut of 3 s its link backs off until it is given up."""
        cut_s = getattr(self.cluster, "longest_operator_cut_s", lambda: 0)()
        lack = re.search(r"The log lacks about ([\d.]+) s", said)
        holes = re.search(r"it lacks ([\d.]+) s of scenes, at most ([\d.]+) s in a row", said)
        # What a leader could not send through a short cut is lost with it.
        if lack and holes and lack[1] == holes[1] and float(holes[2]) < LONGEST_HOLE_S:
            assert self.drive.process.returncode == 1 and "It left out" not in said, said
            cuts = getattr(self.cluster, "feed_cuts", 0)
            assert float(lack[1]) <= LONGEST_HOLE_S * cuts * self._segment_count(), said
            return
        if cut_s <= 3 or not lack:
            assert self.drive.process.returncode == 0, said
            return
        assert self.drive.process.returncode == 1 and "It left out" not in said, said
        assert float(lack[1]) <= cut_s * self._segment_count(), said

    def _segment_count(self):
        return len({scene["segment"] for scene in read_log(self.log)["scene"]})

    def at(self, second):
        self.drive.wait_until(second)

    def replicas(self, vehicle):
        """The nodes of the region that holds the vehicle's dossier, the leader first."""

        def ask():
            dossier = self.cluster.run("dossier", vehicle, "--json", check=False).stdout
            holder = json.loads(dossier or "{}").get("holder")
            return next(
                (
                    one["replicas"]
                    for one in self.cluster.status()["regions"]
                    if one["region"] == holder and one["leader"]
                ),
                None,
            )

        return eventually(ask)

    def between(self, records, since=0, until=None):
        """Those of some seconds of the recording, by default up to its spare traffic."""
        last = self.record.ends if until is None else self.start + until
        return [one for one in records if self.start + since <= one["t"] < last]

    def share(self, records, is_good, since=0, until=None):
        """Of the good among them. Those that a stall spoilt give way to as many of the later records."""
        count = len(self.between(records, since, until))
        verdicts = self.record.stalls.verdicts(self.between(records, since, math.inf), is_good)[:count]
        assert 3 * len(verdicts) > count, "too little of the span is left to judge"
        return sum(verdicts) / len(verdicts)

    def fresh_share(self, since=0, until=None):
        return self.share(self.record.deliveries, promises.is_fresh, since, until)

    def assert_safe(self, lies=None):
        record = self.record
        fresh = sum(map(promises.is_fresh, record.deliveries)) / len(record.deliveries)
        print(
            f"{len(record.deliveries)} reports, {fresh:.2%} fresh, longest gap {record.longest_gap():.3f} s"
        )
        found = promises.breaches(record, lies)
        assert not found, "\n".join(f"{name} ({len(lines)}): {lines[:3]}" for name, lines in found.items())
        files = ["--city", self.traffic.city, "--reports", self.traffic.reports, "--log", self.log]
        in_the_background("check", *files)

    def assert_promises_kept(self):
        """Of the platoons, whose truth is known. It also proves that the checks had something to check."""
        self.assert_safe(self.traffic.lies)
        for scene in self.record.scenes:
            verified = {item["class"] for item in scene["objects"] if item["status"] == "verified"}
            assert "pedestrian" not in verified, "a phantom was verified"
            if scene["segment"] == THIN_SEGMENT:
                assert {item["status"] for item in scene["objects"]} <= {"unverified"}
        flagged = {vehicle for vehicle, stamps in self.record.stamps().items() if stamps[-1]["flags"]}
        assert flagged == {flag["vehicle"] for flag in self.record.flags}
        assert flagged == flagged_vehicles(self.cluster)
        self.assert_healed()

    def assert_healed(self):
        last = math.ceil(self.record.reports[-1]["t"])
        assert self.record.ends <= last, "the faults outlasted the recording"
        self._assert_all_served(self.record.ends - self.start - CALM_S, CALM_S)

    def assert_healed_within(self, seconds):
        self._assert_all_served(self.calm_from, seconds)

    def _assert_all_served(self, since, seconds):
        until = self.record.stalls.after(self.start + since, seconds)

        def timely(one):
            return self.start + since < one["t"] < until

        served = {one["vehicle"] for one in self.record.deliveries if timely(one) and promises.is_fresh(one)}
        judged = {vehicle for vehicle, stamps in self.record.stamps().items() if any(map(timely, stamps))}
        lacking = set(self.record.group) - served, set(self.record.group) - judged
        assert lacking == (set(), set()), f"not served, and with no weight, since {since:.1f} s: {lacking}"

    def assert_every_liar_caught(self):
        """But for a few whose lies a stall cut short. `liars_are_caught` still judges those."""
        caught, lies, stalls = self.record.down_weighted(), self.traffic.lies, self.record.stalls
        owed = {lie.vehicle for lie in lies if stalls.within(lie.begins, lie.ends) < HEALS_IN_S}
        assert owed <= caught <= {lie.vehicle for lie in lies}, f"caught: {caught}, and not {owed - caught}"
        assert 2 * len(caught) >= len(lies), caught


def in_the_background(*arguments):
    """For a command that takes every core, beside other tests' nodes."""
    harborline("-n", 19, PROGRAM, *arguments, program="nice")


def simulated(folder, scenario, seconds, seed, connected, truth=None, spare_s=SPARE_S):
    """Traffic with the simulator's sensors, whose errors make promise 5 a matter of rates."""
    reports = in_memory(folder / "reports.jsonl")
    traffic = SimpleNamespace(city=folder / "city.geojson", reports=reports, seconds=seconds)
    in_the_background(
        "simulate",
        *(("--truth", truth) if truth else ()),
        *("--scenario", ROOT / "scenarios" / f"{scenario}.toml", "--set", f"traffic.connected={connected}"),
        *("--seed", seed, "--duration", seconds + spare_s),
        *("--city", traffic.city, "--reports", traffic.reports),
    )
    return traffic


def flagged_vehicles(cluster):
    return {flag["vehicle"] for flag in json.loads(cluster.run("flags list", "--json").stdout)["flags"]}


def has_ended(pid):
    try:
        with open(f"/proc/{pid}/status") as status:
            text = status.read()
    except (FileNotFoundError, ProcessLookupError):
        return True
    return "(zombie)" in text and "Threads:\t1\n" in text


def end(cluster, *nodes, how=signal.SIGKILL):
    """Returns once the processes are gone, so that their files may be changed."""
    pids = [cluster.pid(node) for node in nodes]
    for node in nodes:
        cluster.signal(node, how)
    eventually(lambda: all(map(has_ended, pids)))


@contextmanager
def paused(cluster, *nodes):
    for node in nodes:
        cluster.signal(node, signal.SIGSTOP)
    try:
        yield
    finally:
        for node in nodes:
            cluster.signal(node, signal.SIGCONT)


def pause(cluster, *nodes, seconds):
    with paused(cluster, *nodes):
        time.sleep(seconds)


def cpu_s(pid):
    nanoseconds = 0
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):  # The thread has just ended.
            nanoseconds += int((thread / "schedstat").read_text().split()[0])
    return nanoseconds / 1e9


def starve(pids, cores, seconds):
    """Slows each process to a share of a core, by pausing it whenever it has used more."""
    began, used_before = time.monotonic(), {pid: cpu_s(pid) for pid in pids}
    try:
        while (elapsed := time.monotonic() - began) < seconds:
            for pid in pids:
                is_over = cpu_s(pid) - used_before[pid] > cores * elapsed
                os.kill(pid, signal.SIGSTOP if is_over else signal.SIGCONT)
            time.sleep(0.0005)
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def copy_disk(cluster, node):
    """With the node running, the copy may be torn, as a careless backup's would be."""
    copy = cluster.folder(node) / "backup"
    shutil.rmtree(copy, ignore_errors=True)
    return shutil.copytree(cluster.folder(node) / "data", copy)


def swap_disk(cluster, node, copy=None):
    shutil.rmtree(cluster.folder(node) / "data")
    if copy:
        shutil.copytree(copy, cluster.folder(node) / "data")


def forget_rows(cluster):
    """As if no administrator had looked since the disks were copied, so only nodes have the later flags."""
    (cluster.dir / "rows").unlink(missing_ok=True)
