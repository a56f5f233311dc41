"""A vehicle's frames go on rising across restarts of its client."""

import importlib
import signal
import time

import convoy
from rig import ROOT, Cluster

PLACE = convoy.lat_lon(1250, 0)


def test_a_client_that_restarts_in_an_outage_is_given_no_lower_frame(tmp_path, city, monkeypatch):
    monkeypatch.syspath_prepend(ROOT / "build" / "python")
    kit = importlib.import_module("harborline")

    def frames(**options):
        got = []
        with kit.Client(tmp_path / "car.key", **options) as client:
            for _ in range(25):
                client.submit(kit.Report(time.time(), *PLACE, heading=90, speed=0))
                time.sleep(0.1)
                got += [scene.frame] if (scene := client.read()) else []
        return got

    with Cluster(tmp_path, city, nodes=3) as trio:
        trio.run("enrol", "car", "--out", tmp_path)
        remembering, forgetful = frames(), []
        leader, *followers = trio.segment("road-2")["replicas"]
        for node in followers:
            trio.signal(node, signal.SIGSTOP)
        trio.kill(leader)
        # Each lone follower numbers its scenes from a block of its own.
        for turn, node in enumerate([*followers, followers[0]]):
            trio.signal(node, signal.SIGCONT)
            remembering += frames()
            forgetful += frames(frame_file=tmp_path / f"forgetful-{turn}")
            trio.signal(node, signal.SIGSTOP)
    assert forgetful != sorted(forgetful), "no node offered a lower frame"
    assert len(remembering) > 25 and remembering == sorted(set(remembering))
