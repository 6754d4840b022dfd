#!/usr/bin/env python3
"""A head-end that polls its meters, and carries their reports and receipts without reading either. See docs/meshes.md.

    examples/head_end.py coap://GATEWAY:7300/r MAILBOX...

Each mailbox is a folder that stands for three byte strings in a meter: `request`, `response` and `handovers`. Replace
`read` and `write` with your own protocol's calls. It needs aiocoap.
"""

import asyncio
import struct
import sys
from pathlib import Path

import aiocoap

#: A gateway pursues a report for two minutes.
PATIENCE_S = 130
#: A request or its answer may be lost. To repeat one does no harm.
REPEAT_S = 3
#: These are from docs/wire-format.md.
VERSION, HANDOVER_REQUEST, PIECE_BYTES, PREDECESSOR = 4, 4, 1024, 1 << 30
WRONG_EPOCH = bytes([VERSION, 2, 6])


def read(mailbox: Path) -> bytes:
    return (mailbox / "request").read_bytes()


def write(mailbox: Path, name: str, content: bytes) -> None:
    (mailbox / name).write_bytes(content)


async def post(client: aiocoap.Context, gateway: str, request: bytes) -> bytes:
    # A CoAP library has one confirmable request under way at a time, which would be three meters a second.
    tuning = aiocoap.Unreliable()
    for _ in range(PATIENCE_S // REPEAT_S):
        message = aiocoap.Message(code=aiocoap.POST, uri=gateway, payload=request, transport_tuning=tuning)
        try:
            answer = await asyncio.wait_for(client.request(message).response_raising, REPEAT_S)
            return bytes(answer.payload)
        except TimeoutError:
            pass
        except aiocoap.error.NetworkError:
            await asyncio.sleep(REPEAT_S)
    raise TimeoutError


class Handovers:
    """Fetches each handover once in a sweep, however many meters lack it."""

    def __init__(self, client: aiocoap.Context, gateway: str) -> None:
        self.client, self.gateway = client, gateway
        self.known: dict[int, bytes] = {}

    async def lacking(self, request: bytes, response: bytes) -> bytes:
        """Those after the request's epoch. If that epoch is refused though none follows, it has yet to begin."""
        (epoch,) = struct.unpack_from("<I", request, 5 + 8 * request[3])
        later: list[bytes] = []
        while handover := await self.fetch(epoch + len(later) + 1):
            later.append(handover)
        if not later and response.startswith(WRONG_EPOCH):
            return await self.fetch(epoch + PREDECESSOR)
        return b"".join(later)

    async def fetch(self, epoch: int) -> bytes:
        if epoch not in self.known:
            # If this fails, the other meters' responses must not wait for it again.
            self.known[epoch], whole, total = b"", b"", 1
            while len(whole) < total:
                request = struct.pack("<BBII", VERSION, HANDOVER_REQUEST, epoch, len(whole)) + bytes(PIECE_BYTES)
                message = aiocoap.Message(code=aiocoap.POST, uri=self.gateway, payload=request)
                piece = (await self.client.request(message).response_raising).payload
                (total,) = struct.unpack_from("<I", piece, 2)
                whole += piece[10:]
            self.known[epoch] = whole[:total]
        return self.known[epoch]


async def sweep(gateway: str, mailboxes: list[Path]) -> int:
    """Returns how many meters were given a response. The others keep their requests for the next sweep."""
    client, posts, answered = await aiocoap.Context.create_client_context(), {}, 0
    # Readings go first: each is passed on as soon as it is read, and no response is written until all have been read.
    for mailbox in mailboxes:
        try:
            request = await asyncio.to_thread(read, mailbox)
            posts[mailbox] = request, asyncio.create_task(post(client, gateway, request))
        except OSError as error:
            print(f"{mailbox}: {error}", file=sys.stderr)
    handovers = Handovers(client, gateway)
    for mailbox, (request, posted) in posts.items():
        try:
            response = await posted
            await asyncio.to_thread(write, mailbox, "response", response)
            answered += 1
            if lacking := await handovers.lacking(request, response):
                await asyncio.to_thread(write, mailbox, "handovers", lacking)
        except (OSError, IndexError, struct.error, aiocoap.error.Error) as error:
            print(f"{mailbox}: {error!r}", file=sys.stderr)
    await client.shutdown()
    return answered


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    meters = [Path(word) for word in sys.argv[2:]]
    print(f"{asyncio.run(sweep(sys.argv[1], meters))} of {len(meters)} meters were given a response.")
