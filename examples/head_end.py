#!/usr/bin/env python3
"""A head-end that polls its meters, and carries their reports and receipts without reading either. See docs/meshes.md.

    examples/head_end.py coap://GATEWAY:7300/r MAILBOX...

Each mailbox is a folder that stands for two byte strings in a meter: `request` and `response`. Replace `read` and
`write` with your own protocol's calls. It needs aiocoap.
"""

import asyncio
import sys
from pathlib import Path

import aiocoap

#: A gateway pursues a report for two minutes.
PATIENCE_S = 130


def read(mailbox: Path) -> bytes:
    return (mailbox / "request").read_bytes()


def write(mailbox: Path, response: bytes) -> None:
    (mailbox / "response").write_bytes(response)


async def post(client: aiocoap.Context, gateway: str, request: bytes) -> bytes:
    # A CoAP library has one confirmable request under way at a time, which would be three meters a second.
    message = aiocoap.Message(code=aiocoap.POST, uri=gateway, payload=request, transport_tuning=aiocoap.Unreliable())
    answer = await asyncio.wait_for(client.request(message).response_raising, PATIENCE_S)
    return bytes(answer.payload)


async def sweep(gateway: str, mailboxes: list[Path]) -> int:
    """Returns how many meters were given a response. The others keep their requests for the next sweep."""
    client, posts, answered = await aiocoap.Context.create_client_context(), {}, 0
    # Readings go first: each is passed on as soon as it is read, and no response is written until all have been read.
    for mailbox in mailboxes:
        try:
            posts[mailbox] = asyncio.create_task(post(client, gateway, await asyncio.to_thread(read, mailbox)))
        except OSError as error:
            print(f"{mailbox}: {error}", file=sys.stderr)
    for mailbox, posted in posts.items():
        try:
            await asyncio.to_thread(write, mailbox, await posted)
            answered += 1
        except (OSError, aiocoap.error.Error) as error:
            print(f"{mailbox}: {error!r}", file=sys.stderr)
    await client.shutdown()
    return answered


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    meters = [Path(word) for word in sys.argv[2:]]
    print(f"{asyncio.run(sweep(sys.argv[1], meters))} of {len(meters)} meters were given a response.")
