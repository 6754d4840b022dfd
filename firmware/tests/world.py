"""A home and a committee of seven on a clock that the tests drive. The coalition keys are the test vectors'."""

import json
import os
import struct
import tempfile
from collections import defaultdict, deque
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from bridge import Board, Factory
from gridsum.committee import Terms
from gridsum.encoding import VERSION, sequence, u8, u32, u64
from gridsum.group import ORDER, times_base
from gridsum.hashing import climb, digest
from nacl.signing import SigningKey
from reference_meter import stub

ROOT = Path(__file__).resolve().parents[2]
BUILT = ROOT / os.environ.get("CARGO_TARGET_DIR", "target")
M4, BILLING, M0 = (BUILT / "firmware" / f"cortex-{name}.elf" for name in ("m4", "m4-billing", "m0"))
REPORT, POLL, HANDOVER, BILLING_REQUEST, RELAY_POLL, TIME, ENVELOPE, FRESH_TIME = 0, 1, 4, 5, 7, 8, 11, 14
# The version of datagrams.
WIRE = 4
ANNOUNCEMENT = 2**31
OPERATORS = [SigningKey(bytes([number]) * 32) for number in range(1, 8)]
UTILITY = SigningKey(bytes(32))
# A report is the first of a group of 32.
PATH, EVERYONE = [bytes(32)] * 5, 2**32 - 1
# Of `src/main.c`.
HANDOVER_BYTES_MAX = 8192


def vector(name):
    return json.loads((ROOT / "docs" / "vectors" / f"{name}.json").read_text())


class Committee:
    """The vectors' terms, under keys that the tests can sign with."""

    def __init__(self, previous=None, workers=1, **schedule):
        terms = vector("committee")["file"]["terms"] | {"utility": bytes(UTILITY.verify_key).hex()}
        terms["schedule"] |= previous.schedule if previous else schedule
        self.schedule = terms["schedule"]
        for member, key in zip(terms["members"], OPERATORS, strict=True):
            links = (bytes(SigningKey(digest("link", bytes(key), u8(n))).verify_key).hex() for n in range(workers))
            member["key"] = bytes(key.verify_key).hex()
            member["workers"] = [member["workers"][0] | {"link_key": link} for link in links]
        self.previous, self.epoch = previous, previous.epoch + 1 if previous else 0
        if previous:
            keys = [times_base(100 * self.epoch + number).hex() for number in range(21)]
            terms |= {"epoch": self.epoch, "previous": previous.fingerprint.hex(), "coalition_keys": keys}
        self.terms = Terms.model_validate_json(json.dumps(terms))
        self.fingerprint = digest("committee", self.terms.encode())
        self.file = sequence(key.sign(self.fingerprint).signature for key in OPERATORS) + self.terms.encode()

    def handover(self, holds_from, tag=1):
        """With `tag` 2 it is the announcement, adopted a notice before that interval."""
        place = u64(self.previous.epoch) + self.previous.fingerprint
        amendment = digest("amendment", place, u8(tag), self.terms.encode())
        adopted = u32(self.previous.epoch) + u64(holds_from - self.terms.notice_intervals)
        summary = self.previous.fingerprint + adopted + bytes(32) + u8(1) + amendment + u32(0) + bytes(32)
        signatures = (u8(n) + key.sign(digest("summary", summary)).signature for n, key in enumerate(OPERATORS, 1))
        return place + self.file + summary + sequence(signatures)

    def ack(self, operator, report):
        """From a full group, which makes it as long, and as slow to verify, as an ack can be."""
        return bytes([WIRE, 0, 0, 0, 32]) + sequence(PATH) + OPERATORS[operator - 1].sign(self.answer(report)).signature

    def times(self, time_ms):
        """What three operators each answer when they are asked for the time."""
        signed = digest("time", bytes(self.terms.first_roster), u64(time_ms))
        times = (bytes(key.verify_key) + u64(time_ms) + key.sign(signed).signature for key in OPERATORS[:3])
        return [bytes([WIRE, 6]) + sequence([time]) for time in times]

    def fresh_times(self, time_ms, nonce):
        """The same with a nonce, which is the only leaf of its tree."""
        signed = digest("fresh time", bytes(self.terms.first_roster), u64(time_ms), digest("nonce", nonce))
        times = (bytes(key.verify_key)[:8] + u64(time_ms) + key.sign(signed).signature for key in OPERATORS[:3])
        return [bytes([WIRE, 11, 0, 0, 1, 0]) + sequence([]) + sequence([time]) for time in times]

    def receipt(self, report):
        """What a relay brings back: five acks of one full group, joined."""
        message, keys = self.answer(report), OPERATORS[:5]
        signatures = [key.sign(message).signature for key in keys]
        signed = (it[:32] + bytes(key.verify_key) + message for it, key in zip(signatures, keys, strict=True))
        everything, total = digest("acks", *signed, series=2), 0
        for index, signature in enumerate(signatures):
            weight = digest("ack weight", everything, u8(index), size=16, series=2)
            total += int.from_bytes(weight, "little") * int.from_bytes(signature[32:], "little")
        joined = b"".join(it[:32] for it in signatures) + (total % ORDER).to_bytes(32, "little")
        return bytes([WIRE, 8, 0, 32, 0b11111, 0]) + joined + b"".join(PATH)

    def answer(self, report):
        root = climb(digest("answer leaf", report[5:13], report_id(report)), 0, 32, PATH)
        return digest("answer", self.fingerprint, report[13:21], u8(32), root, u8(0), u32(EVERYONE))


