"""A setting that a command does not name stays as it is."""

import json

import convoy
from liars import catch, states


def test_a_publication_keeps_holding_every_flag_until_it_is_told_not_to(trio, city):
    trio.run("publish", "--hold-all-flags")
    trio.run("publish", "--city", city)
    convoy.catch_liars(trio)
    flags = json.loads(trio.run("flags list", "--json").stdout)["flags"]
    assert {flag["state"] for flag in flags} == {"held"}
    assert "may be worked off" not in trio.run("audit").stdout
    trio.run("publish", "--no-hold-all-flags")
    assert "may be worked off" in trio.run("audit").stdout


def test_a_vehicle_stays_thinned_until_it_is_said_not_to_be(trio, tmp_path):
    def thinned(command, *options):
        result = trio.run(command, "bus", *options, "--out", tmp_path, "--json")
        return json.loads(result.stdout)["vehicles"][0]["thinned"]

    assert thinned("enrol", "--thinned")
    assert thinned("enrol")
    assert thinned("rekey")
    assert not thinned("enrol", "--not-thinned")
    assert not thinned("rekey")


def test_up_never_ignores_another_model_map_or_size_in_silence(trio, city, tmp_path):
    trio.run("operators add", "maria", "--out", tmp_path / "maria")
    other, model = tmp_path / "other.geojson", tmp_path / "model.json"
    other.write_text(city.read_text().replace("road-5", "new-road"))
    model.write_text("this is not a model")
    for option in (["--sensor-model", model], ["--city", other], ["--nodes", 5]):
        assert trio.run("up", *option, check=False).returncode == 2

    bridged = json.loads(city.read_text())
    bridged["features"][0]["properties"]["bridge"] = "yes"
    (tmp_path / "bridged.geojson").write_text(json.dumps(bridged))
    assert "another map" in trio.run("up", "--city", tmp_path / "bridged.geojson").stderr

    trio.run("publish", "--city", other)
    assert "another map" in trio.run("up", "--city", city, "--nodes", 3).stderr
    assert "another map" not in trio.run("up", "--city", other).stderr


def test_an_empty_value_does_not_pass_for_an_option_that_was_left_out(trio):
    catch(trio, ["bus", "van"])
    for option in ("--vehicle", "--group", "--make", "--segment"):
        result = trio.run("flags clear", option, "", "--open", "--reason", "why", check=False)
        assert result.returncode == 2 and f"{option} was given an empty value" in result.stderr
    assert "cleared" not in states(trio).values()
    for command, option in (("revoke", "--node"), ("revoke", "--operator"), ("publish", "--sensor-model")):
        assert trio.run(command, option, "", check=False).returncode == 2


def test_rekeying_from_a_list_keeps_what_its_blank_cells_leave_unsaid(trio, tmp_path):
    def rekeyed(*arguments):
        (bus,) = json.loads(trio.run("rekey", *arguments, "--out", tmp_path, "--json").stdout)["vehicles"]
        return bus["group"], bus["make"], bus["thinned"]

    trio.run("enrol", "bus", "--group", "transit", "--make", "acme", "--thinned", "--out", tmp_path)
    listing = tmp_path / "stolen.csv"
    listing.write_text("name,group,make,thinned\nbus,,,\n")
    assert rekeyed("--csv", listing) == ("transit", "acme", True)
    assert rekeyed("bus", "--group", "") == ("", "acme", True)
