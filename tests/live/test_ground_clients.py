"""Clients, the gateway's listeners and the console read from a running cluster which ground is clear."""

import json
import subprocess
import time

import convoy
import pytest
from browser import console, open_page
from client_kit import enrol, kit
from exchange import BROKER, Exchange
from machines import is_served_with_library_of
from releases import released
from rig import BASE_PORT, eventually, harborline
from test_borne_out_clients import TRUCK, compiled, watched
from test_console_page import address_of
from test_ground import most_in

READER = (1150, 0)
CROSSING = [convoy.lat_lon(*corner) for corner in ((1238, -8), (1242, -8), (1242, -4), (1238, -4))]
UNWATCHED = [convoy.lat_lon(1100, 0)]

C_READER = r"""
#include <harborline/client.h>
#include <stdlib.h>
#include <time.h>
int main(int argc, char** argv) {
  struct hl_client* client = hl_open_asking(argv[1], NULL, HL_ASK_GROUND);
  const struct hl_place line[] = {{atof(argv[2]), atof(argv[3])}, {atof(argv[4]), atof(argv[5])}};
  for (int tries = 0; tries < 300; ++tries) {
    struct hl_report report = hl_default_report();
    struct timespec now;
    timespec_get(&now, TIME_UTC);
    report.time = now.tv_sec + now.tv_nsec * 1e-9;
    report.lat = line[0].lat;
    report.lon = line[0].lon - 0.001;
    report.range = 0;
    hl_submit(client, &report);
    const struct hl_scene* scene = hl_read(client, 0.1);
    if (scene != NULL && hl_is_clear(scene, line, 2) && hl_witnesses_at(scene, line[0].lat, line[0].lon) >= 2)
      return hl_is_clear(scene, NULL, 0);
    hl_free(hl_read(client, 0.1));
  }
  return 1;
}
"""
CXX_READER = r"""
#include <thread>
#include "client/client.h"
using namespace harborline;
int main(int, char** argv) {
  client::Client client(argv[1], {.ground = true});
  const std::vector<LatLon> line{{atof(argv[2]), atof(argv[3])}, {atof(argv[4]), atof(argv[5])}};
  for (int tries = 0; tries < 300; ++tries) {
    const auto now = std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now());
    client.submit({.measured = WallTime{now.time_since_epoch()},
                   .position = {line[0].lat, line[0].lon - 0.001}, .range_m = 0});
    const auto scene = client.read(100ms);
    if (scene && scene->is_clear(line) && scene->witnesses_at(line[0]) >= 2) return 0;
    std::this_thread::sleep_for(100ms);
  }
  return 1;
}
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with watched(tmp_path_factory.mktemp("ground")) as running:
        yield running


def scene_for(client):
    """No scene may call the truck's ground clear, or ground that nobody sees, or any if it is marked."""
    client.submit(kit.Report(time.time(), *convoy.lat_lon(*READER), range=0))
    scene = client.read(timeout=0.15)
    if scene:
        assert not scene.is_clear([convoy.lat_lon(*TRUCK)]) and not scene.is_clear(UNWATCHED)
        assert not ((scene.degraded or scene.truncated) and scene.is_clear(CROSSING))
    return scene


def clear_scene(client, above=0):
    def clear():
        scene = scene_for(client)
        return scene and scene.frame > above and scene.is_clear(CROSSING) and scene

    return eventually(clear)


def scene_with_the_truck(client):
    return eventually(lambda: (one := scene_for(client)) and len(one.objects) > 3 and one)


def test_python_reads_it_while_the_scene_is_fresh(cluster, tmp_path):
    with kit.Client(enrol(cluster, tmp_path, "asker"), ground=True) as client:
        scene = clear_scene(client)
        eventually(lambda: (one := scene_for(client)) and one.witnesses_at(*convoy.lat_lon(1260, -5)) == 2)
        eventually(lambda: (one := scene_for(client)) and one.witnesses_at(*convoy.lat_lon(1205, 8)) == 1)
        assert not scene.is_clear([(float("nan"), 10)]) and not scene.is_clear([(500, 10)])
        eventually(lambda: scene.stale)
        assert not scene.is_clear(CROSSING) and scene.witnesses_at(*CROSSING[0]) == 0


