"""An object's id is given once, however briefly a leader lasts."""

import contextlib
import itertools
import signal
import time

import convoy
from client_kit import enrol, kit
from rig import Cluster

COUNTER_BITS = 28


def scenes_of(clients):
    """The vehicles take turns to report, and each report has a cyclist in a place of its own.

    The cyclists stand still. With no velocity, those of a slow machine's turns would pass for one that moves.
    """
    for turn in itertools.count():
        index, step = turn % len(clients), turn // len(clients)
        spot = (-25 + 10 * (step % 6), -45 + 10 * (step // 6 % 10))
        cyclist = kit.Detection(*spot, kit.Kind.CYCLIST, v_east=0, v_north=0)
        place = convoy.lat_lon(30 + 60 * index, 0)
        clients[index].submit(kit.Report(time.time(), *place, heading=90, speed=0, objects=[cyclist]))
        for _ in range(4):
            time.sleep(0.002)
            yield from filter(None, [client.read(timeout=0) for client in clients])


def test_two_takeovers_in_a_row_give_no_id_to_two_objects(tmp_path):
    with Cluster(tmp_path, convoy.write_city(tmp_path / "city.geojson", 1), nodes=5) as cluster:
        for attempt in range(4):
            cluster.run("up")
            cluster.settle()
            first = cluster.status()["regions"][0]
            with contextlib.ExitStack() as closer:
                keys = [enrol(cluster, tmp_path, f"car{attempt}-{index}") for index in range(8)]
                scenes = scenes_of([closer.enter_context(kit.Client(key)) for key in keys])
                list(itertools.islice(scenes, 50))
                cluster.signal(first["leader"], signal.SIGKILL)
                places, epochs = {}, []
                for scene in scenes:
                    epoch = scene.frame >> COUNTER_BITS
                    if scene.degraded or epoch <= first["epoch"]:
                        continue
                    if not epochs:
                        logs = {node: (cluster.folder(node) / "log").read_text() for node in cluster.names}
                        heir = next(node for node in logs if f"leads, in epoch {epoch}" in logs[node])
                        cluster.signal(heir, signal.SIGKILL)
                    epochs.append(epoch)
                    for one in scene.objects:
                        assert convoy.distance(vars(one), places.setdefault(one.id, place_of(one))) < 5
                    if sum(later > epochs[0] for later in epochs) > 30:
                        break


def place_of(one):
    return (one.lon - convoy.LON) * convoy.METRES_PER_LON, (one.lat - convoy.LAT) * convoy.METRES_PER_LAT
