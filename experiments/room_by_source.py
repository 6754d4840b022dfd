"""Whether sockets for each source keep first copies through a pause and a flood.

See journal/bugs/bug-long-pause-overflows-socket.md. Nothing reads until all is sent, and all stays on the loopback.
"""

import ctypes
import socket
import struct

SO_ATTACH_REUSEPORT_CBPF, SOURCE_ADDRESS = 51, -0x10_0000 + 12
ROOM_BYTES, METERS, JUNK_PER_METER = 200_000, 200, 20


def bind(count: int) -> list[socket.socket]:
    """So many sockets on one port, which share the room. A hash of the sender's address picks among them."""
    sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(count)]
    for it in sockets:
        it.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        it.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, ROOM_BYTES // count)
        it.bind(("127.0.0.1", sockets[0].getsockname()[1]))
        it.setblocking(False)
    # Load, multiply, shift, take the remainder and return.
    steps = [(0x20, SOURCE_ADDRESS % 2**32), (0x24, 0x9E37_79B9), (0x74, 16), (0x94, count), (0x16, 0)]
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", code, 0, 0, k) for code, k in steps))
    sockets[0].setsockopt(socket.SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, struct.pack("HP", 5, ctypes.addressof(program)))
    return sockets


def send(host: int, datagram: bytes, to: socket.socket) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.bind((socket.inet_ntoa(struct.pack("!I", 0x7F01_0000 + host)), 0))
        sender.sendto(datagram, to.getsockname())


def reports_in(it: socket.socket) -> int:
    count = 0
    with it:
        try:
            while True:
                count += it.recv(1)[0]
        except BlockingIOError:
            return count


def kept(count: int, meter_hosts: int, junk_hosts: int) -> int:
    sockets = bind(count)
    for meter in range(METERS):
        send(meter % meter_hosts, bytes([1]) * 400, sockets[0])
        for junk in range(JUNK_PER_METER if junk_hosts else 0):
            send(1_000 + (meter * JUNK_PER_METER + junk) % junk_hosts, bytes(400), sockets[0])
    return sum(map(reports_in, sockets))


def main() -> None:
    print(f"Of {METERS} first copies, these are kept by one socket, and by eight")
    for meter_hosts in (METERS, 2):
        for junk_hosts in (0, 1, 16):
            both = [kept(count, meter_hosts, junk_hosts) for count in (1, 8)]
            print(f"meters at {meter_hosts} addresses, a flood from {junk_hosts}:", *both)


if __name__ == "__main__":
    main()
