"""Machines whose nodes are started again as the packaged systemd unit says."""

import configparser
import threading
import time

from machines import Machines
from precedence import start_urgently
from rig import ROOT

UNIT = configparser.ConfigParser(interpolation=None)
UNIT.read(ROOT / "packaging" / "harborline.service")
STAYS_DOWN = int(UNIT["Service"]["RestartPreventExitStatus"])
RESTART_S = int(UNIT["Service"]["RestartSec"].removesuffix("ms")) / 1000
NEXT = ROOT / "build" / "harborline-next"


class Supervised(Machines):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.installed = dict.fromkeys(self.names, self.program)
        self.exits = {name: [] for name in self.names}
        self._lock = threading.Lock()
        self._is_over = False

    def __exit__(self, *_):
        with self._lock:
            self._is_over = True
        super().__exit__()

    def install(self, program, *nodes):
        """That restarts nothing."""
        self.installed |= dict.fromkeys(nodes or self.names, program)

    def log(self, node):
        return (self.machine(node) / "log").read_text()

    def start(self, *nodes, environment=None):
        for node in nodes:
            with self._lock, open(self.machine(node) / "log", "a") as log:
                if self._is_over:
                    return
                command = [self.installed[node], "node", "--dir", self.machine(node)]
                process = start_urgently(command, stderr=log, env=environment, cwd=self.machine(node))
                self.processes[node] = process
            threading.Thread(target=self._supervise, args=(node, process, environment), daemon=True).start()

    def _supervise(self, node, process, environment):
        status = process.wait()
        if self._is_over:
            return
        self.exits[node].append(status)
        time.sleep(RESTART_S)
        if status != STAYS_DOWN and self.installed[node] and self.processes[node] is process:
            self.start(node, environment=environment)

    def switch_off(self, node):
        """Until it is given a program and started."""
        self.install(None, node)
        self.stop(node)
        time.sleep(2 * RESTART_S)
