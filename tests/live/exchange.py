"""Brokers, gateways and subscribers beside a cluster."""

import contextlib
import json
import os
import socket

from precedence import start_urgently
from rig import BASE_PORT, DIRECT, eventually

BROKER_PORT = BASE_PORT + 59
BROKER = f"127.0.0.1:{BROKER_PORT}"


def page(port):
    with contextlib.suppress(OSError), DIRECT.open(f"http://127.0.0.1:{port}/status") as answer:
        return json.load(answer)
    return {}


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


class Exchange(contextlib.ExitStack):
    """Its processes last for the length of a `with` block."""

    def __init__(self, cluster):
        super().__init__()
        self.cluster = cluster
        self.folder = cluster.dir.parent

    def start(self, *command, **options):
        path = {"PATH": os.environ["PATH"] + ":/usr/sbin"}
        process = start_urgently(list(map(str, command)), env=path, **options)
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def broker(self, settings="allow_anonymous true"):
        config = self.folder / "mosquitto.conf"
        # Started by root, it would otherwise become a user that can't read the test's folder.
        config.write_text(f"user root\nset_tcp_nodelay true\nlistener {BROKER_PORT} 127.0.0.1\n{settings}\n")
        process = self.start("mosquitto", "-c", config)
        eventually(lambda: is_listening(BROKER_PORT))
        return process

    def add_key(self, name, *options):
        self.cluster.run("gateways add", name, "--out", self.folder, *options)

    def gateway(self, name, port, top="", tables="", healthy=True):
        """It takes UDP, and serves its pages, on that port."""
        address = f'"127.0.0.1:{port}"'
        config = self.folder / f"{port}.toml"
        config.write_text(f'key = "{name}.key"\nmetrics = {address}\n{top}\n'
                          f"[[udp]]\nlisten = {address}\n{tables}")
        process = self.start(self.cluster.program, "gateway", "--config", config)
        eventually(lambda: page(port).get("troubles") == [] if healthy else page(port))
        return process

    def subscribe(self, topic, *options):
        """Returns a function for each JSON message so far, with its `topic` and when it was `heard`."""
        path = self.folder / f"heard-{topic.encode().hex()}"
        with open(path, "a") as out:
            self.start("mosquitto_sub", "-h", "127.0.0.1", "-p", BROKER_PORT, "-t", topic, "-F", "%U %t %p",
                       *options, stdout=out)

        def heard():
            lines = (line.split(" ", 2) for line in path.read_text().split("\n")[:-1])
            return [{"heard": float(time), "topic": name, **json.loads(text)} for time, name, text in lines]

        return heard
