"""Whether the kernel can date an upload that lay unread in its socket. See journal/upload-stamps.md.

Things are sent over the loopback before and after a cutoff, and are read only then. The tap needs CAP_NET_RAW.
"""

import socket
import struct
import time

SO_TIMESTAMP, LAST_DATA_RECV = 29, 52
TRIES, UPLOAD, PING = 20, 20_000, 17
CLOSE, FLOOD = -1, -2
# What is sent before the cutoff, and what after it.
CASES = {
    "on time": ([UPLOAD], []),
    "on time, then its sender ends": ([UPLOAD], [CLOSE]),
    "on time, then a ping": ([UPLOAD], [PING]),
    "on time beside a flood, then a ping": ([FLOOD, UPLOAD], [PING]),
    "late": ([], [UPLOAD]),
    "late, then a ping": ([], [UPLOAD, PING]),
}


def send(listener: socket.socket, sender: socket.socket, steps: list[int]) -> None:
    for step in steps:
        if step == CLOSE:
            sender.close()
        elif step == FLOOD:
            with socket.create_connection(listener.getsockname()) as stranger, listener.accept()[0] as sink:
                for _ in range(2_000):
                    stranger.sendall(bytes(10_000))
                    sink.recv(10_000, socket.MSG_WAITALL)
        else:
            sender.sendall(bytes(step))
        # The sender's copy keeps a buffer from being merged until it is acknowledged.
        time.sleep(0.06)


def look_late(listener: socket.socket, before: list[int], after: list[int]) -> tuple[bool, bool]:
    """By the stamp on the upload's last byte, and by when the socket last got data."""
    with socket.create_connection(listener.getsockname()) as sender, listener.accept()[0] as receiver:
        send(listener, sender, before)
        cutoff = time.time()
        time.sleep(0.05)
        send(listener, sender, after)
        info = receiver.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 104)
        last_data = time.time() - struct.unpack_from("I", info, LAST_DATA_RECV)[0] / 1000
        _, [(_, _, stamp)], _, _ = receiver.recvmsg(UPLOAD, 64, socket.MSG_WAITALL)
        seconds, microseconds = struct.unpack("qq", stamp)
        return seconds + microseconds / 1e6 > cutoff, last_data > cutoff


def look_late_beside_a_tap(listener: socket.socket, before: list[int], after: list[int]) -> bool:
    """A raw socket that nobody reads holds a clone of each segment, and the kernel merges nothing into a clone."""
    with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP):
        return look_late(listener, before, after)[0]


def main() -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
        time.sleep(0.1)
        print(f"Of {TRIES} uploads, these look late by: the stamp, the last data, the stamp beside a tap")
        for name, case in CASES.items():
            looks = [(*look_late(listener, *case), look_late_beside_a_tap(listener, *case)) for _ in range(TRIES)]
            print(f"{name}:", *map(sum, zip(*looks, strict=True)))


if __name__ == "__main__":
    main()
