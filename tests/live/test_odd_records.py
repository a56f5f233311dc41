"""Odd cases of the log, the archive and the lists of flags. Each has its file in journal/bugs."""

import os
import struct
import subprocess
import time
from dataclasses import replace

import pytest
from browser import console, open_page
from liars import catch, states
from recordings import write
from releases import released, start_upgraded
from rig import PROGRAM, Cluster
from sketch import Sketch, Thing, ring
from test_archive import archiving
from test_erasure import PAGE
from trial import end


def last_entry_in(log):
    """Its offset, in a file that is in its first turn."""
    data, last, offset = log.read_bytes(), None, 0
    while size := struct.unpack_from("<8xI", data, offset)[0]:
        last, offset = offset, offset - (12 + size) // -PAGE * PAGE
    return last


@pytest.mark.parametrize("trigger", [False, True])
def test_damage_from_before_the_way_back_is_noticed(tmp_path, city, trigger):
    old = released()
    with Cluster(tmp_path, city, nodes=1, program=old) as cluster:
        data = cluster.folder("n0") / "data"
        cluster.run("down")
        start_upgraded(cluster)
        cluster.run("down")
        entry = last_entry_in(data / "log.0")
        cluster.program = old if trigger else PROGRAM
        cluster.run("up")
        catch(cluster, ["tanker"], seconds=4.5)
        cluster.run("flags confirm", "tanker-1", "--reason", "on camera")
        end(cluster, "n0")
        with open(data / "log.0", "r+b") as log:
            log.seek(entry)
            log.write(b"rotten")
        cluster.program = PROGRAM
        cluster.run("up", "--timeout", 3, check=False)
        assert list(data.glob("damaged-*")) or states(cluster) == {"tanker-1": "confirmed"}


@pytest.mark.parametrize("trigger", [False, True])
def test_a_confirmed_flag_with_no_record_stays_confirmed(trio, tmp_path, trigger):
    catch(trio, ["tanker"], seconds=4.5)
    trio.run("flags confirm", "tanker-1", "--reason", "on camera")
    trio.run(*(["erase"] if trigger else ["revoke", "--vehicle"]), "tanker")
    trio.run("rekey", "tanker", "--out", tmp_path)
    assert states(trio) == {"tanker-1": "confirmed"}
    trio.run("flags hold", "tanker-1", "--reason", "until its sensor is replaced")
    assert states(trio) == {"tanker-1": "confirmed"}


@pytest.mark.parametrize("trigger", [False, True])
def test_a_typed_reason_stays_with_its_vehicle(trio, tmp_path, trigger):
    catch(trio, ["tanker", "bus"], seconds=4.5)
    trio.run("erase", "tanker")
    trio.run(*(["erase"] if trigger else ["revoke", "--vehicle"]), "bus")
    trio.run("rekey", "tanker", "--out", tmp_path)
    with console(trio.dir) as address, open_page(address) as page:
        page.click("Flag with no record")
        page.find("textarea").send_keys("a new sensor")
        # Both changes then reach the page at once, however slow the commands are.
        page.browser.set_network_conditions(offline=True, latency=0, throughput=-1)
        trio.run("rekey", "bus", "--out", tmp_path)
        trio.run("flags clear", "tanker-1", "--reason", "a colleague was first")
        time.sleep(2)
        page.browser.delete_network_conditions()
        page.until(lambda browser: "tanker" not in browser.current_url)
        assert "bus-1" not in page.browser.current_url


@pytest.mark.parametrize("trigger", [False, True])
def test_a_waiting_reader_does_not_stop_the_keeper_from_starting(trio, tmp_path, trigger):
    path, out = tmp_path / "archive", tmp_path / "reports"
    with archiving(trio, path):
        pass
    if trigger:
        os.mkfifo(out)
    show = [PROGRAM, "archive", "show", path, "--segment", "road-0", "--reports", out]
    keep = [PROGRAM, "archive", "keep", path, "--dir", trio.dir]
    with subprocess.Popen(show) as reader:
        time.sleep(1)
        with subprocess.Popen(keep, stderr=subprocess.PIPE, text=True) as keeper:
            said = keeper.stderr.readline()
            keeper.terminate()
        reader.kill()
    assert said == "archiving\n"


@pytest.mark.parametrize("trigger", [False, True])
def test_a_confirmed_flag_is_listed_as_unknown_in_an_outage(trio, tmp_path, trigger):
    catch(trio, ["tanker"], seconds=4.5)
    trio.run(*(["erase"] if trigger else ["revoke", "--vehicle"]), "tanker")
    trio.run("rekey", "tanker", "--out", tmp_path)
    trio.run("flags confirm", "tanker-1", "--reason", "on camera")
    with console(trio.dir) as address, open_page(address) as page:
        page.shows("panel", "tanker-1")
        trio.kill("n0", "n1")
        page.shows("panel", "This list may be incomplete")
        assert "tanker-1" in page.find("#panel").text


@pytest.mark.parametrize("trigger", [False, True])
def test_an_open_page_forgets_an_erased_witness_that_left_before_the_flag(trio, tmp_path, trigger):
    truck = Thing("truck", (100, 0))
    liar, *honest = ring(6, truck.place)

    def tells(second, seen):
        return [thing for thing in seen if thing is not truck or second < 2]

    sketch = Sketch([], seconds=6, stagger_s=0.001)
    sketch.things.append(truck)
    sketch.vehicles += [replace(liar, name="tanker", tells=tells), replace(honest.pop(), name="passer-by")]
    sketch.vehicles += honest
    reports = list(sketch.reports())
    leaves = reports[0]["t"] + (2.6 if trigger else 9)
    write(tmp_path / "sent", [one for one in reports if one["vehicle"] != "passer-by" or one["t"] < leaves])
    trio.drive(tmp_path / "sent", tmp_path / "log").finish()
    rewind = "arguments[0].value = 0; arguments[0].dispatchEvent(new Event('input'))"
    with console(trio.dir) as address, open_page(address) as page:

        def first_moment():
            page.browser.execute_script(rewind, page.find("#panel [type=range]"))
            return page.browser.page_source

        page.click("tanker-1")
        assert "passer-by" in first_moment()
        trio.run("erase", "passer-by")
        time.sleep(9)  # The console reads the flags every 5 s.
        assert "passer-by" not in first_moment()


@pytest.mark.parametrize("trigger", [False, True])
def test_an_export_goes_to_a_drop_folder(trio, tmp_path, trigger):
    folder = tmp_path / "auditors"
    folder.mkdir(0o300 if trigger else 0o700)
    as_a_user = ["setpriv", "--bounding-set", "-dac_override,-dac_read_search"] if os.getuid() == 0 else []
    if subprocess.run([*as_a_user, "true"]).returncode != 0:
        pytest.skip("root cannot give up its rights here")
    files = ["--out", folder / "audit.csv", "--evidence", folder / "evidence.jsonl"]
    done = subprocess.run([*as_a_user, PROGRAM, "audit", "--dir", trio.dir, *files], timeout=60)
    folder.chmod(0o700)
    assert done.returncode == 0 and (folder / "audit.csv").read_text()
