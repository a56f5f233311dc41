"""Recordings as files, and what the offline commands make of them."""

import json

from rig import ROOT, harborline


def read(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def write(path, records):
    path.write_text("".join(json.dumps(record) + "\n" for record in records))
    return path


class Desk:
    """A folder with a city, a recording and its log."""

    def __init__(self, folder):
        self.city, self.reports, self.log = (folder / name for name in ("city.geojson", "reports", "log"))

    def sketch(self, sketch):
        self.city.write_text(json.dumps(sketch.city()))
        return sketch.reports()

    def town(self, seconds, vehicles, *options):
        """The reports of honest vehicles in the simulated town."""
        scenario = ["--scenario", ROOT / "scenarios" / "town.toml", "--duration", seconds]
        scenario += ["--set", f"traffic.connected={vehicles}", "--set", "liars=[]", *options]
        harborline("simulate", *scenario, "--city", self.city, "--reports", self.reports)
        return read(self.reports)

    def replay(self, reports):
        write(self.reports, reports)
        files = ["--city", self.city, "--reports", self.reports, "--out", self.log]
        return harborline("replay", *files, check=False)

    def check(self, reports, *options):
        files = ["--city", self.city, "--log", self.log, "--reports", write(self.reports, reports)]
        return harborline("check", *files, *options, check=False)

    def diagnose(self, reports, *options):
        return harborline("diagnose", "--reports", write(self.reports, reports), *options, check=False)

    def faults(self, reports):
        """The check that names each vehicle."""
        found = json.loads(self.diagnose(reports, "--json").stdout)["faults"]
        return {fault["vehicle"]: fault["check"] for fault in found}
