"""Measures the memory that a node keeps for vehicles that enrol, report for a moment and leave."""

import argparse
import subprocess
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
AT_ONCE = 1000
# A node remembers a sender for five minutes, against replays, and has room for 100,000.
FORGOTTEN_AFTER_S = 330
LEAST_GAP_S = 3.3
WORLD = ["--scenario", ROOT / "scenarios" / "town.toml", "--set", "city.rows=4", "--set", "liars=[]"]
NOTHING_ELSE = "unconnected=0,parked_per_km=0,pedestrians_per_km=0,cyclists_per_km=0"
WORLD += ["--set", "sensors.rate_hz=2", "--set", f"traffic={{connected={AT_ONCE},{NOTHING_ELSE}}}"]


def measure(program: Path, vehicles: int, folder: Path) -> None:
    def run(*words: object) -> None:
        command = [str(word) for word in (program, *words)]
        subprocess.run(command, cwd=folder, capture_output=True, check=words[0] != "fleet")

    def resident_bytes() -> int:
        status = Path("/proc", (folder / "c/nodes/n0/pid").read_text().strip(), "status").read_text()
        return int(status.split("VmRSS:")[1].split()[0]) * 1024

    def come_and_go(number: int) -> None:
        ends = time.monotonic() + LEAST_GAP_S
        run("fleet", "--dir", "c", *WORLD, "--seed", number, "--name-prefix", f"f{number}-", "--duration", 2)
        time.sleep(max(ends - time.monotonic(), 0))

    def say(when: str) -> None:
        now = resident_bytes()
        print(f"{when}: {now / 1e6:.0f} MB, {(now - before) / vehicles:.0f} B more for each", flush=True)

    run("simulate", *WORLD, "--city", "city")
    try:
        run("up", "--dir", "c", "--city", "city", "--nodes", 1)
        come_and_go(0)
        time.sleep(12)
        before = resident_bytes()
        for number in range(vehicles // AT_ONCE):
            come_and_go(number + 1)
        say("as the last leave")
        time.sleep(FORGOTTEN_AFTER_S)
        say("once their keys are forgotten")
        # It counts the dossiers.
        subprocess.run([program, "backup", "--dir", "c", "--out", "backup"], cwd=folder)
        run("down", "--dir", "c")
        run("up", "--dir", "c")
        time.sleep(12)
        say("after a restart")
    finally:
        run("down", "--dir", "c")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=ROOT / "build" / "harborline")
    parser.add_argument("--vehicles", type=int, default=200_000)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        measure(options.program.resolve(), options.vehicles, Path(folder))


if __name__ == "__main__":
    main()
