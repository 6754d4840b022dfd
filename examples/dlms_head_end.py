#!/usr/bin/env python3
"""A head-end that visits each meter once by DLMS/COSEM, and carries its mailboxes unread. See docs/meshes.md.

Run it once in each polling period. It needs requests, and dlms-cosem 21.3.2.
If the gateway made its own certificate, name its ca.pem in REQUESTS_CA_BUNDLE.
"""

import argparse
import socket
import struct
import sys
import time
from collections.abc import Callable
from concurrent.futures import ALL_COMPLETED, FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from contextlib import suppress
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
MAILBOXES_MAX, MAILBOX_BYTES_MAX = 1000, 9233
# What a meter may send in one exchange, with the heads of small blocks.
EXCHANGE_BYTES_MAX = 4 * MAILBOX_BYTES_MAX
# A meter is waited for once, for the last of these. If it is slower, it joins a later round.
VISIT_S, ROUND_S_MIN, ROUND_S_MAX = 60, 0.2, 5
# The tags of a SET's requests and responses, each with an id that asks for an answer.
SET, SET_FIRST_BLOCK, SET_BLOCK = (bytes([0xC1, kind, 0xC1]) for kind in (1, 2, 3))
SET_DONE, SET_NEXT_BLOCK, SET_LAST_BLOCK = (bytes([0xC5, kind]) for kind in (1, 2, 3))


def octet_string(content: bytes) -> bytes:
    return bytes([dlms_data.OctetStringData.TAG]) + dlms_data.encode_variable_integer(len(content)) + content


class Transport(BlockingTcpTransport):
    bytes_left = 0

    def _recv_bytes(self, amount: int) -> bytes:
        """The library's would spin for ever on a meter that has hung up."""
        data, self.bytes_left = b"", self.bytes_left - amount
        if self.bytes_left < 0:
            raise ValueError("it sends more than a mailbox holds")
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
        self.transport.bytes_left = EXCHANGE_BYTES_MAX
        try:
            if answers is None:
                self.client.connect()
                self.client.dlms_connection.conformance.block_transfer_with_set_or_write = True
                self.client.associate()
            else:
                self.write(octet_string(answers))
            data = self.client.get(REQUESTS)
            if data[0] != dlms_data.OctetStringData.TAG:
                raise ValueError("its requests are no octet-string")
            if len(mailbox := bytes(utils.parse_as_dlms_data(data))) > MAILBOX_BYTES_MAX:
                raise ValueError("it sends more than a mailbox holds")
            if not mailbox:
                self.client.release_association()
            return mailbox
        except Exception as error:
            print(f"{self.address}: {error!r}", file=sys.stderr)
            return None

    def write(self, data: bytes) -> None:
        """Sets the answers, in blocks if they are longer than the meter takes at once. The library has no such SET."""
        target, room = ANSWERS.to_bytes() + b"\0", self.client.dlms_connection.max_pdu_size
        if len(request := SET + target + data) <= room:
            return self.expect(request, SET_DONE, b"\0")
        step = room - len(SET_FIRST_BLOCK + target) - 8
        if step < 1:
            raise ValueError("it takes too few bytes at once")
        for number, start in enumerate(range(0, len(data), step), 1):
            head = SET_BLOCK if start else SET_FIRST_BLOCK + target
            is_last, count = start + step >= len(data), number.to_bytes(4, "big")
            block = head + bytes([is_last]) + count + octet_string(data[start : start + step])[1:]
            self.expect(block, *((SET_LAST_BLOCK, b"\0" + count) if is_last else (SET_NEXT_BLOCK, count)))

    def expect(self, request: bytes, kind: bytes, result: bytes) -> None:
        response = self.transport.send(request)
        if (response[:2], response[3:]) != (kind, result):
            raise ValueError(f"it has not taken its answers: {response[:8].hex()}")

    def close(self) -> None:
        """This also ends an exchange that is under way."""
        if self.transport.tcp_socket:
            with suppress(OSError):
                self.transport.tcp_socket.shutdown(socket.SHUT_RDWR)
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
    with ThreadPoolExecutor(max(len(meters), 1)) as pool:
        busy: dict[Future[bytes | None], Meter] = {pool.submit(it.exchange, None): it for it in meters}
        awaited = list(busy)
        try:
            while busy and (began := time.monotonic()) < end:
                wait(awaited or busy, ROUND_S_MAX, ALL_COMPLETED if awaited else FIRST_COMPLETED)
                read, awaited = {busy.pop(it): it.result() for it in list(busy) if it.done()}, []
                emptied += sum(it == b"" for it in read.values())
                if full := {meter: it for meter in meters if (it := read.get(meter))}:
                    answers = carry(list(full.values()))
                    time.sleep(max(began + ROUND_S_MIN - time.monotonic(), 0))
                    awaited = [pool.submit(it.exchange, own) for it, own in zip(full, answers, strict=True)]
                    busy.update(zip(awaited, full, strict=True))
        finally:
            # A meter that is still being called has no socket yet, so this is repeated.
            while wait(busy, ROUND_S_MAX).not_done:
                for meter in busy.values():
                    meter.close()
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
