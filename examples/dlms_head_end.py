#!/usr/bin/env python3
"""A head-end that visits each meter once by DLMS/COSEM, and carries its mailboxes unread. See docs/meshes.md.

Run it once in each polling period. It needs requests, and dlms-cosem 21.3.2.
If the gateway made its own certificate, name its ca.pem in REQUESTS_CA_BUNDLE.
"""

import argparse
import struct
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import requests
from dlms_cosem import cosem, dlms_data, enumerations, utils
from dlms_cosem.clients.blocking_tcp_transport import BlockingTcpTransport
from dlms_cosem.clients.dlms_client import DlmsClient

REQUESTS, ANSWERS = (
    cosem.CosemAttribute(enumerations.CosemInterface.DATA, cosem.Obis(0, 0, 128, 71, e), 2) for e in (0, 1)
)
CLIENT, SERVER = 16, 1
MAILBOXES_MAX = 1000
VISIT_S, ROUND_S_MIN = 60, 0.2


def octet_string(content: bytes) -> bytes:
    return bytes([dlms_data.OctetStringData.TAG]) + dlms_data.encode_variable_integer(len(content)) + content


class Transport(BlockingTcpTransport):
    def _recv_bytes(self, amount: int) -> bytes:
        """The library's would spin for ever on a meter that has hung up."""
        data = b""
        while len(data) < amount:
            if not (more := self.tcp_socket.recv(amount - len(data))):
                raise ConnectionResetError
            data += more
        return data


class Meter:
    def __init__(self, address: str) -> None:
        host, _, port = address.rpartition(":")
        self.address, self.transport = address, Transport(host, int(port), CLIENT, SERVER)
        self.client = DlmsClient(CLIENT, SERVER, self.transport)

    def exchange(self, answers: bytes | None) -> bytes | None:
        """Writes the answers, if any, and reads the requests. Gives `None` if the meter fails."""
        try:
            if answers is None:
                self.client.connect()
                self.client.associate()
            else:
                self.client.set(ANSWERS, octet_string(answers))
            mailbox = bytes(utils.parse_as_dlms_data(self.client.get(REQUESTS)))
            if not mailbox:
                self.client.release_association()
            return mailbox
        except Exception as error:
            print(f"{self.address}: {error!r}", file=sys.stderr)
            return None

    def close(self) -> None:
        if self.transport.tcp_socket:
            self.transport.tcp_socket.close()


def post(gateway: str, mailboxes: list[bytes], token: str | None = None) -> list[bytes]:
    """If the gateway fails, each meter is given one byte that says nothing, and repeats its requests."""
    body, answers = b"".join(struct.pack("<H", len(it)) + it for it in mailboxes), []
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    try:
        response = requests.post(f"{gateway}/v1/mailboxes", body, headers=headers, timeout=30)
        if response.status_code in (401, 403):
            sys.exit(f"{gateway} wants a --token-file that may upload: {response.text}")
        response.raise_for_status()
    except requests.RequestException as error:
        print(error, file=sys.stderr)
        return [b"\0"] * len(mailboxes)
    offset = 0
    for _ in mailboxes:
        (length,) = struct.unpack_from("<H", response.content, offset)
        answers.append(response.content[offset + 2 : offset + 2 + length])
        offset += 2 + length
    return answers


def visit(addresses: list[str], carry: Callable[[list[bytes]], list[bytes]], longest_s: float = VISIT_S) -> int:
    """Visits these meters side by side, and returns how many were left with an empty mailbox."""
    meters, end, emptied = [Meter(it) for it in addresses], time.monotonic() + longest_s, 0
    waiting: dict[Meter, bytes | None] = dict.fromkeys(meters)
    with ThreadPoolExecutor(100) as pool:
        while waiting and (began := time.monotonic()) < end:
            read = dict(zip(waiting, pool.map(Meter.exchange, waiting, waiting.values()), strict=True))
            emptied += sum(it == b"" for it in read.values())
            full = {meter: it for meter, it in read.items() if it}
            waiting = dict(zip(full, carry(list(full.values())), strict=True)) if full else {}
            time.sleep(max(began + ROUND_S_MIN - time.monotonic(), 0) if waiting else 0)
    for meter in meters:
        meter.close()
    return emptied


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("gateway", metavar="http://GATEWAY:7300")
    parser.add_argument("fleet", metavar="HOST:PORT", nargs="+")
    parser.add_argument("--token-file", type=Path, help="from `gridsum token --may-upload`, if the gateway wants one")
    args = parser.parse_args()
    token = args.token_file and args.token_file.read_text().strip()
    fleet, to_gateway = args.fleet, partial(post, args.gateway.rstrip("/"), token=token)
    done = sum(visit(fleet[first : first + MAILBOXES_MAX], to_gateway) for first in range(0, len(fleet), MAILBOXES_MAX))
    print(f"{done} of {len(fleet)} meters have nothing more to send.")
    sys.exit(done < len(fleet))
