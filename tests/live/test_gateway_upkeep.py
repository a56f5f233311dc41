"""A gateway holds up to changes of its files, its nodes and its brokers, and says what is wrong."""

import re
import shutil
import socket
import subprocess
import time

import convoy
import pytest
from exchange import BROKER, BROKER_PORT, Exchange, page
from rig import Cluster, eventually
from test_client_clock import preloadable
from test_gateway import PORT, count, message_now


def has_trouble(words):
    return any(words in trouble for trouble in page(PORT).get("troubles", []))


def write_senders(folder, *names):
    rows = "".join(f"{name},sdsm,in/{name},127.0.0.1,{station}\n" for station, name in enumerate(names))
    (folder / "senders.csv").write_text("name,format,topic,address,ids\n" + rows)
    return folder / "senders.csv"


def is_answered(folder):
    before = page(PORT)["answered"]
    with socket.socket(type=socket.SOCK_DGRAM) as air:
        air.sendto(message_now(folder, "sdsm", 0), ("127.0.0.1", PORT))
    time.sleep(0.3)
    return page(PORT)["answered"] > before


def test_files_that_cannot_be_used_leave_the_last_good_ones(trio, tmp_path):
    with Exchange(trio) as exchange:
        exchange.add_key("city", "--senders", write_senders(tmp_path, "a"))
        unit = f'[[scenes]]\nudp = "127.0.0.1:{PORT + 1}"\nformat = "cpm-cdd241"\nsegments = ["road-5"]'
        exchange.gateway("city", PORT, tables=unit)
        trio.run("gateways revoke", "city")
        senders = write_senders(tmp_path, "a", "b")
        trio.run("gateways add", "city", "--senders", senders, "--out", tmp_path / "new")
        shutil.move(tmp_path / "new" / "city.key", tmp_path / "city.key")
        eventually(lambda: has_trouble("another key"))
        shutil.move(tmp_path / "new" / "city.bindings", tmp_path / "city.bindings")
        eventually(lambda: page(PORT)["vehicles"] == 2 and not has_trouble("another key"))

        trio.run("publish", "--city", convoy.write_city(tmp_path / "less.geojson", 5))
        exchange.add_key("city", "--senders", senders)
        eventually(lambda: has_trouble("road-5"))
        eventually(lambda: is_answered(tmp_path))


def test_an_idle_gateway_follows_the_nodes_and_says_when_it_has_lost_them(tmp_path, city):
    with Cluster(tmp_path, city, nodes=1) as cluster, Exchange(cluster) as exchange:
        exchange.add_key("city", "--senders", write_senders(tmp_path, "a"))
        for name in ("n1", "n2"):
            cluster.run("nodes add", name, "--backups-destroyed", check=False)
        cluster.run("up")
        cluster.settle()
        cluster.kill("n0")
        exchange.gateway("city", PORT, healthy=False)
        eventually(lambda: has_trouble("No node"))
        cluster.run("up")
        cluster.settle()
        eventually(lambda: not has_trouble("No node"))
        cluster.kill("n0")
        eventually(lambda: is_answered(tmp_path))


