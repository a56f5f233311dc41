"""A cluster whose nodes each have a network namespace, so that a test can cut the cables between them."""

import ctypes
import os
import subprocess
import time
from contextlib import ExitStack, contextmanager

import pytest
from precedence import start_urgently
from rig import PROGRAM, Cluster

CLONE_NEWNET = 0x40000000
VEHICLES = "vehicles"  # With the operator: all that the test itself starts.
libc = ctypes.CDLL(None, use_errno=True)


def shell(script):
    subprocess.run(["sh", "-ec", script], check=True)


class Namespace:
    """A network that lasts while this is open. The test's thread, and what it starts, may step into it."""

    def __init__(self, closer):
        self._home = closer.enter_context(open("/proc/thread-self/ns/net"))
        if libc.unshare(CLONE_NEWNET) != 0:
            pytest.skip(f"can't make a network namespace: {os.strerror(ctypes.get_errno())}")
        self._file = closer.enter_context(open("/proc/thread-self/ns/net"))
        self.path = f"/proc/{os.getpid()}/fd/{self._file.fileno()}"
        self._join(self._home)

    @staticmethod
    def _join(file):
        assert libc.setns(file.fileno(), CLONE_NEWNET) == 0

    @contextmanager
    def entered(self):
        with open("/proc/thread-self/ns/net") as previous:
            self._join(self._file)
            try:
                yield
            finally:
                self._join(previous)


class WiredCluster(Cluster):
    def __init__(self, folder, city, nodes):
        super().__init__(folder, city, nodes)
        self._city = city
        self._addresses = {name: f"192.0.2.{index + 1}" for index, name in enumerate([*self.names, VEHICLES])}
        self._processes = {}
        self._operator_cuts = {name: [] for name in self.names}
        self.feed_cuts = 0  # How often packets between a node and the vehicles' machine were lost on purpose.

    def __enter__(self):
        with ExitStack() as closer:
            self._spaces = {name: Namespace(closer) for name in self._addresses}
            closer.enter_context(self._spaces[VEHICLES].entered())
            self._lay_cables()
            listing = self.dir.parent / "nodes.txt"
            listing.write_text("".join(f"{name} {self._addresses[name]}\n" for name in self.names))
            self.run("init", "--city", self._city, "--nodes-file", listing)
            closer.callback(self._stop_nodes)
            self.start_missing()
            self.settle()
            self.await_preferred_leaders()
            self._closer = closer.pop_all()
        return self

    def __exit__(self, *_):
        self._closer.close()

    def _lay_cables(self):
        shell(
            f"ip link add name switch type bridge; ip link set switch up; ip link set lo up;"
            f"ip address add {self._addresses[VEHICLES]}/24 dev switch"
        )
        for name in self.names:
            shell(
                f"ip link add name {name} type veth peer name cable netns {self._spaces[name].path};"
                f"ip link set {name} master switch up"
            )
            with self._spaces[name].entered():
                shell(
                    f"ip address add {self._addresses[name]}/24 dev cable;"
                    "ip link set cable up; ip link set lo up"
                )

    def start_missing(self):
        for name in self.names:
            if name in self._processes and self._processes[name].poll() is None:
                continue
            with self._spaces[name].entered(), open(self.folder(name) / "log", "a") as log:
                command = [PROGRAM, "node", "--dir", self.dir, "--name", name, "--threads", "2"]
                self._processes[name] = start_urgently(command, stderr=log)

    def beside(self, name):
        """Sockets that are opened within this block are on that machine."""
        return self._spaces[name].entered()

    def pid(self, node):
        return self._processes[node].pid

    def _stop_nodes(self):
        for process in self._processes.values():
            process.kill()
            process.wait()

    def _filter(self, name, rule):
        with self._spaces[name].entered():
            chain = "add chain ip cuts in { type filter hook input priority 0; }"
            shell(f"nft 'add table ip cuts; {chain}; {rule}'")

    def _note_operator_cut(self, node, began):
        cuts = self._operator_cuts[node]
        if cuts and began - cuts[-1][1] < 0.5:  # Too soon for a link that is backing off to notice.
            began = min(began, cuts.pop()[0])
        cuts.append((began, time.monotonic()))

    def longest_operator_cut_s(self):
        """The longest that one node was cut from the vehicles' machine, without a break."""
        return max((end - began for cuts in self._operator_cuts.values() for began, end in cuts), default=0)

    @contextmanager
    def deafened(self, deaf_to, loss_percent=100):
        """Each key silently loses the packets that come from the names in its value."""
        chance = f"numgen random mod 100 < {loss_percent}" if loss_percent < 100 else ""
        self.feed_cuts += VEHICLES in deaf_to or any(VEHICLES in senders for senders in deaf_to.values())
        for name, senders in deaf_to.items():
            addresses = ", ".join(self._addresses[sender] for sender in senders)
            self._filter(name, f"add rule ip cuts in ip saddr {{ {addresses} }} {chance} drop")
        began = time.monotonic()
        try:
            yield
        finally:
            for node in self.names if loss_percent == 100 else ():
                if VEHICLES in deaf_to.get(node, ()) or node in deaf_to.get(VEHICLES, ()):
                    self._note_operator_cut(node, began)
            for name in deaf_to:
                self._filter(name, "flush chain ip cuts in")

    @contextmanager
    def without_tcp(self, name, others):
        """Cuts the links between one and the others, and lets vehicles' datagrams through."""
        self.feed_cuts += VEHICLES in (name, *others)
        for deaf, senders in {name: others, **dict.fromkeys(others, [name])}.items():
            addresses = ", ".join(self._addresses[sender] for sender in senders)
            self._filter(deaf, f"add rule ip cuts in ip saddr {{ {addresses} }} ip protocol tcp drop")
        try:
            yield
        finally:
            for deaf in (name, *others):
                self._filter(deaf, "flush chain ip cuts in")

    def split(self, side, other_side):
        return self.deafened({name: other_side for name in side} | {name: side for name in other_side})

    def others(self, *nodes):
        return [name for name in self.names if name not in nodes]
