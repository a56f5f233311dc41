"""Two nodes that both answer for a segment, for as long as a test likes."""

from contextlib import contextmanager

from rig import eventually
from trial import paused


@contextmanager
def forked(pair, segment):
    """Cuts them apart, and vouches for the follower. Gives the node with the lower frames, and the other."""
    leader = pair.segment(segment)["leader"]
    [follower] = pair.others(leader)
    with pair.split([leader], [follower]):
        with paused(pair, leader):
            vouch = ["--all-stuck", "--reason", "the leader is thought to be dead"]
            eventually(lambda: pair.run("vouch", *vouch, check=False).returncode == 0)
        yield leader, follower
