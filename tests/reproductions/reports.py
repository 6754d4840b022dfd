"""Reports that real meters sign in advance, and that a script then sends when and how it likes."""

import os
import select
import socket
import struct
import time
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from launcher import ALL, Committee, faults, port, run, token, upload_port

# isort: split
import wire

# A request's token names its meter and its operator.
TOKEN = struct.Struct("<HB")


def wh(meter: int) -> int:
    return 1234 if meter == 7 else 100 + meter * 37 % 800


class Reports:
    """Those of interval 0. The meters sign by a clock that is ahead."""

    def __init__(self, committee: Committee, meters: Sequence[int]):
        clock = faults(clock_ahead_s=committee.ahead_s + max(0, committee.close(0) - committee.now()) + 0.01)

        def sign(m: int) -> wire.Parcel:
            run(f"gridsum-meter request --dir meter{m} --interval 0 --wh {wh(m)} --out meter{m}/request", True, **clock)
            return wire.parcel_of(Path(f"meter{m}/request").read_bytes())

        with ThreadPoolExecutor(4) as pool:
            self.parcels = dict(zip(meters, pool.map(sign, meters), strict=True))

    def send(self, meters: Sequence[int], wait_s: float = 0) -> dict[int, dict[int, str]]:
        """Sends each report to each operator in one datagram. Returns each meter's verdicts, by operator."""
        verdicts: dict[int, dict[int, str]] = {m: {} for m in meters}
        with socket.socket(type=socket.SOCK_DGRAM) as link:
            link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
            end = time.time() + wait_s
            for m in meters:
                for o in ALL:
                    payload = wire.report_request(self.parcels[m], o)
                    link.sendto(wire.coap_request(os.urandom(2), TOKEN.pack(m, o), payload), ("127.0.0.1", port(o)))
            while any(len(it) < len(ALL) for it in verdicts.values()):
                if not select.select([link], [], [], max(0, end - time.time()))[0]:
                    break
                asked, payload = wire.coap(link.recv(2000))
                if verdict := wire.verdict_of(payload):
                    m, o = TOKEN.unpack(asked)
                    verdicts[m][o] = verdict
        return verdicts

    def upload(self, meters: Sequence[int], operator: int, is_late: bool, is_cut: bool) -> socket.socket:
        """Returns the connection, which must stay open. An upload that is cut lacks its last byte."""
        body = wire.upload(0, is_late, [self.parcels[m] for m in meters], operator)
        head = f"POST /v1/reports HTTP/1.1\r\nhost: a\r\nauthorization: Bearer {token(operator)}\r\n"
        link = socket.create_connection(("127.0.0.1", upload_port(operator)))
        link.sendall(f"{head}content-length: {len(body)}\r\n\r\n".encode() + (body[:-1] if is_cut else body))
        return link

    def outcomes(self, seconds: float = 20) -> Counter[str]:
        """Asks until five operators have acked each report, or three have rejected it. Counts the outcomes."""
        outcomes, end = dict.fromkeys(self.parcels, "none"), time.time() + seconds
        while (waiting := [m for m, it in outcomes.items() if it == "none"]) and time.time() < end:
            for m, verdicts in self.send(waiting, wait_s=1).items():
                for verdict, count in Counter(verdicts.values()).items():
                    if count >= (wire.QUORUM if verdict == "saved" else wire.WITNESSES):
                        outcomes[m] = verdict
        return Counter(outcomes.values())