def test_a_broker_speaks_only_for_the_topics_that_it_is_read_for(trio, tmp_path):
    def packet(kind, body):
        length = [len(body)] if len(body) < 128 else [128 + len(body) % 128, len(body) // 128]
        return bytes([kind << 4, *length]) + body

    with Exchange(trio) as exchange, socket.create_server(("127.0.0.1", BROKER_PORT)) as server:
        server.settimeout(30)
        exchange.add_key("city", "--senders", write_senders(tmp_path, "a", "b"))
        source = f'[[mqtt]]\nbroker = "{BROKER}"\ntopics = ["$share/city/in/b/#"]'
        exchange.gateway("city", PORT, "threads = 1", source, healthy=False)
        link = exchange.enter_context(server.accept()[0])
        link.recv(1000)
        link.sendall(packet(2, bytes(3)))
        link.sendall(packet(9, link.recv(1000)[2:4] + bytes(2)))
        for topic, message in [(b"in/a", message_now(tmp_path, "sdsm", 0)), (b"in/b", b"noise")]:
            link.sendall(packet(3, b"\0\4" + topic + b"\0" + message))
        eventually(lambda: count("malformed"))
        assert sum(page(PORT)["messages"].values()) == 1


@pytest.mark.parametrize("refusal", ["acl_file {folder}/acl", "max_packet_size 1000"])
def test_a_topic_that_the_broker_refuses_is_named_and_costs_no_other(trio, tmp_path, refusal):
    (tmp_path / "acl").write_text("topic harborline/publisher/#\ntopic out/road-3\n")
    with Exchange(trio) as exchange:
        log = tmp_path / "broker.log"
        exchange.broker(f"allow_anonymous true\nlog_dest file {log}\n" + refusal.format(folder=tmp_path))
        heard = exchange.subscribe("out/road-3")
        exchange.add_key("city", "--senders", write_senders(tmp_path, "a"))
        scenes = f'[[scenes]]\nbroker = "{BROKER}"\ntopic = "out/{{segment}}"\n'
        exchange.gateway("city", PORT, tables=scenes + 'segments = ["road-0", "road-3"]', healthy=False)
        eventually(lambda: is_answered(tmp_path) and has_trouble("out/road-0") and heard())
        assert not [line for line in log.read_text().splitlines() if "Client harborline" in line]


TWO_ADDRESSES = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <string.h>
int getaddrinfo(const char* name, const char* port, const struct addrinfo* hints, struct addrinfo** found) {
  __typeof__(getaddrinfo)* real = dlsym(RTLD_NEXT, "getaddrinfo");
  if (!name || strcmp(name, "broker")) return real(name, port, hints, found);
  return real("127.0.0.2", port, hints, found) || real("127.0.0.1", port, hints, &(*found)->ai_next);
}
"""


def test_a_broker_is_reached_at_the_last_address_of_its_name(trio, tmp_path):
    config = tmp_path / "gateway.toml"
    config.write_text(f'key = "city.key"\nmetrics = "127.0.0.1:{PORT}"\n'
                      f'[[mqtt]]\nbroker = "broker:{BROKER_PORT}"\ntopics = ["in"]')
    with Exchange(trio) as exchange:
        exchange.broker()
        exchange.add_key("city", "--no-senders")
        names = f"LD_PRELOAD={preloadable(tmp_path, TWO_ADDRESSES)}"
        exchange.start("env", names, trio.program, "gateway", "--config", config)
        assert eventually(lambda: page(PORT).get("troubles") == [])


@pytest.mark.parametrize("name, signer", [("broker", "own"), ("impostor", "own"), ("broker", "other")])
def test_tls_gets_past_a_silent_address_and_still_checks_the_broker(trio, tmp_path, capfd, name, signer):
    for one in ("own", "other"):
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", f"/CN={one}",
                        "-addext", f"subjectAltName=DNS:{name},IP:127.0.0.1", "-keyout", f"{one}.secret",
                        "-out", f"{one}.pem"], cwd=tmp_path, check=True)
    config = tmp_path / "gateway.toml"
    config.write_text(f'key = "city.key"\nmetrics = "127.0.0.1:{PORT}"\n[[mqtt]]\n'
                      f'broker = "broker:{BROKER_PORT}"\nca_file = "{signer}.pem"\ntopics = ["in"]')
    with Exchange(trio) as exchange, socket.create_server(("127.0.0.2", BROKER_PORT)):
        exchange.broker(f"certfile {tmp_path}/own.pem\nkeyfile {tmp_path}/own.secret\nallow_anonymous true")
        exchange.add_key("city", "--no-senders")
        names = f"LD_PRELOAD={preloadable(tmp_path, TWO_ADDRESSES)}"
        exchange.start("env", names, trio.program, "gateway", "--config", config)
        ends = eventually(lambda: re.findall("connected to the broker|verify failed", capfd.readouterr().err))
        assert (ends[0] == "connected to the broker") == ((name, signer) == ("broker", "own"))


def test_a_refused_tls_connection_is_known_as_such(trio, tmp_path, capfd):
    with Exchange(trio) as exchange:
        exchange.add_key("city", "--no-senders")
        source = f'[[mqtt]]\nbroker = "{BROKER}"\ntls = true\ntopics = ["in"]'
        exchange.gateway("city", PORT, tables=source, healthy=False)
        said = eventually(lambda: [line for line in capfd.readouterr().err.splitlines() if BROKER in line])
        assert "refused" in said[0]
