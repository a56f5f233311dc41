"""Machines with a network and a disk each, whose nodes are started again as the packaged unit would."""

import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

OUTSIDE = "outside"  # The vehicles, the gateway and the operators.
RESTART_S, STAYS_DOWN = 0.5, 3


def shell(script: str, *prefix: str) -> None:
    subprocess.run([*prefix, "sh", "-ec", script], check=True)


class Site:
    """It needs namespaces of its own for the network and for processes, whose end takes all of this away."""

    def __init__(self, folder: Path, nodes: int, program: Path) -> None:
        self.folder, self.program = folder, program
        self.names = [f"n{index}" for index in range(nodes)]
        self.zones = [self.names[zone::3] for zone in range(3)]
        self.addresses = {name: f"192.0.2.{index + 1}" for index, name in enumerate([*self.names, OUTSIDE])}
        self.crashes: list[str] = []
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self._lock = threading.Lock()
        self._holders = {name: self._new_network() for name in self.names}
        shell("ip link add name switch type bridge; ip link set switch up; ip link set lo up;"
              f"ip address add {self.addresses[OUTSIDE]}/24 dev switch")
        for name, holder in self._holders.items():
            shell(f"ip link add name {name} type veth peer name cable netns {holder.pid};"
                  f"ip link set {name} master switch up")
            self.on(name, f"ip address add {self.addresses[name]}/24 dev cable; ip link set cable up;"
                    "ip link set lo up")
        threading.Thread(target=self._supervise, daemon=True).start()

    @staticmethod
    def _new_network() -> "subprocess.Popen[bytes]":
        command = ["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"]
        holder = subprocess.Popen(command, stdout=subprocess.PIPE)
        assert holder.stdout and holder.stdout.readline()
        return holder

    def _entry(self, name: str) -> list[str]:
        return [] if name == OUTSIDE else ["nsenter", "--net", "--target", str(self._holders[name].pid)]

    def on(self, name: str, script: str) -> None:
        shell(script, *self._entry(name))

    def listing(self) -> str:
        rows = (f"{name},{self.addresses[name]},z{index % 3}\n" for index, name in enumerate(self.names))
        return "name,address,zone\n" + "".join(rows)

    def others(self, names: Iterable[str]) -> list[str]:
        return sorted(set(self.names).difference(names))

    def disk(self, name: str) -> Path:
        return self.folder / "machines" / name

    def log(self, name: str) -> Path:
        return self.folder / f"{name}.log"

    def deploy(self, directory: Path, names: list[str]) -> None:
        for name in names:
            shutil.rmtree(self.disk(name), ignore_errors=True)
            (self.disk(name) / "nodes").mkdir(parents=True)
            shutil.copy(directory / "cluster", self.disk(name))
            shutil.move(directory / "nodes" / name, self.disk(name) / "nodes" / name)

    def start(self, names: Iterable[str]) -> None:
        with self._lock:
            for name in names:
                self._spawn(name)

    def _spawn(self, name: str) -> None:
        command = [str(self.program), "node", "--dir", str(self.disk(name)), "--threads", "1"]
        with open(self.log(name), "a") as log:
            self._processes[name] = subprocess.Popen([*self._entry(name), *command], stderr=log,
                                                     start_new_session=True)

    def _supervise(self) -> None:
        while True:
            time.sleep(RESTART_S)
            with self._lock:
                for name, process in list(self._processes.items()):
                    if (status := process.poll()) is None:
                        continue
                    del self._processes[name]
                    if status not in (0, -signal.SIGTERM):
                        self.crashes.append(f"{name} ended with {status}")
                    if status != STAYS_DOWN:
                        self._spawn(name)

    def kill(self, names: Iterable[str]) -> None:
        with self._lock:
            processes = [self._processes.pop(name) for name in names if name in self._processes]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def restart(self, name: str) -> None:
        with self._lock:
            if process := self._processes.get(name):
                process.terminate()

    @contextmanager
    def paused(self, names: Iterable[str]) -> Iterator[None]:
        with self._lock:
            processes = [self._processes[name] for name in names if name in self._processes]
        for process in processes:
            process.send_signal(signal.SIGSTOP)
        yield
        for process in processes:
            process.send_signal(signal.SIGCONT)

    def copy_disk(self, name: str) -> None:
        copy = self.folder / "copies" / name
        shutil.rmtree(copy, ignore_errors=True)
        with self.paused([name]):
            time.sleep(0.02)  # For a write that has begun.
            shutil.copytree(self.disk(name), copy)

    def put_back_disk(self, name: str) -> None:
        shutil.rmtree(self.disk(name))
        shutil.copytree(self.folder / "copies" / name, self.disk(name))

    def wipe(self, name: str) -> None:
        shutil.rmtree(self.disk(name) / "nodes" / name / "data", ignore_errors=True)

    @contextmanager
    def deafened(self, deaf_to: dict[str, list[str]], loss_percent: int = 100) -> Iterator[None]:
        """Each key loses the packets that come from the names in its value."""
        table = f"cut{threading.get_native_id()}"
        chance = f"numgen random mod 100 < {loss_percent}" if loss_percent < 100 else ""
        for name, senders in deaf_to.items():
            sources = ", ".join(self.addresses[sender] for sender in senders)
            rule = f"type filter hook input priority 0; ip saddr {{ {sources} }} {chance} drop;"
            self.on(name, f"nft 'add table ip {table}; add chain ip {table} in {{ {rule} }}'")
        yield
        for name in deaf_to:
            self.on(name, f"nft delete table ip {table}")

    @contextmanager
    def narrowed(self, name: str, mbit_s: float) -> Iterator[None]:
        self.on(name, f"tc qdisc add dev cable root tbf rate {mbit_s}mbit burst 64k latency 300ms")
        yield
        self.on(name, "tc qdisc del dev cable root")
