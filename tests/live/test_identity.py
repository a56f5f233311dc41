"""Who has weight, through real gateways."""

import csv
import json
import socket
import time

import convoy
import pytest
from exchange import Exchange, page
from rig import BASE_PORT, eventually, harborline, read_log
from standard_fleet import bind, town, weights_in


@pytest.fixture
def exchange(trio):
    with Exchange(trio) as exchange:
        yield exchange


def open_gateway(exchange, name, port, *options, **config):
    exchange.add_key(name, *options)
    return exchange.gateway(name, port, **config)


def write_senders(path, numbers):
    """Each vehicle has the hundred station ids from a hundred times its number."""
    rows = ["name,format,thinned,address,length,ids"]
    for name, number in numbers.items():
        ids = " ".join(str(100 * number + turn) for turn in range(100))
        rows.append(f"{name},cpm-cdd241,false,127.0.0.1,4.5,{ids}")
    path.write_text("\n".join(rows))
    return path


def broadcast(cluster, reports, numbers, ports_of, events=()):
    """Sends the reports as CPMs, under new station ids twice a second, and returns the operator feed."""
    folder = cluster.dir.parent
    first, last = reports[0]["t"], reports[-1]["t"]
    lat, lon = convoy.lat_lon(2900, 0)
    onlooker = {"vehicle": "onlooker", "lat": lat, "lon": lon, "heading": 0, "speed": 0}
    ticks = range(round(10 * (last - first)) + 10)
    lines = (json.dumps({"t": first + tick / 10, **onlooker}) for tick in ticks)
    (folder / "onlooker.jsonl").write_text("\n".join(lines))
    watching = cluster.drive(folder / "onlooker.jsonl", folder / "feed.jsonl")

    shift = time.time() + 1 - first
    recording = "\n".join(json.dumps({**report, "t": report["t"] + shift}) for report in reports)
    senders = write_senders(folder / "all.csv", numbers)
    capture = harborline("convert", "--senders", senders, "--reports", "-", "--out", "-", stdin=recording)
    events = list(events)
    with socket.socket(type=socket.SOCK_DGRAM) as radio:
        for report, line in zip(reports, capture.stdout.splitlines(), strict=True):
            second = report["t"] - first
            message = bytearray.fromhex(json.loads(line)["hex"])
            message[2:6] = (100 * numbers[report["vehicle"]] + int(2 * second)).to_bytes(4, "big")
            time.sleep(max(0, report["t"] + shift - time.time()))
            if events and second >= events[0][0]:
                events.pop(0)[1]()
            for port in ports_of(report["vehicle"]):
                radio.sendto(message, ("127.0.0.1", port))
    return watching.finish()


def test_a_liar_keeps_its_dossier_under_any_pseudonym_and_gateway_and_natively(trio, exchange, tmp_path):
    numbers = {name: number for number, name in enumerate([*convoy.CONNECTED, "loner"], 1)}
    options = ("--senders", write_senders(tmp_path / "senders.csv", numbers), "--independent")
    ports = [BASE_PORT + 50, BASE_PORT + 51]
    gateways = [open_gateway(exchange, f"g{port}", port, *options) for port in ports]
    with open(convoy.write_reports(tmp_path / "convoy.jsonl", (0, 13))) as lines:
        reports = list(map(json.loads, lines))
    leader = trio.segment("road-0")["leader"]
    faults = [(8, gateways[0].kill), (9, lambda: trio.kill(leader))]
    log = broadcast(trio, reports, numbers, lambda _: ports, faults)

    flagged = {flag["vehicle"] for flag in log["flag"]}
    assert flagged == {"hider", "inventor"}
    assert {vehicle for vehicle, weighed in weights_in(log).items() if not all(weighed)} == flagged
    after_faults = {"scene": [scene for scene in log["scene"] if scene["t"] > convoy.START + 12]}
    assert convoy.flagged_in(after_faults) == flagged
    convoy.assert_liars_remembered(trio)