def test_nothing_is_clear_for_a_client_that_does_not_ask(cluster, tmp_path):
    with kit.Client(enrol(cluster, tmp_path, "plain")) as client:
        assert not scene_with_the_truck(client).is_clear(CROSSING)


def test_the_library_of_the_last_release_is_served_beside_one_that_asks(cluster, tmp_path):
    with kit.Client(enrol(cluster, tmp_path, "new"), ground=True) as client:
        clear_scene(client)
        assert is_served_with_library_of(released(), enrol(cluster, tmp_path, "old"))


@pytest.mark.parametrize("compiler, name, source", [
    (["cc", "-std=c11"], "reader.c", C_READER), (["c++", "-std=c++20"], "reader.cpp", CXX_READER),
], ids=["c", "c++"])
def test_a_compiled_program_reads_it(cluster, tmp_path, compiler, name, source):
    program, key = compiled(tmp_path, compiler, name, source), enrol(cluster, tmp_path, tmp_path.name)
    assert subprocess.run([program, key, *map(str, CROSSING[0] + CROSSING[2])]).returncode == 0


def test_the_gateway_publishes_it_only_where_it_is_asked_to(cluster):
    tables = "".join(f'[[scenes]]\nbroker = "{BROKER}"\ntopic = "out/{topic}/{{segment}}"\n{key}\n'
                     for topic, key in (("with", "ground = true"), ("without", "")))
    with Exchange(cluster) as exchange:
        exchange.broker()
        heard = exchange.subscribe("out/#")
        exchange.add_key("city", "--no-senders")
        exchange.gateway("city", BASE_PORT + 50, tables=tables)
        eventually(lambda: any("ground" in scene and most_in(scene) == 3 for scene in heard()))
        scenes = eventually(lambda: [one for one in heard() if one["topic"].startswith("out/without/")])
        assert not any("ground" in scene for scene in scenes)


def test_the_console_paints_it(cluster):
    faint_green = """
        const canvas = document.querySelector(".scene-canvas");
        if (canvas.width * canvas.height == 0) return 0;  // It has drawn nothing yet.
        const {data} = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
        return data.filter((alpha, at) => at % 4 == 3 && alpha == 51 && data[at - 2] > data[at - 3]).length"""
    with console(cluster.dir) as address, open_page(address) as page:
        region = eventually(lambda: cluster.segment("road-2")["region"])
        page.shows("operator", "admin")
        page.browser.get(address_of(page, f"/region?name={region}"))
        page.shows("legend", "Clear")
        page.until(lambda _: page.browser.execute_script(faint_green) > 200)


def test_it_returns_after_a_takeover_and_is_never_wrong_meanwhile(cluster, tmp_path):
    with kit.Client(enrol(cluster, tmp_path, "through"), ground=True) as client:
        frame = clear_scene(client).frame
        cluster.kill(eventually(lambda: cluster.segment("road-2")["leader"]))
        clear_scene(client, above=frame + 2**16)
    cluster.run("up")
    cluster.settle()


def test_drive_logs_it(cluster, tmp_path):
    reports = convoy.write_reports(tmp_path / "reports", (0, 8))
    scenes = cluster.drive(reports, tmp_path / "log", "--ground").finish()["scene"]
    assert all("ground" in scene for scene in scenes) and max(map(most_in, scenes)) >= 2
    checked = harborline("check", "--city", cluster.dir.parent / "city.geojson", "--log", tmp_path / "log",
                         "--json", check=False)
    assert json.loads(checked.stdout)["breaches"]["false_ground"]["count"] == 0
