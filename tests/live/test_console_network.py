"""The console in a real browser, behind a TLS proxy and on the small side of a partition."""

import contextlib
import http.client
import http.server
import ssl
import subprocess
import threading
from urllib.parse import urlsplit

import liars
from browser import console, open_page
from network import VEHICLES, WiredCluster

PREFIX = "/pilot"


@contextlib.contextmanager
def tls_proxy(address, folder):
    """Gives the console's address through it, under a path of its own."""
    inner = urlsplit(address)

    class Relay(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            with contextlib.closing(http.client.HTTPConnection(inner.netloc)) as upstream:
                upstream.request(self.command, self.path[len(PREFIX):], body or None, dict(self.headers))
                answer = upstream.getresponse()
                self.send_response_only(answer.status)
                for header in answer.getheaders():
                    self.send_header(*header)
                self.end_headers()
                self.wfile.write(answer.read())

        do_POST = do_GET

    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=proxy",
                    "-keyout", folder / "proxy.secret", "-out", folder / "proxy.pem"], check=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(folder / "proxy.pem", folder / "proxy.secret")
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Relay) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"https://127.0.0.1:{server.server_port}{PREFIX}/#{inner.fragment}"
        finally:
            server.shutdown()


def test_a_proxied_console_that_is_cut_off_with_one_node_says_so_and_decides_once_back(tmp_path, city):
    with WiredCluster(tmp_path, city, nodes=3) as cluster:
        liars.catch(cluster, ["bus"])
        with console(cluster.dir) as plain, tls_proxy(plain, tmp_path) as address, open_page(address) as page:
            page.shows("panel", "bus-1")
            assert urlsplit(plain).fragment not in page.browser.current_url
            with cluster.split(["n0", VEHICLES], ["n1", "n2"]):
                page.shows("troubles", "No answer from")
                page.shows("panel", "may be incomplete")
                page.shows("panel", "bus-1")
            cluster.settle()
            page.until(lambda _: not page.find("#troubles").is_displayed())
            page.click("bus-1")
            page.shows("panel", "IT CLAIMED")
            page.find("textarea").send_keys("on camera")
            page.click("Confirm")
            page.until(lambda _: liars.states(cluster) == {"bus-1": "confirmed"})
