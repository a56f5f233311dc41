"""A gateway and its tools check what comes from outside, and name what they skip."""

import json
import signal
import socket
import struct
import time

import pytest
from exchange import BROKER, BROKER_PORT, Exchange, page
from rig import eventually, harborline
from sketch import START
from test_convert import convert
from test_gateway import PORT
from test_gateway_upkeep import has_trouble

SOURCE = f'[[mqtt]]\nbroker = "{BROKER}"\ntopics = ["in/#"]\n'
SCENES = f'[[scenes]]\nbroker = "{BROKER}"\ntopic = "out/{{segment}}"\n'


def test_status_names_a_sender_whose_header_stands_still_while_it_drives(trio, tmp_path):
    senders = "name,format,ids,address,length\nvan,cpm-cdd241,7,127.0.0.1,5\n"
    (tmp_path / "senders.csv").write_text(senders)
    with Exchange(trio) as exchange, socket.socket(type=socket.SOCK_DGRAM) as air:
        exchange.add_key("city", "--senders", tmp_path / "senders.csv")
        exchange.gateway("city", PORT)
        began = time.time() + 1
        drive = [{"t": began + tick / 10, "vehicle": "van", "lat": 53.54, "lon": 9.97 + tick * 2e-5,
                  "heading": 90, "speed": 13} for tick in range(100)]
        for report, line in zip(drive, convert(tmp_path, senders, drive, "--reports")[0]):
            message = bytes.fromhex(line["hex"])
            place = struct.pack(">ii", round(report["lat"] * 1e7), round(report["lon"] * 1e7))
            header = bytes([0x11, 0, 5, 1, 0x20, 0x50, 0, 0x80]) + struct.pack(">H", len(message) + 4)
            header += bytes(14) + place + bytes(8) + struct.pack(">HH", 2009, 0)
            time.sleep(max(0, report["t"] - time.time()))
            air.sendto(header + message, ("127.0.0.1", PORT))
            if "header" in json.dumps(page(PORT)["faults"]):
                break
        said = harborline("status", "--gateway", tmp_path / f"{PORT}.toml").stdout
        assert "the speed in its GeoNetworking header does not fit its places" in said


@pytest.mark.parametrize("demand, key", [("allow_zero_length_clientid false", ""),
                                         ("clientid_prefixes port-", 'client_id_prefix = "port-"\n')])
def test_a_broker_that_demands_client_ids_is_joined(trio, demand, key):
    with Exchange(trio) as exchange:
        exchange.broker(f"allow_anonymous true\n{demand}")
        heard = exchange.subscribe("out/#", "-i", "port-listener")
        exchange.add_key("city", "--no-senders")
        exchange.gateway("city", PORT, tables=SOURCE + key + SOURCE + key + SCENES + key, healthy=False)
        assert eventually(lambda: heard() and not has_trouble("not connected"))


def test_an_input_asks_a_quiet_broker_and_so_notices_when_it_hangs(trio, capfd):
    with Exchange(trio) as exchange:
        broker = exchange.broker()
        exchange.add_key("city", "--no-senders")
        exchange.gateway("city", PORT, tables=SOURCE)
        time.sleep(4)
        assert "does not answer" not in capfd.readouterr().err
        broker.send_signal(signal.SIGSTOP)
        said = eventually(lambda: [line for line in capfd.readouterr().err.splitlines()
                                   if f"the broker {BROKER}: " in line])
        # The library's own keep-alive would give another cause, up to 10 s later.
        assert "it does not answer" in said[0]
        assert eventually(lambda: has_trouble("not connected"))
        broker.send_signal(signal.SIGCONT)
        assert eventually(lambda: not has_trouble("not connected"))


def test_an_address_that_drops_every_packet_is_given_up_and_holds_up_no_exit(trio, capfd):
    address = ("127.0.0.1", BROKER_PORT)
    # The kernel drops what comes to a full backlog.
    with Exchange(trio) as exchange, socket.create_server(address, backlog=0), \
            socket.create_connection(address):
        exchange.add_key("city", "--no-senders")
        gateway = exchange.gateway("city", PORT, tables=SOURCE, healthy=False)
        assert eventually(lambda: "it does not answer" in capfd.readouterr().err)
        gateway.terminate()
        assert gateway.wait(timeout=30) == 0


def test_every_command_names_the_columns_and_rows_that_it_skips(trio, tmp_path, city):
    senders, pseudonyms, nodes = (tmp_path / f"{name}.csv" for name in ("senders", "pseudonyms", "nodes"))
    senders.write_text("name,format,ids,Range (m),Field of view,topics\nvan,sdsm,7,50,120,in\nTotal\n")
    pseudonyms.write_text("Serial,vehicle,pseudonym,expires\n1,van,0123456789abcdef,2099-01-01T00:00:00Z\n")
    nodes.write_text("name,address,Rack,Zones\na,127.0.0.1,3,north\n")
    (tmp_path / "capture").write_text(json.dumps({"arrives": START, "hex": "00"}))
    capture = ("--senders", senders, "--messages", tmp_path / "capture")
    for done in (trio.run("gateways add", "depot", "--senders", senders, "--out", tmp_path),
                 harborline("convert", *capture, "--out", "-", check=False),
                 harborline("diagnose", *capture, check=False)):
        assert "senders.csv: ignoring the columns Field of view, topics." in done.stderr
        assert "ignoring line 3, which is a total" in done.stderr
    assert "ignoring the columns Serial." in trio.run("bind", "--csv", pseudonyms, "--out", tmp_path).stderr
    founded = harborline("init", "--city", city, "--nodes-file", nodes, "--dir", tmp_path / "other")
    assert "ignoring the columns Rack, Zones." in founded.stderr


def test_two_columns_of_one_meaning_are_refused(tmp_path):
    _, done = convert(tmp_path, "name,format,ids,fov,FOV (deg)\nvan,sdsm,7,360,120\n", [], check=False)
    assert done.returncode == 2 and "mean the same" in done.stderr
