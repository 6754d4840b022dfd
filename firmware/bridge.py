#!/usr/bin/env python3
"""Runs the firmware in QEMU, and plays what that board lacks: a modem, a clock, the metrology and a flash chip.

    firmware/bridge.py target/firmware/cortex-m4.elf --dir METER --committee committee.bin

`gridsum-meter init` makes the folder, and `gridsum-meter committee` the file. The flash and the receipts are kept in
the folder. `src/board.c` is the other end of the serial line.
"""

import argparse
import json
import mmap
import os
import select
import socket
import struct
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

BLOCK_BYTES, BLOCKS, PROFILE_BLOCKS = 4096, 64, 96
BLANK = b"\xff" * BLOCK_BYTES * BLOCKS
# The board's external memory is a file: the factory's settings, the flash, and the mailbox for requests.
MEMORY_BYTES, FLASH_AT, MAILBOX_AT = 16 << 20, 0x10000, 0xF00000
CALLS = ("init", "format", "open", "sample", "transmit", "datagram")
EVENTS = ("saved", "late", "conflict", "invalid", "undelivered", "handover")
# No call takes a tenth of this, even on a busy machine.
HANG_S = 120


class Reset(Exception):
    """The firmware gave up: a fault, `gridsum_fatal`, or a meter that would not open."""


@dataclass(frozen=True)
class Factory:
    """`Factory` of `src/board.h`."""

    meter: int
    secret: bytes
    committee: bytes
    sample_period_ms: int
    industrial: bool = False
    gateway: tuple[str, int] = ("", 0)

    def encode(self):
        host, port = self.gateway
        fields = (self.meter, self.secret, self.sample_period_ms, len(self.committee), port, self.industrial)
        return struct.pack("<Q32sIIHB253s", *fields, host.encode()) + self.committee


@dataclass(frozen=True)
class Call:
    """One call into the library. The stack and the heap are the most that has been used since the boot."""

    name: str
    status: int
    instructions: int
    stack_bytes: int
    heap_bytes: int


