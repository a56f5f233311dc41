"""A node that starts follows at once, and leads once it is ready. See journal/bugs/YC0-*.md."""

import os
import subprocess
import time

from rig import BASE_PORT, PROGRAM, ROOT, harborline


def test_a_node_serves_while_it_draws_its_areas_and_leads_only_after(tmp_path):
    """The drawing has a thread of its own, and would hold up any lane that took a region over meanwhile."""
    city, cluster = tmp_path / "city.geojson", tmp_path / "cluster"
    harborline("simulate", "--scenario", ROOT / "scenarios" / "harborline.toml", "--city", city)
    harborline("init", "--dir", cluster, "--city", city, "--nodes", 1, "--base-port", BASE_PORT)
    command = [PROGRAM, "node", "--dir", cluster, "--name", "n0"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as node:

        def threads_at(words):
            assert any(words in line for line in node.stderr)
            return set(os.listdir(f"/proc/{node.pid}/task"))

        try:
            serving, leading = threads_at("serving at"), threads_at("leads, in epoch")
            time.sleep(2)
            assert serving - leading
            assert leading <= set(os.listdir(f"/proc/{node.pid}/task"))
        finally:
            node.kill()
