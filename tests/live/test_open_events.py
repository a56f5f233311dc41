"""Events of an alarm whose cause can no longer be seen, and a webhook that answers twice."""

import http.server
import json
import resource
import signal
import threading
from contextlib import suppress

import pytest
from exchange import Exchange
from rig import BASE_PORT, PROGRAM, eventually


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_the_alarm_of_a_failed_disk_lasts_while_its_node_is_silent(trio, tmp_path, trigger):
    def told(kind):
        lines = (tmp_path / "printed").read_text().split("\n")[:-1]
        return {(one["alarm"], one["subject"]) for one in map(json.loads, lines) if one["type"] == kind}

    silent = "n2" if trigger else "n1"
    with Exchange(trio) as beside, open(tmp_path / "printed", "w") as out:
        beside.start(PROGRAM, "flags", "list", "--follow", "--json", "--dir", trio.dir, stdout=out)
        resource.prlimit(trio.pid("n2"), resource.RLIMIT_FSIZE, (1, resource.RLIM_INFINITY))
        trio.run("enrol", "newcomer", "--out", tmp_path)
        eventually(lambda: ("disk_failed", "n2") in told("alarm"))
        trio.signal(silent, signal.SIGKILL)
        # One look gives both, and the end comes first.
        eventually(lambda: ("node_silent", silent) in told("alarm"))
    assert ("disk_failed", "n2") not in told("alarm_ended")


class Hook(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        self.server.ids.append(json.loads(self.rfile.read(int(self.headers["Content-Length"])))["id"])
        with suppress(ConnectionError):
            self.wfile.write(self.server.interim + b"HTTP/1.1 204 No Content\r\n\r\n")
        self.close_connection = True


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_webhook_may_say_continue_before_it_confirms(trio, tmp_path, trigger):
    with Exchange(trio) as beside, http.server.HTTPServer(("127.0.0.1", BASE_PORT + 58), Hook) as hook:
        hook.interim, hook.ids = b"HTTP/1.1 100 Continue\r\n\r\n" * trigger, []
        threading.Thread(target=hook.serve_forever, daemon=True).start()
        beside.callback(hook.shutdown)
        trio.kill("n1", "n2")
        beside.start(PROGRAM, "events", "--dir", trio.dir, "--state", tmp_path / "state",
                     "--history", "--webhook", f"http://127.0.0.1:{hook.server_port}/")
        eventually(lambda: len(hook.ids) >= 2)
    assert hook.ids[0] != hook.ids[1]
