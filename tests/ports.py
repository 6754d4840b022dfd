"""Ports for programs that tests start. They are reserved as the lab's are, so that each keeps off the other's.

A port lies below the range from which the kernel picks, so no other socket lands on it. It is one of a pair, and
whoever holds the odd one for UDP has both. So a program may use the even one as it likes, and the odd one for TCP.
"""

import random
import socket
from collections.abc import Iterable
from contextlib import ExitStack

PORTS = range(10_000, 32_768, 2)
# They last as long as this process.
_locks = ExitStack()


def reserve_port(offsets: Iterable[int] = (0,)) -> int:
    """An even port, from which those at these offsets are ours."""
    pairs = sorted({offset & ~1 for offset in offsets})
    firsts = [port for port in PORTS if port + pairs[-1] in PORTS]
    for first in random.SystemRandom().sample(firsts, len(firsts)):
        with ExitStack() as locks:
            try:
                for pair in pairs:
                    _lock(first + pair, locks)
            except OSError:
                continue
            _locks.push(locks.pop_all())
            return first
    raise OSError("cannot find free ports on 127.0.0.1")


def _lock(even: int, locks: ExitStack) -> None:
    locks.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", even + 1))
    for port, kind in (even, socket.SOCK_DGRAM), (even, socket.SOCK_STREAM), (even + 1, socket.SOCK_STREAM):
        with socket.socket(type=kind) as probe:
            probe.bind(("0.0.0.0", port))
