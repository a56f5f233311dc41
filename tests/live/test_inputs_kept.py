"""No command writes over a file that it reads."""

import ctypes
import json
import resource
import signal
import subprocess

import convoy
import pytest
from rig import PROGRAM, ROOT, harborline

TOWN = ROOT / "scenarios" / "town.toml"


@pytest.fixture
def reports(tmp_path):
    return convoy.write_reports(tmp_path / "day.jsonl", (0, 1))


def assert_kept(path, *command):
    before = path.read_bytes()
    done = harborline(*command, check=False)
    assert path.read_bytes() == before
    assert done.returncode == 2 and "also being read" in done.stderr


@pytest.mark.parametrize("command", [["replay"], ["calibrate", "--force"]], ids=["replay", "calibrate"])
def test_a_recording_and_its_city_are_kept_under_any_name(tmp_path, city, reports, command):
    (tmp_path / "soft").symlink_to(reports)
    (tmp_path / "hard").hardlink_to(reports)
    for kept, out in [(reports, reports), (reports, "soft"), (reports, "hard"), (city, city)]:
        assert_kept(kept, *command, "--city", city, "--reports", reports, "--out", tmp_path / out)


def test_a_recording_on_standard_input_is_kept(city, reports):
    size = reports.stat().st_size
    with reports.open() as given:
        command = [PROGRAM, "replay", "--city", city, "--reports", "-", "--out", reports]
        assert subprocess.run(command, stdin=given, capture_output=True).returncode == 2
    assert reports.stat().st_size == size


def test_drive_keeps_its_recording(trio, reports):
    assert_kept(reports, "drive", "--dir", trio.dir, "--reports", reports, "--out", reports)


def test_an_imported_map_is_kept(city):
    assert_kept(city, "city", "import", city, "--out", city)


def test_a_scenario_is_kept_and_two_outputs_share_no_file(tmp_path):
    scenario, out = tmp_path / "town.toml", tmp_path / "out"
    scenario.write_text(TOWN.read_text())
    simulate = ["simulate", "--scenario", scenario, "--duration", 1]
    assert_kept(scenario, *simulate, "--city", scenario)
    assert "two outputs" in harborline(*simulate, "--reports", out, "--truth", out, check=False).stderr
    harborline(*simulate, "--reports", "/dev/null", "--truth", "/dev/null")


@pytest.mark.parametrize(
    "command, name", [("drive", "vehicles.jsonl"), ("record", "vehicles.jsonl"), ("audit", "operator.key")]
)
def test_no_output_destroys_a_file_that_the_command_reads(trio, tmp_path, command, name):
    trio.run("enrol", "bus", "--out", tmp_path / "keys")
    reports = convoy.write_reports(tmp_path / "sent.jsonl", (0, 1))
    options = {"drive": ["--reports", reports], "record": ["--seconds", 1], "audit": []}[command]
    path = trio.dir / name
    before = path.read_bytes()
    trio.run(command, *options, "--out", path, check=False)
    is_kept = path.read_bytes().startswith(before)
    path.write_bytes(before)
    assert is_kept


def with_little_room(*arguments):
    def limit_files():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (100, 100))

    done = subprocess.run([PROGRAM, *arguments], preexec_fn=limit_files, capture_output=True, text=True)
    assert done.returncode == 2 and ("No space" in done.stderr or "too large" in done.stderr)


def test_a_model_that_is_updated_in_place_survives_a_failed_write(tmp_path):
    city, reports, model, link = (tmp_path / name for name in ("city", "reports", "model", "link"))
    harborline("simulate", "--scenario", TOWN, "--duration", 20, "--city", city, "--reports", reports)
    calibrate = ["calibrate", "--force", "--city", city, "--reports", reports]
    harborline(*calibrate, "--out", model)
    before = model.read_bytes()
    model.chmod(0o640)
    link.symlink_to(model)
    with_little_room(*calibrate, "--keep", model, "--out", link)
    assert model.read_bytes() == before
    harborline(*calibrate, "--keep", model, "--out", link)
    assert link.is_symlink() and model.stat().st_mode & 0o777 == 0o640
    assert sorted(tmp_path.iterdir()) == [city, link, model, reports]


def die_at_the_first_truncation():
    allow, kill = ctypes.c_uint32(0x7FFF0000), ctypes.c_uint32(0x80000000)
    seccomp = ctypes.CDLL("libseccomp.so.2")
    seccomp.seccomp_init.restype = ctypes.c_void_p
    rules = ctypes.c_void_p(seccomp.seccomp_init(allow))
    seccomp.seccomp_rule_add(rules, kill, seccomp.seccomp_syscall_resolve_name(b"ftruncate"), 0)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    assert seccomp.seccomp_load(rules) == 0


def test_a_model_that_is_updated_in_place_survives_a_crash(tmp_path):
    city, reports, model = (tmp_path / name for name in ("city", "reports", "model"))
    harborline("simulate", "--scenario", TOWN, "--duration", 20, "--city", city, "--reports", reports)
    calibrate = ["calibrate", "--force", "--city", city, "--reports", reports]
    harborline(*calibrate, "--out", model)
    whole = json.loads(model.read_text())
    model.write_text(json.dumps(whole, indent=8))  # So the new text is shorter.
    (tmp_path / "link").hardlink_to(model)  # So no new file can stand for it.
    command = [PROGRAM, *calibrate, "--keep", model, "--out", model]
    assert subprocess.run(command, preexec_fn=die_at_the_first_truncation).returncode == -signal.SIGSYS
    assert [json.loads(spare.read_text()) for spare in tmp_path.glob("model.*")] == [whole]


def test_an_earlier_output_is_replaced_in_one_step(tmp_path, city):
    network = tmp_path / "a.net.xml"
    network.write_text('<net><edge id="quay" shape="0,0 200,0"><lane/></edge></net>')
    before = city.read_bytes()
    with city.open("rb") as earlier:
        command = [PROGRAM, "city", "import", network, "--origin", "53,9", "--out", city]
        subprocess.run(command, preexec_fn=die_at_the_first_truncation)
        assert len(json.loads(city.read_text())["features"]) == 1
        assert earlier.read() == before


def test_an_earlier_city_survives_a_failed_import(tmp_path, city):
    network = tmp_path / "a.net.xml"
    network.write_text('<net><edge id="quay" shape="0,0 200,0"><lane/></edge></net>')
    before = city.read_bytes()
    with_little_room("city", "import", network, "--origin", "53,9", "--out", city)
    assert city.read_bytes() == before


def test_an_output_that_is_replaced_is_still_the_same_file(tmp_path):
    network, fresh, out, link = (tmp_path / name for name in ("a.net.xml", "fresh", "out", "link"))
    network.write_text('<net><edge id="quay" shape="0,0 200,0"><lane/></edge></net>')
    command = ["city", "import", network, "--origin", "53,9", "--out"]
    harborline(*command, fresh)
    out.touch()
    link.hardlink_to(out)
    for earlier in ("short", "long" * 10000):
        out.write_text(earlier)
        harborline(*command, out)
        assert out.samefile(link) and link.read_bytes() == fresh.read_bytes()
