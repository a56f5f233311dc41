"""Events reach a webhook, an MQTT topic and `flags list --follow`, and the console's API is as it says."""

import http.server
import json
import re
import subprocess
import threading
import urllib.error
import urllib.parse
import urllib.request

import convoy
import jsonschema
import liars
import pytest
import yaml
from browser import console
from exchange import BROKER, BROKER_PORT, Exchange
from rig import BASE_PORT, DIRECT, PROGRAM, ROOT, Cluster, eventually
from test_archive import archiving

API = yaml.safe_load((ROOT / "src/tools/console/web/openapi.yaml").read_text())


def check(value, schema):
    jsonschema.Draft202012Validator(schema | {"components": API["components"]}).validate(value)
    return value


def checked_event(text):
    event = check(json.loads(text), {"$ref": "#/components/schemas/Event"})
    assert event.keys() <= API["components"]["schemas"]["Event"]["properties"].keys()
    return event


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("events")
    with Cluster(folder, convoy.write_city(folder / "city.geojson"), nodes=1) as running:
        with liars.street_with_a_liar(running):
            eventually(lambda: "liar-1" in running.run("flags list", check=False).stdout, 60)
            yield running


class Hook(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        status = self.server.status
        body = self.rfile.read(int(self.headers["Content-Length"]))
        self.server.calls.append((status, self.path, self.headers["Authorization"], body))
        self.send_response(status)
        self.end_headers()


def has_all(events):
    kinds = {event.get("decision", event["type"]) for event in events if event.get("vehicle") == "liar"}
    return kinds >= {"flag", "weight_lost", "confirmed"}


def test_events_arrive_though_the_relay_and_its_receiver_fail(cluster, tmp_path):
    (tmp_path / "token").write_bytes(b"\xef\xbb\xbfs3cret\r\n")
    (tmp_path / "mqtt.toml").write_text(f'broker = "{BROKER}"\ntopic = "city/events"\n')
    with Exchange(cluster) as beside, http.server.HTTPServer(("127.0.0.1", BASE_PORT + 58), Hook) as hook:
        hook.status, hook.calls = 503, []
        threading.Thread(target=hook.serve_forever, daemon=True).start()
        beside.callback(hook.shutdown)

        def relay(state, *options):
            command = [PROGRAM, "events", "--dir", cluster.dir, "--state", tmp_path / state]
            return beside.start(*command, *options)

        def taken(status):
            return [checked_event(call[3]) for call in hook.calls if call[0] == status]

        url = f"http://127.0.0.1:{hook.server_port}/a?b=c"
        to_hook = ["--webhook", url, "--token-file", tmp_path / "token"]
        first = relay("hook", *to_hook, "--history")
        refused = eventually(lambda: taken(503), 60)[0]
        first.kill()
        first.wait()
        confirm = ("flags confirm", "liar-1", "--reason", "seen")
        eventually(lambda: cluster.run(*confirm, check=False).returncode == 0, 60)
        hook.status = 204
        relay("hook", *to_hook)

        beside.broker()
        session = ["-i", "test", "-c", "-q", "1"]
        subscribing = ["-h", "127.0.0.1", "-p", str(BROKER_PORT), "-t", "city/events", *session]
        subprocess.run(["mosquitto_sub", *subscribing, "-E"], check=True)
        relay("mqtt", "--mqtt", tmp_path / "mqtt.toml", "--history")
        published = beside.subscribe("city/events", *session)
        with open(tmp_path / "printed", "w") as out:
            beside.start(PROGRAM, "flags", "list", "--follow", "--json", "--dir", cluster.dir, stdout=out)

        def printed():
            return [checked_event(line) for line in (tmp_path / "printed").read_text().split("\n")[:-1]]

        for events in (lambda: taken(204), published, printed):
            eventually(lambda: has_all(events()), 60)
            # A flag's id is the same from every relay. That of a loss of weight has the time it was seen.
            assert refused["type"] != "flag" or refused["id"] in {event["id"] for event in events()}
        assert refused["id"] in {event["id"] for event in taken(204)}
        assert {call[1:3] for call in hook.calls} == {("/a?b=c", "Bearer s3cret")}


def call(address, path, body=None, status=200, **query):
    """The answer, which must be as the description has it. Nothing if the status is another."""
    root, secret = address.split("#")
    operation = API["paths"][path]["get" if body is None else "post"]
    assert query.keys() == {parameter["name"] for parameter in operation.get("parameters", [])}
    if body:
        check(body, operation["requestBody"]["content"]["application/json"]["schema"])
    url = f"{root}api{path}?{urllib.parse.urlencode(query)}"
    headers = {"Authorization": f"Bearer {secret}"}
    request = urllib.request.Request(url, body and json.dumps(body).encode(), headers)
    try:
        answer = DIRECT.open(request, timeout=60)
    except urllib.error.HTTPError as refusal:
        answer = refusal
    with answer:
        described = operation["responses"].get(str(answer.status), API["components"]["responses"]["Refusal"])
        kind = answer.headers.get_content_type()
        value = answer.read().decode() if kind == "text/csv" else json.load(answer)
        check(value, described["content"][kind]["schema"])
        return value if answer.status == status else None


def test_every_answer_of_the_console_is_as_its_description_says(cluster, tmp_path):
    archive = tmp_path / "archive"
    with archiving(cluster, archive), console(cluster.dir, "--archive", archive) as address:
        def answered(path, body=None, part=lambda answer: answer, **query):
            asked.add(path)
            return eventually(lambda: (answer := call(address, path, body, **query)) and part(answer), 60)

        asked = {"/erased"}
        assert call(address, "/erased", text="liar") is False
        for path in ("/overview", "/city", "/audit"):
            answered(path)
        answered("/flags", part=lambda answer: answer["flags"])
        answered("/standings", part=lambda answer: answer["vehicles"])
        answered("/scenes", regions=0)
        answered("/evidence", flag="liar-1")
        answered("/dossier", vehicle="liar")
        answered("/vehicles", search="lia")
        answered("/decide", {"decision": "confirmed", "flags": ["liar-1"], "reason": "seen"})
        answered("/past", regions=0, time=answered("/archive")["to"] - 1)
        assert asked == API["paths"].keys()
        assert call(address, "/dossier", status=400, vehicle="nobody")
        assert call(address + "0", "/flags", status=401)
        assert yaml.safe_load(DIRECT.open(address.split("#")[0] + "openapi.yaml")) == API


def test_the_description_has_every_request_that_the_console_answers():
    source = (ROOT / "src/tools/console/api.cpp").read_text()
    assert set(re.findall(r'[" ]/api(/\w+)"', source)) == API["paths"].keys()
