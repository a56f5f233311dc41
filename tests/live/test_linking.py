"""The build allows for the linker that it is given."""

import json
import shutil
import subprocess

import pytest
from rig import ROOT


@pytest.mark.skipif(not shutil.which("ld.lld"), reason="lld is not installed")
def test_with_lld_no_source_has_cold_parts_whose_unwinding_could_be_lost(tmp_path):
    subprocess.run(["cmake", "-S", ROOT, "-B", tmp_path, "-G", "Ninja", "-DHARBORLINE_TESTS=OFF",
                    "-DCMAKE_CXX_COMPILER=g++", "-DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=lld"], check=True)
    commands = json.loads((tmp_path / "compile_commands.json").read_text())
    assert commands and all("-fno-reorder-blocks-and-partition" in one["command"] for one in commands)
