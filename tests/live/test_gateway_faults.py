"""A gateway that loses messages, or has the wrong time, frames nobody and frees no hider."""

import json
import signal
import socket
import time
from dataclasses import replace

import pytest
from exchange import Exchange, page
from rig import BASE_PORT, Cluster, eventually, harborline
from sketch import START
from square import LIAR, PARKED, TRUCK, WITNESSES
from street import Street
from test_client_clock import SHIFTED_CLOCK, preloadable

PORT = BASE_PORT + 50
FAULTS = range(2, 11)
SECONDS = 19
COLUMNS = "name,format,address,ids,length,width,height,thinned\n"


def thinned(car, hides_from=SECONDS):
    """Nothing moves, so it lists all that it sees just after each whole second, and nothing between."""

    def tells(second, seen):
        due = seen if second % 1 < 0.095 else []
        return [thing for thing in due if thing is not TRUCK or second < hides_from]

    return replace(car, tells=tells, fields={"thinned": True})


def write_files(folder, street):
    (folder / "city.geojson").write_text(json.dumps(street.city()))
    rows = [f"{car.name},cpm-cdd241,127.0.0.1,{station},4.5,1.8,1.5,{'thinned' in car.fields}\n"
            for station, car in enumerate(street.vehicles)]
    (folder / "senders.csv").write_text(COLUMNS + "".join(rows))


def messages(folder, street, start):
    """(time, bytes) for each of the street's reports, as if it began at `start`."""
    lines = "".join(json.dumps(one | {"t": one["t"] - START + start}) + "\n" for one in street.reports())
    done = harborline("convert", "--senders", folder / "senders.csv", "--reports", "-", "--out", "-",
                      stdin=lines)
    return [(one["arrives"], bytes.fromhex(one["hex"])) for one in map(json.loads, done.stdout.splitlines())]


@pytest.mark.parametrize("fault", ["restarted", "paused"])
def test_a_gateway_that_keeps_losing_a_thinned_list_frames_nobody(tmp_path, fault):
    cars = [thinned(LIAR, hides_from=FAULTS.stop + 1), thinned(WITNESSES[0]), *WITNESSES[1:]]
    street = Street(cars, [TRUCK, *PARKED], SECONDS)
    write_files(tmp_path, street)
    with (Cluster(tmp_path, tmp_path / "city.geojson", nodes=3) as cluster, Exchange(cluster) as exchange,
          socket.socket(type=socket.SOCK_DGRAM) as air):
        exchange.add_key("city", "--senders", tmp_path / "senders.csv", "--independent")
        runs = [exchange.gateway("city", PORT)]
        stop, resume, resumes_at = {
            "restarted": (signal.SIGKILL, lambda: runs.append(exchange.start(*runs[0].args)), 0.1),
            "paused": (signal.SIGSTOP, lambda: runs[0].send_signal(signal.SIGCONT), 0.56),
        }[fault]
        start = time.time() + 2
        steps = [(at, lambda message=message: air.sendto(message, ("127.0.0.1", PORT)))
                 for at, message in messages(tmp_path, street, start)]
        for second in FAULTS:
            steps += [(start + second - 0.02, lambda: runs[-1].send_signal(stop)),
                      (start + second + resumes_at, resume)]
        for at, step in sorted(steps, key=lambda step: step[0]):
            time.sleep(max(0, at - time.time()))
            step()

        flags = json.loads(cluster.run("flags list", "--json").stdout)["flags"]
        assert {(flag["vehicle"], flag["kind"]) for flag in flags} == {("liar", "hidden")}
        assert min(flag["t"] for flag in flags) > start + FAULTS.stop + 1
        assert fault == "restarted" or page(PORT)["messages"]["late"] >= 2 * len(FAULTS)


@pytest.mark.parametrize("trigger", [False, True], ids=["all senders", "one sender"])
def test_messages_that_never_reach_the_gateway_frame_nobody(tmp_path, trigger):
    street = Street([thinned(WITNESSES[0]), *WITNESSES[1:]], [TRUCK, *PARKED], seconds=11)
    write_files(tmp_path, street)
    with (Cluster(tmp_path, tmp_path / "city.geojson", nodes=3) as cluster, Exchange(cluster) as exchange,
          socket.socket(type=socket.SOCK_DGRAM) as air):
        exchange.add_key("city", "--senders", tmp_path / "senders.csv", "--independent")
        exchange.gateway("city", PORT)
        start = time.time() + 2
        for at, message in messages(tmp_path, street, start):
            time.sleep(max(0, at - time.time()))
            station = int.from_bytes(message[2:6], "big")
            if trigger and station != 0 or at < start + 1.9 or (at - start + 0.02) % 1 > 0.3:
                air.sendto(message, ("127.0.0.1", PORT))
        if page(PORT)["answered"] == 0:
            pytest.fail("no report was answered")
        assert json.loads(cluster.run("flags list", "--json").stdout)["flags"] == []


def test_a_gateway_with_a_wrong_clock_takes_fresh_messages_and_no_delayed_ones(tmp_path):
    street = Street(WITNESSES, [TRUCK], seconds=3)
    write_files(tmp_path, street)
    library = preloadable(tmp_path, SHIFTED_CLOCK)
    shifts = {PORT: 0, PORT + 1: 5, PORT + 2: -5}
    with (Cluster(tmp_path, tmp_path / "city.geojson", nodes=3) as cluster, Exchange(cluster) as exchange,
          socket.socket(type=socket.SOCK_DGRAM) as air):
        exchange.add_key("city", "--senders", tmp_path / "senders.csv", "--independent")
        for port, shift in shifts.items():
            right = exchange.gateway("city", port, healthy=False)
            right.terminate()
            assert right.wait() == 0
            exchange.start("env", f"LD_PRELOAD={library}", f"SHIFT={shift}", *right.args)
            eventually(lambda: page(port))

        def pages_after_playing(delay_s):
            for at, message in messages(tmp_path, street, time.time() - delay_s):
                time.sleep(max(0, at + delay_s - time.time()))
                for port in shifts:
                    air.sendto(message, ("127.0.0.1", port))
            time.sleep(0.5)
            return {port: page(port) for port in shifts}

        fresh, delayed = pages_after_playing(0), pages_after_playing(5)
        for port, shift in shifts.items():
            assert fresh[port]["answered"] > 0
            assert delayed[port]["clock_offset"] == pytest.approx(-shift, abs=0.15)
            assert delayed[port]["messages"]["reported"] == fresh[port]["messages"]["reported"]
            assert delayed[port]["messages"]["late"] > fresh[port]["messages"]["late"]
