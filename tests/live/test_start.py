"""A node is ready to lead before it answers anyone. See journal/bug-YC0-*.md."""

import os
import subprocess
import time

from rig import BASE_PORT, PROGRAM, ROOT, harborline


def test_a_node_has_drawn_its_areas_by_the_time_that_it_serves(tmp_path):
    """The drawing has a thread of its own, and would hold up any lane that took a region over meanwhile."""
    city, cluster = tmp_path / "city.geojson", tmp_path / "cluster"
    harborline("simulate", "--scenario", ROOT / "scenarios" / "harborline.toml", "--city", city)
    harborline("init", "--dir", cluster, "--city", city, "--nodes", 3, "--base-port", BASE_PORT)
    command = [PROGRAM, "node", "--dir", cluster, "--name", "n0"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as node:
        try:
            assert any("serving at" in line for line in node.stderr)
            at_first = set(os.listdir(f"/proc/{node.pid}/task"))
            time.sleep(2)
            assert at_first <= set(os.listdir(f"/proc/{node.pid}/task"))
        finally:
            node.kill()
