"""Random faults, several at once, with no rest between them. `scripts/fault-campaign` runs more seeds.

A seed fixes the faults drawn. Their timing, and so the outcome, is the machine's.
"""

import random
import signal
import time
from contextlib import ExitStack

import pytest
from network import VEHICLES, WiredCluster
from platoons import Platoons
from trial import SEEDS, Trial, copy_disk, end, paused, simulated, swap_disk

FIRST, COUNT = map(int, (SEEDS or "0:2").split(":"))
SECONDS, HEALING_S = 45, 7


class Nemesis:
    """Strikes within the one assumption: a disk goes bad only once the last bad one has caught up."""

    def __init__(self, cluster, seed):
        self.cluster, self.random = cluster, random.Random(seed)
        self.copies = {}

    def strike(self):
        if self.random.random() < 0.12:
            return self.spoil_disk()
        with ExitStack() as undo:
            for fault in self.random.sample(
                [self.end, self.pause, self.cut], self.random.choice([1, 1, 2, 3])
            ):
                fault(undo)
                time.sleep(self.random.choice([0, 0.03, 0.12, 0.3]))
            time.sleep(self.random.choice([0.05, 0.2, 0.4, 1.2]))
        time.sleep(self.random.choice([0, 0.05, 0.3, 1]))

    def some(self):
        names = self.cluster.names
        return self.random.sample(names, self.random.choice([1, 1, 1, 2, 2, len(names)]))

    def end(self, undo):
        for node in self.some():
            self.cluster.signal(node, self.random.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM]))
        undo.callback(self.cluster.start_missing)

    def pause(self, undo):
        self.cluster.start_missing()
        undo.enter_context(paused(self.cluster, *self.some()))

    def cut(self, undo):
        names = [*self.cluster.names, VEHICLES]
        side = self.random.sample(names, self.random.choice([1, 2]))
        rest = [name for name in names if name not in side]
        undo.enter_context(
            self.random.choice(
                [
                    lambda: self.cluster.split(side, rest),
                    lambda: self.cluster.split(side, rest[:-1]),
                    lambda: self.cluster.split(side, rest[:1]),
                    lambda: self.cluster.deafened({name: rest for name in side}),
                    lambda: self.cluster.deafened({name: side for name in rest}),
                    lambda: self.cluster.deafened({name: names for name in names}, loss_percent=10),
                ]
            )()
        )

    def spoil_disk(self):
        self.heal()
        node = self.random.choice(self.cluster.names)
        end(self.cluster, *self.random.choice([[node], self.cluster.names]))
        copy = self.copies.pop(node, None)
        if copy or self.random.random() < 0.3:
            swap_disk(self.cluster, node, copy)
        self.heal()
        for other in set(self.cluster.names) - set(self.copies):
            self.copies[other] = copy_disk(self.cluster, other)

    def heal(self):
        """A node that was told to stop may take a moment to go, and is started again when it has."""
        deadline = time.monotonic() + 20
        while True:
            self.cluster.start_missing()
            time.sleep(0.2)
            status = self.cluster.run("status", "--wait", 0.3, check=False)
            if status.returncode == 0:
                return
            assert time.monotonic() < deadline, status.stdout


@pytest.mark.parametrize("seed", range(FIRST, FIRST + COUNT))
def test_random_faults_break_no_promise(tmp_path, seed):
    is_simulated = seed % 3 == 0
    if is_simulated:
        traffic = simulated(tmp_path, "town", SECONDS, seed, connected=50)
    else:
        traffic = Platoons(tmp_path, SECONDS, 8, region_m=60)
    with WiredCluster(tmp_path, traffic.city, nodes=3 + seed % 4) as cluster:
        with Trial(cluster, traffic) as trial:
            nemesis = Nemesis(cluster, seed)
            while trial.drive.elapsed() < SECONDS - HEALING_S:
                nemesis.strike()
            nemesis.heal()
        if is_simulated:
            trial.assert_safe()
            trial.assert_healed()
        else:
            trial.assert_promises_kept()