class Board:
    """A powered board. Leaving its `with` block cuts the power.

    The world around it has `now_ms()`, `uptime_ms()`, `registers()`, `was_switched_off()`,
    `send(address, datagram)` and `receive(until_ms)`.
    """

    def __init__(self, image, memory_file, factory, world, qemu_options=None):
        self.world, self.calls, self.events = world, [], []
        # It holds the meter's secret.
        with open(os.open(memory_file, os.O_RDWR | os.O_CREAT, 0o600), "r+b") as file:
            is_new = os.fstat(file.fileno()).st_size == 0
            file.truncate(MEMORY_BYTES)
            self._memory = mmap.mmap(file.fileno(), 0)
        self._memory.write(factory.encode())
        # Only a meter with a gateway can bill.
        blocks = BLOCKS + PROFILE_BLOCKS * bool(factory.gateway[1])
        self.flash = memoryview(self._memory)[FLASH_AT:][: blocks * BLOCK_BYTES]
        if is_new:
            self.flash[:] = BLANK[:BLOCK_BYTES] * blocks
        ours, theirs = socket.socketpair()
        with ours, theirs:
            ours.settimeout(HANG_S)
            self._line = ours.makefile("rwb")
            options = {
                "-machine": "mps2-an386,memory-backend=memory",
                "-object": f"memory-backend-file,id=memory,size={MEMORY_BYTES},mem-path={memory_file},share=on",
                "-chardev": f"socket,id=line,fd={theirs.fileno()}",
                "-serial": "chardev:line",
                "-icount": "shift=7,sleep=off",
                "-display": "none",
                "-kernel": str(image),
            } | (qemu_options or {})
            command = ["qemu-system-arm", "-nodefaults", "-no-reboot", *(w for pair in options.items() for w in pair)]
            self._qemu = subprocess.Popen(command, pass_fds=[theirs.fileno()], stderr=subprocess.PIPE, text=True)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._qemu.kill()
        self._qemu.communicate()
        self._line.close()

    def run_until(self, is_done):
        """Serves the firmware's requests."""
        mailbox = memoryview(self._memory)[MAILBOX_AT:]
        while not is_done():
            if not self._line.read(1):
                raise Reset(f"after {self.calls[-3:]}; {self._qemu.stderr.read()}")
            kind, length = struct.unpack_from("<BH", mailbox)
            reply = self._serve(chr(kind), bytes(mailbox[3 : 3 + length])) or b""
            mailbox[: 2 + len(reply)] = struct.pack("<H", len(reply)) + reply
            self._line.write(b"\0")
            self._line.flush()

    def write_flash(self, address, contents):
        """Gives part of the flash the contents that a program or an erase leaves. Returns whether that worked."""
        self.flash[address : address + len(contents)] = contents
        return True

    def _serve(self, kind, payload):
        number = int.from_bytes(payload[:4], "little")
        match kind:
            case "T":
                return struct.pack("<Q", self.world.now_ms())
            case "U":
                return struct.pack("<Q", self.world.uptime_ms())
            case "N":
                return os.urandom(32)
            case "R":
                return struct.pack("<QQ", *self.world.registers())
            case "O":
                return bytes([self.world.was_switched_off()])
            case "S":
                host, datagram = payload[2:].split(b"\0", 1)
                self.world.send((host.decode(), number & 0xFFFF), datagram)
            case "W":
                return self.world.receive(self.world.now_ms() + int.from_bytes(payload, "little"))
            case "P":
                cleared = bytes(old & new for old, new in zip(self.flash[number:], payload[4:], strict=False))
                return bytes([self.write_flash(number, cleared)])
            case "E":
                return bytes([self.write_flash(number * BLOCK_BYTES, BLANK[:BLOCK_BYTES])])
            case "C":
                call, *figures = struct.unpack("<IiIII", payload)
                self.calls.append(Call(CALLS[call], *figures))
            case "V":
                self.events.append((EVENTS[payload[0]], int.from_bytes(payload[1:9], "little"), payload[9:]))
            case _:
                raise ValueError(f"the firmware sent a request of the unknown kind {kind!r}")


class Outside:
    """This machine's clock and network, and a home that takes 1 Wh in each second."""

    def __init__(self):
        self._sockets = {}

    def now_ms(self):
        return time.time_ns() // 1_000_000

    def uptime_ms(self):
        return time.monotonic_ns() // 1_000_000

    def was_switched_off(self):
        return False

    def registers(self):
        return self.now_ms() // 1000, 0

    def send(self, address, datagram):
        try:
            family, kind, _, _, resolved = socket.getaddrinfo(*address, type=socket.SOCK_DGRAM)[0]
            if family not in self._sockets:
                self._sockets[family] = socket.socket(family, kind)
            self._sockets[family].sendto(datagram, resolved)
        except OSError as error:
            print(f"cannot send to {address}: {error}")

    def receive(self, until_ms):
        ready, _, _ = select.select(self._sockets.values(), [], [], max(until_ms - self.now_ms(), 0) / 1000)
        return ready[0].recv(4096) if ready else None


def provision(folder, committee):
    """What a factory would write for the meter whose key is in this folder."""
    key = json.loads((folder / "key.json").read_text())
    secret, industrial = bytes.fromhex(key["secret"]), key["class"] == "industrial"
    return Factory(int(key["meter"]), secret, committee.read_bytes(), 1000, industrial)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("image", type=Path)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--committee", type=Path, required=True)
    args = parser.parse_args()
    with Board(args.image, args.dir / "memory.bin", provision(args.dir, args.committee), Outside()) as board:
        while True:
            board.run_until(lambda: board.events or board.calls)
            if board.calls and (call := board.calls.pop()).status < 0:
                print(f"{call.name}: status {call.status}", flush=True)
            if board.events:
                kind, number, receipt = board.events.pop()
                print(f"{'epoch' if kind == 'handover' else 'interval'} {number}: {kind}", flush=True)
                if receipt:
                    (args.dir / f"receipt-{number}.bin").write_bytes(receipt)


if __name__ == "__main__":
    main()
