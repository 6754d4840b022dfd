"""P1 ports over TCP, and real `gridsum-meter` daemons that read them."""

import contextlib
import datetime
import re
import socket
import threading
import time
from collections.abc import Callable, Iterable

from launcher import HERE, WORK, start

FIRST_PORT = 8000


def _crc_entry(value: int) -> int:
    for _ in range(8):
        value = value >> 1 ^ 0xA001 * (value & 1)
    return value


CRC_TABLE = [_crc_entry(byte) for byte in range(256)]


def telegram(template: str, values: dict[str, str]) -> bytes:
    """One of the project's real telegrams, with other values in some lines, and the checksum that these give."""
    text, _, checksum = (HERE.parent / "data/p1" / template).read_bytes().decode().rpartition("!")
    for code, value in values.items():
        text, count = re.subn(rf"(?m)^{re.escape(code)}\(.*\)", f"{code}({value})", text)
        assert count == 1, code
    body, crc = (text + "!").encode(), 0
    for byte in body:
        crc = crc >> 8 ^ CRC_TABLE[(crc ^ byte) & 255]
    return body + (b"%04X" % crc if checksum.strip() else b"") + b"\r\n"


def kwh(wh: int) -> str:
    return f"{wh // 1000:06}.{wh % 1000:03}*kWh"


def timestamp(moment: float) -> str:
    return datetime.datetime.fromtimestamp(moment + 3600, datetime.UTC).strftime("%y%m%d%H%M%SW")


def serve(meters: Iterable[int], make: Callable[[int, int], bytes], seconds: int = 900) -> None:
    """Meter m's port sends `make(m, now)` every second."""
    servers = {m: socket.create_server(("127.0.0.1", FIRST_PORT + m)) for m in meters}
    for server in servers.values():
        server.setblocking(False)

    def send() -> None:
        links = {}
        for _ in range(seconds):
            time.sleep(1.1 - time.time() % 1)
            now = int(time.time())
            for m, server in servers.items():
                with contextlib.suppress(BlockingIOError):
                    links[m] = server.accept()[0]
                with contextlib.suppress(KeyError, OSError):
                    links[m].sendall(make(m, now))

    threading.Thread(target=send, daemon=True).start()


def start_meter(meter: int, options: str, **env: str) -> None:
    # Without a folder in memory, a meter keeps a file in /dev/shm, which outlives the script.
    memory = WORK / f"run-meter{meter}"
    memory.mkdir(0o700)
    line = f"gridsum-meter run --dir meter{meter} --tcp 127.0.0.1:{FIRST_PORT + meter} {options}"
    start(f"meter{meter}", line, RUNTIME_DIRECTORY=str(memory), **env)