def test_three_names_verify_only_as_independent_vehicles_behind_a_key_in_force(trio, exchange, tmp_path):
    # Each trio has a road, and a pedestrian that nobody else sees.
    east = {"city": 250, "depot": 750, "unbound": 1250, "dropped": 1750, "revoked": 2250}
    stands = {f"{who}-{index}": (east[who] + ahead, left)
              for who in east for index, (ahead, left) in enumerate([(-15, -6), (15, -6), (0, 12)])}
    numbers = {name: number for number, name in enumerate(stands, 1)}

    def senders(*trios):
        own = {name: number for name, number in numbers.items() if name.startswith(trios)}
        return "--senders", write_senders(tmp_path / "senders.csv", own)

    ports = {"city": BASE_PORT + 50, "depot": BASE_PORT + 51, "revoked": BASE_PORT + 52}
    open_gateway(exchange, "city", ports["city"], *senders("city", "dropped"), "--independent")
    open_gateway(exchange, "depot", ports["depot"], *senders("depot"))
    open_gateway(exchange, "revoked", ports["revoked"], *senders("revoked"), "--independent")
    # Neither gateway hears of these.
    trio.run("gateways add", "city", *senders("city"), "--out", tmp_path / "elsewhere")
    trio.run("gateways revoke", "revoked")

    reports = []
    for tick in range(40):
        for name, place in stands.items():
            lat, lon = convoy.lat_lon(*place)
            person = {"class": "pedestrian", "east": east[name[:-2]] - place[0], "north": -place[1],
                      "v_east": 0, "v_north": 0}
            reports.append({"t": convoy.START + tick / 10, "vehicle": name, "lat": lat, "lon": lon,
                            "heading": 90, "speed": 0, "range": 18, "objects": [person]})
    log = broadcast(trio, reports, numbers, lambda name: [ports.get(name[:-2], ports["city"])])

    objects = [one for scene in log["scene"] for one in scene["objects"]]
    shown = {who: {one["status"] for one in objects if convoy.distance(one, (east[who], 0)) < 2}
             for who in east}
    assert "verified" in shown.pop("city")
    assert shown == {"depot": {"unverified"}, "unbound": {"unverified"}, "dropped": set(), "revoked": set()}
    listed = {entry["vehicle"].split("-")[0] for scene in log["scene"] for entry in scene["vehicles"]}
    assert listed == {"city", "depot", "onlooker"}


def test_signed_senders_have_weight_once_a_running_gateway_has_their_bindings(tmp_path):
    small = ("--set", "liars=[]", "--set", "traffic.connected=40", "--duration", 4)
    with town(tmp_path, *small) as (cluster, send):
        assert len(weights_in(send("mqtt"))) == 10  # Those that sign nothing are bound by their topics.
        bind(cluster)
        assert len(weights_in(send("udp"))) == 40


def test_a_gateway_with_old_bindings_gives_a_withdrawn_pseudonym_no_weight(tmp_path):
    small = ("--set", "liars=[]", "--set", "traffic.connected=8", "--duration", 3)
    with town(tmp_path, *small) as (cluster, send):
        bind(cluster)
        signing = set(weights_in(send("udp")))
        with open(tmp_path / "kit" / "pseudonyms.csv") as listed:
            stolen = [row for row in csv.DictReader(listed) if row["vehicle"] == min(signing)]

        def withdraw(rows, folder):
            lines = "".join(f"{row['vehicle']},{row['pseudonym']},2020-01-01\n" for row in rows)
            cluster.run("bind", "--csv", "-", "--out", folder, stdin="vehicle,pseudonym,expires\n" + lines)

        # With the new file, the vehicle's other pseudonyms count.
        before = page(BASE_PORT + 50)["bindings"]
        withdraw(stolen[:1], tmp_path)
        eventually(lambda: page(BASE_PORT + 50)["bindings"] == before - 1)
        time.sleep(2)  # Scenes go on naming a thinned sender for a second.
        assert set(weights_in(send("udp"))) == signing

        # It is left with the last file, as if it had been restored.
        withdraw(stolen, tmp_path / "elsewhere")
        time.sleep(2)
        assert set(weights_in(send("udp"))) == signing - {min(signing)}


def test_a_fleet_that_changes_pseudonyms_in_mid_lie_is_judged_as_it_is_natively(tmp_path):
    with town(tmp_path, "--duration", 16) as (cluster, send):
        bind(cluster)
        weights = weights_in(send("udp", "mqtt"))
    files = ("--city", tmp_path / "town.geojson", "--reports", tmp_path / "thinned.jsonl")
    harborline("replay", *files, "--out", tmp_path / "native")
    natively = {flag["vehicle"] for flag in read_log(tmp_path / "native")["flag"]}
    assert len(weights) == 120 and len(natively) >= 3
    assert {vehicle for vehicle, weighed in weights.items() if not all(weighed)} == natively
