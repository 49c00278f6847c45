"""A process through which every link between two nodes passes, so that it can be cut.

The first line of input lists [caller, callee, address to listen on, the callee's real address, seconds of delay]. Each later line
gives three lists of [from, to]: where bytes are now held back, connections are reset, and new ones hang and then fail.

A link that is listed with the folders of its two ends as well is tapped: we speak to each end with the other's key, and note
the deadline of each `Lock` in the sender's folder.
"""

import asyncio
import collections
import functools
import json
import pathlib
import random
import ssl
import sys

sys.dont_write_bytecode = True
import schema
import wire

LOCK = schema.encode("Envelope", dict(lock={}))[:-1]  # How one begins.
ends, held, reset, barred = set(), set(), set(), set()


@functools.cache
def posing(folder, side):
    return wire.tls_context(pathlib.Path(folder), side)


class End(asyncio.Protocol):
    def __init__(self, way, delay, other=None, target=None, folders=()):
        self.way, self.delay, self.other, self.target, self.folders = way, delay, other, target, folders
        self.flying, self.unread = collections.deque(), b""

    def connection_made(self, transport):
        self.transport = transport
        ends.add(self)
        if self.other:
            self.other.other = self
            self.other.obey()
        elif self.way in barred:
            asyncio.get_running_loop().call_later(random.random(), transport.abort)
        elif self.way not in reset:
            self.dialling = asyncio.create_task(self.dial())
        self.obey()

    async def dial(self):
        try:
            await asyncio.get_running_loop().create_connection(lambda: End(self.way[::-1], self.delay, self, folders=self.folders[::-1]), *self.target,
                                                               ssl=posing(self.folders[0], ssl.PROTOCOL_TLS_CLIENT) if self.folders else None)
        except OSError:
            self.transport.abort()

    def obey(self):
        if self.way in reset or self.other and self.other not in ends:
            self.transport.abort()
        elif self.way in held or not self.other:
            self.transport.pause_reading()
        else:
            self.transport.resume_reading()

    def overhear(self, data):
        self.unread += data
        while len(self.unread) >= (end := 4 + int.from_bytes(self.unread[:4], "big")):
            message, self.unread = self.unread[4:end], self.unread[end:]
            if message.startswith(LOCK):
                with open(pathlib.Path(self.folders[0], "locks"), "a") as file:
                    print(schema.reader("Envelope")(message)["lock"]["terms"]["deadline"], file=file)

    def data_received(self, data):
        if self.folders:
            self.overhear(data)
        self.flying.append(data)
        asyncio.get_running_loop().call_later(self.delay, self.arrive) if self.delay else self.arrive()

    def arrive(self):
        data = self.flying.popleft()
        if not self.other.transport.is_closing():
            self.other.transport.write(data)

    def connection_lost(self, _):
        ends.discard(self)
        if self.other:
            asyncio.get_running_loop().call_later(self.delay, self.other.transport.close)


async def main():
    global held, reset, barred
    loop = asyncio.get_running_loop()
    for caller, callee, listen, target, delay, *folders in json.loads(sys.stdin.readline()):
        await loop.create_server(lambda w=(caller, callee), d=delay, t=target.split(":"), f=folders: End(w, d, target=t, folders=f), *listen.split(":"),
                                 ssl=posing(folders[1], ssl.PROTOCOL_TLS_SERVER) if folders else None)
    print("ready", flush=True)
    while line := await asyncio.to_thread(sys.stdin.readline):
        held, reset, barred = ({tuple(way) for way in ways} for ways in json.loads(line))
        for end in list(ends):
            end.obey()


asyncio.run(main())
