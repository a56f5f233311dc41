"""Times the commands whose work grows with the fleet: enrol, revoke, diagnose, check and archive."""

import argparse
import os
import subprocess
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
PILOT = ROOT / "scenarios" / "harborline.toml"
REPEATS = 3
MINUTE_S = 60


def loopback_bytes() -> int:
    rows = (line.split() for line in Path("/proc/net/dev").read_text().splitlines())
    return next(int(row[1]) for row in rows if row[0] == "lo:")


class Bench:
    def __init__(self, options: argparse.Namespace, folder: Path) -> None:
        self.options = options
        self.folder = folder

    def run(self, *arguments: object) -> float:
        """Returns the seconds that it took."""
        began = time.monotonic()
        command = [str(part) for part in (self.options.program.resolve(), *arguments)]
        result = subprocess.run(command, cwd=self.folder, capture_output=True, text=True)
        # These give their verdict as a status of 1.
        if result.returncode not in ((0, 1) if arguments[0] in ("diagnose", "check", "archive") else (0,)):
            raise SystemExit(result.stderr)
        return time.monotonic() - began

    def simulate(self, *arguments: object) -> None:
        self.run("simulate", "--scenario", PILOT, "--seed", self.options.seed, "--city", "city", *arguments)

    def keys(self) -> None:
        self.simulate("--duration", 0.1)
        names = "".join(f"bus-{number}\n" for number in range(self.options.vehicles))
        (self.folder / "fleet.csv").write_text("name\n" + names)
        here = ("--dir", "cluster")
        try:
            self.run("up", *here, "--city", "city", "--nodes", self.options.nodes)
            seconds = self.run("enrol", *here, "--csv", "fleet.csv", "--out", "keys")
            print(f"enrol {self.options.vehicles}: {seconds:.2f} s")
            for number in range(REPEATS):
                for command in (("enrol", "--out", "keys"), ("revoke", "--vehicle")):
                    time.sleep(1)
                    sent = loopback_bytes()
                    seconds = self.run(*command, f"new-{number}", *here)
                    print(f"{command[0]}: {seconds:.2f} s, {(loopback_bytes() - sent) / 1e6:.1f} MB")
        finally:
            self.run("down", *here)

    def recordings(self) -> None:
        self.simulate("--duration", self.options.seconds, "--reports", "reports", "--truth", "truth")
        self.run("replay", "--city", "city", "--reports", "reports", "--out", "log")
        for command in (("diagnose",), ("check", "--city", "city", "--log", "log", "--truth", "truth")):
            print(f"{command[0]}: {self.run(*command, '--reports', 'reports'):.2f} s")

    def archive(self) -> None:
        self.simulate("--duration", 1, "--reports", "reports")
        here = ("--dir", "cluster")
        program = self.options.program.resolve()
        fleet = [program, "fleet", *here, "--scenario", PILOT, "--seed", str(self.options.seed)]
        fleet += ["--duration", str(MINUTE_S), "--threads", "4", "--sensor-threads", "4"]
        try:
            self.run("up", *here, "--city", "city", "--nodes", self.options.nodes)
            with subprocess.Popen([program, "archive", "keep", "kept", *here], cwd=self.folder) as keeper:
                played = subprocess.run(fleet, cwd=self.folder, capture_output=True, text=True).stdout
                keeper.terminate()
                usage = os.wait4(keeper.pid, 0)[2]
        finally:
            self.run("down", *here)
        print(*(line for line in played.splitlines() if "p99" in line or "fresh" in line), sep="\n")
        share = (self.folder / "kept").stat().st_size / (self.folder / "reports").stat().st_size / MINUTE_S
        cores = (usage.ru_utime + usage.ru_stime) / MINUTE_S
        print(f"archive: {share:.1%} of a recording, {cores:.1f} cores")
        for output in ("--out", "--reports"):
            seconds = self.run("archive", "show", "kept", "--segment", "quay3-3", output, "export")
            print(f"show a minute with {output}: {seconds:.2f} s")
        holes = subprocess.check_output([program, "archive", "holes", "kept"], cwd=self.folder, text=True)
        print(f"{holes.count('A hole')} holes", *holes.splitlines()[1:2])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("part", choices=("keys", "recordings", "archive"))
    parser.add_argument("--program", type=Path, default=ROOT / "build" / "harborline")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=120)
    parser.add_argument("--vehicles", type=int, default=40000, help="how many are enrolled")
    parser.add_argument("--seconds", type=float, default=10, help="of the pilot, at 40,000 reports each")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        getattr(Bench(options, Path(folder)), options.part)()


if __name__ == "__main__":
    main()
