"""The rig's network: a namespace for each operator, and the switch that joins them."""

import fcntl
import os
import struct
import subprocess
import urllib.request
from dataclasses import dataclass

OPERATORS = range(1, 8)
TUNSETIFF, TUN_WITHOUT_HEADERS = 0x400454CA, 0x1001


@dataclass(frozen=True)
class Link:
    """What an operator's link carries in a second, each way. On a strict one, the two rates share its time."""

    datagrams: float
    bits: float
    is_strict: bool = False


LINKS = {
    # What the runs on separate machines had.
    "poor": Link(100_000, 750e6),
    # Either rate, or any mixture of the two.
    "strict": Link(125_000, 2e9, is_strict=True),
    # Both rates at once.
    "usual": Link(125_000, 2e9),
    # What docs/scaling.md asks for a sharp burst of five million.
    "sized": Link(200_000, 2e9),
    "free": Link(1e9, 1e13),
}


@dataclass(frozen=True)
class Port:
    """A TUN device, and the words that run a command in its namespace."""

    fd: int
    inside: list[str]


def address(number: int) -> str:
    """Of an operator, or of the meters and the observer, whose number is 0."""
    return f"192.0.2.{number or 100}"


def open_port(number: int, congestion_control: str) -> Port:
    fd, device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK), f"tun{number}"
    inside: list[str] = []
    fcntl.ioctl(fd, TUNSETIFF, struct.pack("16sH", device.encode(), TUN_WITHOUT_HEADERS))

    def ip(words: str) -> None:
        subprocess.run([*inside, "ip", *words.split()], check=True)

    if number:
        holder = subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
        assert holder.stdout is not None
        holder.stdout.readline()
        ip(f"link set {device} netns {holder.pid}")
        inside += ["nsenter", "--net", "--target", str(holder.pid)]
    ip("link set lo up")
    ip(f"address add {address(number)}/32 dev {device}")
    ip(f"link set {device} txqueuelen 30000 up")
    ip(f"route add 192.0.2.0/24 dev {device} congctl {congestion_control}")
    return Port(fd, inside)


def fetch(number: int, path: str) -> bytes | None:
    """Reads from an operator's API, past the limits of its link."""
    try:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return bytes(opener.open(f"http://{address(number)}:7400{path}", timeout=10).read())
    except OSError:
        return None
