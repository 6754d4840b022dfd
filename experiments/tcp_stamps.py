"""Whether the kernel's receive stamps can date an upload that lay unread in its socket. See journal/upload-stamps.md.

An upload is sent over the loopback, 0.1 s pass, and then its sender does one more thing. Only then is it read.
"""

import socket
import struct
import time
from collections.abc import Callable

SO_TIMESTAMP = 29
TRIES = 20
UPLOAD_BYTES = 20_000
AFTERWARDS: dict[str, Callable[[socket.socket], object]] = {
    "nothing": lambda sender: None,
    "a ping": lambda sender: sender.send(bytes(17)),
    "it closes, or its process ends": socket.socket.close,
}


def looks_late(listener: socket.socket, afterwards: Callable[[socket.socket], object]) -> bool:
    with socket.create_connection(listener.getsockname()) as sender, listener.accept()[0] as receiver:
        sender.sendall(bytes(UPLOAD_BYTES))
        time.sleep(0.05)
        cutoff = time.time()
        time.sleep(0.05)
        afterwards(sender)
        time.sleep(0.01)
        _, [(_, _, stamp)], _, _ = receiver.recvmsg(UPLOAD_BYTES, 64, socket.MSG_WAITALL)
        seconds, microseconds = struct.unpack("qq", stamp)
        return seconds + microseconds / 1e6 > cutoff


def main() -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
        time.sleep(0.1)
        for name, afterwards in AFTERWARDS.items():
            late = sum(looks_late(listener, afterwards) for _ in range(TRIES))
            print(f"after the cutoff, {name}: {late} of {TRIES} on-time uploads look late")


if __name__ == "__main__":
    main()
