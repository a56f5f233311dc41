"""What a node's process has used since it started, by the kernel's accounts."""

import os
from dataclasses import dataclass
from pathlib import Path


@dataclass
class Usage:
    cpu_s: float
    written_bytes: int
    resident_bytes: int
    peak_resident_bytes: int


def usage_of(pid: int) -> Usage:
    process = Path("/proc") / str(pid)

    def field(file: str, name: str) -> int:
        return int((process / file).read_text().split(f"\n{name}:")[1].split()[0])

    user_ticks, system_ticks = (process / "stat").read_text().rpartition(")")[2].split()[11:13]
    cpu_s = (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")
    resident_kib, peak_kib = field("status", "VmRSS"), field("status", "VmHWM")
    return Usage(cpu_s, field("io", "write_bytes"), 1024 * resident_kib, 1024 * peak_kib)
