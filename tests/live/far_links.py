"""A cluster whose nodes are far from each other, and near to the vehicles."""

import asyncio
import multiprocessing
import os
import socket
from contextlib import suppress

import precedence
from network import VEHICLES, WiredCluster, shell

NODE_PORT = 7400


async def carry(source, sink, delay_s):
    loop = asyncio.get_running_loop()
    with suppress(OSError):
        while data := await source.read(1 << 18):
            loop.call_later(delay_s, sink.write, data)
    loop.call_later(delay_s, sink.close)


async def relay(listener, host, delay_s):
    async def connect(from_caller, to_caller):
        try:
            from_called, to_called = await asyncio.open_connection(host, NODE_PORT)
        except OSError:
            return to_caller.close()
        to_caller.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        await asyncio.gather(carry(from_caller, to_called, delay_s), carry(from_called, to_caller, delay_s))

    await (await asyncio.start_server(connect, sock=listener)).serve_forever()


class FarCluster(WiredCluster):
    """Each node is called through a relay, which holds back what passes for half of the round trip."""

    def __init__(self, folder, city, nodes, round_trip_s):
        super().__init__(folder, city, nodes)
        self._delay_s = round_trip_s / 2
        self._relays = []

    def _lay_cables(self):
        super()._lay_cables()
        rules = "add table ip far; add chain ip far out { type nat hook output priority 0; };"
        for name in self.names:
            host = self._addresses[name]
            with socket.create_server((self._addresses[VEHICLES], 0)) as listener:
                self._relays.append(multiprocessing.Process(target=self._relay, args=(listener, host)))
                self._relays[-1].start()
                address = "{}:{}".format(*listener.getsockname())
            rules += f"add rule ip far out ip daddr {host} tcp dport {NODE_PORT} dnat to {address};"
        for name in self.names:
            with self.beside(name):
                shell(f"nft '{rules}'")

    def _relay(self, listener, host):
        os.setsid()
        precedence.set_for_session(os.getpid(), precedence.URGENT)
        asyncio.run(relay(listener, host, self._delay_s))

    def _stop_nodes(self):
        super()._stop_nodes()
        for process in self._relays:
            process.kill()
            process.join()
