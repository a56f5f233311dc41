"""A gzipped input gives what the plain one gives, and any other compression is named."""

import bz2
import gzip
import lzma

import convoy
import pytest
from rig import harborline

NETWORK = '<net><edge id="quay" shape="0,0 200,0"><lane/></edge></net>'
ORIGIN = ("--origin", "53.54,9.97")


def packed(path, compress=gzip.compress):
    copy = path.with_name(path.name + ".gz")
    copy.write_bytes(compress(path.read_bytes()))
    return copy


@pytest.fixture
def network(tmp_path):
    (tmp_path / "a.net.xml").write_text(NETWORK)
    return tmp_path / "a.net.xml"


def test_a_gzipped_network_gives_the_same_city(network):
    files = network, packed(network)
    plain, unpacked = (harborline("city", "import", file, *ORIGIN).stdout for file in files)
    assert "quay" in plain and unpacked == plain


def test_a_gzipped_trace_and_its_types_give_the_same_truth(network, tmp_path):
    harborline("city", "import", network, *ORIGIN, "--out", tmp_path / "city")
    van = '<vehicle id="a" type="van" x="9.9701" y="53.54" angle="90" speed="0"/>'
    steps = "".join(f'<timestep time="{step / 10}">\n{van}\n</timestep>\n' for step in range(20))
    (tmp_path / "fcd").write_text(f"<fcd-export>\n{steps}</fcd-export>\n")
    (tmp_path / "types").write_text('<routes><vType id="van" length="7.25"/></routes>')
    for name in ("city", "fcd", "types"):
        packed(tmp_path / name)

    def truth(end):
        trace = f'city = "city{end}"\nfloating_cars = "fcd{end}"\nvehicle_types = ["types{end}"]\n'
        (tmp_path / "a.toml").write_text(f"duration_s = 1\n[trace]\n{trace}")
        return harborline("simulate", "--scenario", tmp_path / "a.toml", "--truth", "-").stdout

    assert "7.25" in truth("") and truth(".gz") == truth("")


def test_a_gzipped_recording_gives_the_same_log(city, tmp_path):
    reports = convoy.write_reports(tmp_path / "reports", (0, 3))
    replay = ("replay", "--city", city, "--out", "-", "--reports")
    plain, unpacked = (harborline(*replay, file).stdout for file in (reports, packed(reports)))
    assert "scene" in plain and unpacked == plain


@pytest.mark.parametrize("compress, cause", [
    (bz2.compress, "bzcat"), (lzma.compress, "xzcat"), (lambda text: gzip.compress(text)[:-12], "cut short"),
])
def test_what_cannot_be_unpacked_is_refused_with_the_cause(network, city, tmp_path, compress, cause):
    reports = convoy.write_reports(tmp_path / "reports", (0, 1))
    for command in (["city", "import", packed(network, compress), *ORIGIN],
                    ["replay", "--city", city, "--reports", packed(reports, compress), "--out", "-"]):
        refused = harborline(*command, check=False)
        assert refused.returncode == 2 and "it is compressed" in refused.stderr and cause in refused.stderr
