"""A setting that a command does not name stays as it is."""

import json

import convoy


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

    trio.run("publish", "--city", other)
    assert "another map" in trio.run("up", "--city", city, "--nodes", 3).stderr
    assert "another map" not in trio.run("up", "--city", other).stderr
