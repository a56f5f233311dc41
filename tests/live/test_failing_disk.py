"""A node that starts on a failing disk says so, and does not exit."""

import os
import subprocess

from machines import Machines
from rig import eventually

FAILING_SYNCS = """
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
extern "C" int fsync(int file) {
  if (access(getenv("FAIL"), F_OK) != 0) return syscall(SYS_fsync, file);
  errno = EIO;
  return -1;
}
extern "C" int fdatasync(int file) { return fsync(file); }
"""


def test_it_is_out_until_the_disk_works(tmp_path, city):
    library, switch = tmp_path / "syncs.so", tmp_path / "fail"
    command = ["c++", "-shared", "-fPIC", "-x", "c++", "-o", library, "-"]
    subprocess.run(command, input=FAILING_SYNCS, text=True, check=True)
    with Machines(tmp_path, city, 3) as machines:
        machines.stop("n2")
        switch.touch()
        machines.start("n2", environment=os.environ | {"LD_PRELOAD": str(library), "FAIL": str(switch)})
        eventually(lambda: machines.processes["n2"].poll() or machines.node("n2")["state"] == "out")
        assert machines.processes["n2"].poll() is None
        switch.unlink()
        machines.settle()
