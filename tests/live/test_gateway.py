"""What a gateway takes, and what it refuses and names."""

import json
import random
import socket
import subprocess
import time

import convoy
import pytest
import stalls
from exchange import BROKER, BROKER_PORT, Exchange, page
from rig import BASE_PORT, ROOT, Cluster, eventually, harborline

PORT = BASE_PORT + 50


def count(fate, port=PORT):
    return page(port)["messages"][fate]


def test_a_changed_bit_another_root_a_replay_a_stranger_and_noise_are_counted(tmp_path):
    scenario = ("--scenario", ROOT / "scenarios" / "town.toml", "--duration", 1,
                "--set", "liars=[]", "--set", "traffic.connected=4")
    for kit in ("ours", "theirs"):
        harborline("simulate", *scenario, "--formats", "cpm-cdd241", "--kit", tmp_path / kit,
                   "--city", tmp_path / "town.geojson")
    with (Cluster(tmp_path, tmp_path / "town.geojson", nodes=3) as cluster, Exchange(cluster) as exchange,
          socket.socket(type=socket.SOCK_DGRAM) as air):
        air.bind(("127.0.0.1", PORT + 2))
        air.settimeout(30)
        exchange.add_key("city", "--senders", tmp_path / "ours" / "senders.csv", "--independent")
        exchange.add_key("other", "--no-senders")
        cluster.run("bind", "--csv", tmp_path / "ours" / "pseudonyms.csv", "--out", tmp_path)
        roots = 'roots = ["ours/root.cert"]\nauthorities = ["ours/authority.cert"]\nunbound_senders = 0'
        exchange.gateway("city", PORT, roots)
        exchange.gateway("other", PORT + 1, roots)

        def play(kit, *ports):
            addresses = [f"127.0.0.1:{port}" for port in ports]
            return cluster.run("fleet", *scenario, "--kit", tmp_path / kit, "--udp", *addresses, check=False)

        play("ours", PORT, PORT + 1, PORT + 2)
        stalls.sleep(0.6)
        reported = count("reported")
        assert reported > 0 and count("unbound", PORT + 1) > 0 and count("reported", PORT + 1) == 0

        assert "no vehicle was judged" in play("theirs", PORT).stderr
        eventually(lambda: count("unknown_issuer") >= 4)
        packet = air.recv(1 << 16)
        changed = bytearray(packet)
        changed[70] ^= 1
        for message, fates in [(changed, ["bad_signature"]), (packet, ["repeated", "late"]),
                               (random.Random(1).randbytes(65_000), ["malformed"])]:
            before = sum(map(count, fates))
            air.sendto(message, ("127.0.0.1", PORT))
            eventually(lambda: sum(map(count, fates)) == before + 1)
        assert count("reported") == reported


def message_now(folder, form, station):
    senders = folder / "speaker.csv"
    senders.write_text(f"name,format,ids\nv,{form},{station}\n")
    lat, lon = convoy.lat_lon(250, 0)
    people = [{"id": n, "class": "pedestrian", "east": 5 * n, "north": 9} for n in range(4)]
    report = {"t": time.time(), "vehicle": "v", "lat": lat, "lon": lon, "heading": 90, "speed": 0,
              "objects": people}
    done = harborline("convert", "--senders", senders, "--reports", "-", "--out", "-",
                      stdin=json.dumps(report))
    return bytes.fromhex(json.loads(done.stdout)["hex"])


def test_status_names_senders_with_the_wrong_dictionary_or_without_a_size(trio, tmp_path):
    rows = "muddled,cpm-cdd211,127.0.0.1,1,4\nsizeless,cpm-cdd241,127.0.0.1,2,\n"
    (tmp_path / "senders.csv").write_text("name,format,address,ids,length\n" + rows)
    with Exchange(trio) as exchange, socket.socket(type=socket.SOCK_DGRAM) as air:
        exchange.add_key("city", "--senders", tmp_path / "senders.csv")
        exchange.gateway("city", PORT, tables="prefix_bytes = 3")

        def named():
            for station in (1, 2):
                air.sendto(b"RSU" + message_now(tmp_path, "cpm-cdd241", station), ("127.0.0.1", PORT))
            lines = harborline("status", "--gateway", tmp_path / f"{PORT}.toml").stdout.splitlines()
            return all(any(line.startswith(name) and word in line for line in lines)
                       for name, word in [("muddled", "cpm-cdd241"), ("sizeless", "length")])

        eventually(named)


def test_a_broker_is_used_over_tls_only_if_its_certificate_is_trusted(trio, tmp_path):
    for name in ("broker", "other"):
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", f"/CN={name}",
                        "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", f"{name}.secret",
                        "-out", f"{name}.pem"], cwd=tmp_path, check=True)
    subprocess.run(["mosquitto_passwd", "-c", "-b", tmp_path / "users", "city", "sesame"], check=True)
    (tmp_path / "password").write_text("sesame\r\n")
    (tmp_path / "senders.csv").write_text("name,format,topic\nbus/1,sdsm,in/bus\n")
    ways = [f'broker = "{BROKER}"\nca_file = "{name}.pem"\nusername = "city"\npassword_file = "password"\n'
            for name in ("broker", "other")]
    client = ("--cafile", tmp_path / "broker.pem", "-u", "city", "-P", "sesame")
    with Exchange(trio) as exchange:
        exchange.broker(f"certfile {tmp_path}/broker.pem\nkeyfile {tmp_path}/broker.secret\n"
                        f"password_file {tmp_path}/users")
        heard = exchange.subscribe("own/#", *client)
        exchange.add_key("city", "--senders", tmp_path / "senders.csv")
        for port, way in enumerate(ways, PORT):
            tables = f'[[mqtt]]\n{way}topics = ["in/#"]\n[[scenes]]\n{way}topic = "own/{{vehicle}}"'
            exchange.gateway("city", port, tables=tables, healthy=port == PORT)

        def answered():
            subprocess.run(["mosquitto_pub", "-h", "127.0.0.1", "-p", str(BROKER_PORT), *client,
                            "-t", "in/bus", "-s"], input=message_now(tmp_path, "sdsm", 7), check=True)
            return [scene for scene in heard() if len(scene["objects"]) == 5]

        scenes = eventually(answered)
        assert {(scene["topic"], scene["segment"]) for scene in scenes} == {("own/bus%2F1", "road-0")}
        assert "is not connected" in page(PORT + 1)["troubles"][-1]
        assert not any(page(PORT + 1)["messages"].values())


@pytest.mark.parametrize("tables, cause", [
    ('[[udp]]\nlisen = "127.0.0.1:1"', "lisen"),
    ('[[scenes]]\nbroker = "127.0.0.1"\ntopic = "a/{road}"', "{road} is none of"),
    ('[[scenes]]\nudp = "127.0.0.1:1"\nsegments = ["a"]', "need a format"),
    ("", "[[udp]]"),
])
def test_a_faulty_file_is_refused_with_its_cause(tmp_path, tables, cause):
    config = tmp_path / "gateway.toml"
    config.write_text(f'\ufeffkey = "gateway.toml"\n{tables}', newline="\r\n")
    done = harborline("gateway", "--config", config, check=False)
    assert done.returncode != 0 and "gateway.toml" in done.stderr and cause in done.stderr
