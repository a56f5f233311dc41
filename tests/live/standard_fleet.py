"""A simulated town whose vehicles send standard messages, through a broker and a gateway."""

import contextlib

from exchange import BROKER, Exchange, page
from rig import BASE_PORT, PROGRAM, ROOT, Cluster, eventually, harborline, read_log


def weights_in(log):
    """Whether each vehicle had weight, at each version of its dossier. None may regain it."""
    entries = [entry for scene in log["scene"] for entry in scene["vehicles"] if entry["trust"] is not None]
    weights = {}
    for entry in sorted(entries, key=lambda entry: entry["version"]):
        weights.setdefault(entry["vehicle"], []).append(entry["trust"] >= 0.5)
    assert all(weighed == sorted(weighed, reverse=True) for weighed in weights.values())
    return weights


@contextlib.contextmanager
def town(folder, *options, program=PROGRAM, scenarios=ROOT / "scenarios"):
    """Yields a cluster, and a function that sends it a fleet of every format by the ways that it is given."""
    kit, city, port = folder / "kit", folder / "town.geojson", BASE_PORT + 50
    scenario = ("--scenario", scenarios / "town.toml", *options, "--kit", kit)
    speech = ("--formats", "cpm-cdd211,cpm-cdd241,sdsm,orange", "--pseudonym-life", 1)
    outputs = ("--city", city, "--reports", folder / "thinned.jsonl")
    harborline("simulate", *scenario, *speech, *outputs, program=program)
    addresses = {"udp": f"127.0.0.1:{port}", "mqtt": BROKER}

    def send(*ways):
        destinations = (f"--{way}={addresses[way]}" for way in ways)
        # Its verdict has deadlines, which a busy machine may miss.
        said = cluster.run("fleet", *scenario, *destinations, "--out", folder / "log", check=False)
        assert "Verdict" in said.stdout, said.stderr
        return read_log(folder / "log")

    with Cluster(folder, city, nodes=3, program=program) as cluster, Exchange(cluster) as exchange:
        exchange.broker()
        exchange.add_key("city", "--senders", kit / "senders.csv", "--independent")
        exchange.gateway("city", port, top='roots = ["kit/root.cert"]\nauthorities = ["kit/authority.cert"]',
                         tables=f'[[mqtt]]\nbroker = "{BROKER}"\ntopics = ["v2x/#"]')
        yield cluster, send


def bind(cluster):
    cluster.run("bind", "--csv", cluster.dir.parent / "kit" / "pseudonyms.csv", "--out", cluster.dir.parent)
    eventually(lambda: page(BASE_PORT + 50).get("bindings"))