def report_id(report):
    return digest("report id", digest("report", stub(report)[:-64], series=2), report[-64:])


def report_in(request):
    """The report behind the credential, and behind the tickets too if it is for a relay. Other requests have none."""
    if request[1] == ENVELOPE:
        return request[10 + 4 * len(OPERATORS) :]
    return request[14:] if request[1] == REPORT else None


FIRST = Committee()
INTERVAL_MS = FIRST.terms.schedule.interval_ms


def close(interval):
    return FIRST.terms.schedule.start_ms(interval + 1)


class World:
    """Time passes only while the firmware waits. Every interval has the same reading, and every report is acked."""

    def __init__(self, interval, wh=420):
        self.now, self.wh, self.inbox = close(interval), wh, deque()
        self.uptime, self.first_wh = 0, wh
        self.is_silent, self.committees, self.handovers = False, [FIRST], {}
        # The distinct reports that have left the meter, by interval.
        self.reports = defaultdict(set)

    def hand_over(self, holds_from, workers=1):
        self.committees.append(Committee(self.committees[-1], workers))
        self.handovers[self.committees[-1].epoch] = self.committees[-1].handover(holds_from)

    def now_ms(self):
        return self.now

    def uptime_ms(self):
        return self.uptime

    def registers(self):
        intervals = max((self.now - close(-1)) // INTERVAL_MS, 0)
        # With another reading they start higher. If they fell, the meter would not even be tempted to sign again.
        start = abs(self.wh - self.first_wh) * 10**6
        # One more Wh flows each way, so that the registers count finely whatever the reading is.
        return tuple(start + (max(wh, 0) + 1) * intervals for wh in (self.wh, -self.wh))

    def was_switched_off(self):
        return False

    def send(self, address, datagram):
        token = datagram[4:][: datagram[0] & 15]
        rest = datagram[4 + len(token) :]
        # Of the options that the meter sends, only its ticket for custody may have the payload's marker in it.
        past_ticket = {b"\x2a\xe4\xfc\xd3": 12, b"\x2a\xed\xfc\xd3": 13}.get(bytes(rest[4:8]), 0)
        request = rest[past_ticket:].partition(b"\xff")[2]
        if report := report_in(request):
            self.reports[int.from_bytes(report[13:21], "little")].add(report)
        if request[1] == FRESH_TIME:
            responses = FIRST.fresh_times(self.now, request[6:38])
        else:
            responses = self.tell_time() if request[1] == TIME else self.respond(token, request)
        for response in [] if self.is_silent else responses:
            self.inbox.append(bytes([0x60 | len(token), 0x44]) + datagram[2:4] + token + b"\xff" + response)

    def tell_time(self):
        return FIRST.times(self.now)

    def respond(self, token, request):
        if request[1] in (REPORT, POLL, ENVELOPE, RELAY_POLL):
            report = report_in(request)
            reports = [report] if report else self.reports[struct.unpack_from("<Q", request, 14)[0]]
            if request[1] in (ENVELOPE, RELAY_POLL):
                return [self.committees[report[1]].receipt(report) for report in reports]
            return [self.committees[report[1]].ack(token[-1], report) for report in reports]
        if request[1] == HANDOVER:
            epoch, offset = struct.unpack_from("<II", request, 2)
            whole = self.handovers.get(epoch, b"")
            piece = (
                b"\1" if not whole and epoch + ANNOUNCEMENT in self.handovers else whole[offset:][: len(request) - 10]
            )
            return [bytes([WIRE, 4]) + u32(len(whole)) + u32(len(piece)) + piece]
        return []

    def receive(self, until_ms):
        if self.inbox:
            return self.inbox.popleft()
        waited = max(until_ms - self.now, 1)
        self.now, self.uptime = self.now + waited, self.uptime + waited
        return None


class Meter(Board):
    def run_through(self, interval):
        """Until this interval's cutoff is past."""
        self.run_until(lambda: self.world.now > close(interval) + 60_000)

    def saved(self):
        return [interval for kind, interval, _ in self.events if kind == "saved"]

    def statuses(self):
        return {call.status for call in self.calls}


@contextmanager
def boot(world, flash=None, image=M4, kind=Meter, qemu_options=None, **settings):
    """A meter with these contents of its flash, or a new one."""
    settings = {"meter": 1, "secret": bytes([1]) * 32, "committee": u8(VERSION) + FIRST.file} | settings
    factory = Factory(sample_period_ms=INTERVAL_MS, **settings)
    with (
        tempfile.TemporaryDirectory() as folder,
        kind(image, Path(folder, "memory"), factory, world, qemu_options) as meter,
    ):
        if flash:
            meter.flash[:] = flash
        yield meter


def in_parallel(work, cases):
    with ThreadPoolExecutor(min(len(os.sched_getaffinity(0)), 8)) as pool:
        return list(pool.map(work, cases))
