"""The firmware makes statements. The office here is written from docs/wire-format.md, and shares no code with it."""

import struct

from gridsum.encoding import VERSION, sequence, string, u8, u32, u64
from gridsum.group import add, hash_to_scalar, point, scalar, times, times_base
from gridsum.hashing import digest
from nacl.bindings import crypto_aead_chacha20poly1305_ietf_decrypt as decrypt
from nacl.bindings import crypto_aead_chacha20poly1305_ietf_encrypt as encrypt
from nacl.signing import SigningKey
from test_costs import KB, footprint
from test_hostile import bloated_handovers
from world import BILLING, BILLING_REQUEST, FIRST, HANDOVER, INTERVAL_MS, OPERATORS, UTILITY, WIRE, World, boot, close

SEED, GATEWAY = bytes([1]) * 32, ("gateway", 7300)
OFFICE_SIGNING, OFFICE_SEALING = SigningKey(bytes([9]) * 32), 12345
# As many bands as stay apart in a week.
START, WEEK, BANDS = 21, 7 * 96, 12


def calendar(weeks):
    bands = [position % BANDS for position in range(weeks * WEEK)]
    return b"".join(
        [
            FIRST.terms.first_roster,
            times_base(OFFICE_SEALING) + bytes(OFFICE_SIGNING.verify_key),
            u64(START) + u64(close(START - 1)) + u64(INTERVAL_MS) + string("UTC"),
            sequence([struct.pack("<H", 96)] * 7 * weeks),
            sequence(string(f"band-{band}") for band in range(BANDS)),
            u32(len(bands)) + sequence(u8(low | high << 4) for low, high in zip(bands[::2], bands[1::2], strict=True)),
        ]
    )


class Billed(World):
    """Its gateway relays billing requests to an office, and loses reports, which then go to the operators."""

    def __init__(self, weeks):
        super().__init__(START - 1)
        self.end, self.moves = START + weeks * WEEK, range(7, 7 * weeks, 7)
        self.calendar = digest("calendar", calendar(weeks))
        approvals = sequence(bytes(key.verify_key) + key.sign(self.calendar).signature for key in OPERATORS[2:])
        self.signed = u8(VERSION) + calendar(weeks) + UTILITY.sign(self.calendar).signature + approvals
        self.sums, self.sealed, self.gives_receipts = [(0, 0)], [], False
        for interval in range(START, self.end + 100):
            self.sums.append(tuple(map(sum, zip(self.sums[-1], self.energy(interval), strict=True))))

    def energy(self, interval):
        """Import and export. Most are beyond a household's class, which spares the emulator their reports.

        They also take eight bytes each, so that five weeks nearly fill the profile.
        """
        return (500, 80) if interval >= self.end - 2 else (2**21 + interval * 7919 % 5000, 2**14 + interval * 31 % 999)

    def registers(self):
        return self.sums[(self.now - close(START - 1)) // INTERVAL_MS]

    def respond(self, token, request):
        if request[1] != BILLING_REQUEST:
            return super().respond(token, request)
        return [bytes([WIRE, BILLING_REQUEST]) + self.office(request[2], request[3:])]

    def office(self, kind, body):
        if kind == 0 and self.now > close(self.end - 1) and int.from_bytes(body[8:16], "little") < self.end:
            call = self.calendar + sequence(map(u8, self.moves)) + u64(0)
            message = call + OFFICE_SIGNING.sign(digest("call", body[:40], call)).signature
            meter, one_time = (times_base(hash_to_scalar("meter exchange key", SEED)), hash_to_scalar("any", body))
            key = digest("sealed call", times_base(one_time), meter, times(one_time, meter))
            return u8(0) + times_base(one_time) + encrypt(message.ljust(112, b"\0"), None, bytes(12), key)
        if kind == 1:
            piece = self.signed[1024 * body[32] :][:1024]
            return u8(1) + u8(-(-len(self.signed) // 1024)) + u32(len(piece)) + piece
        if kind == 2:
            self.sealed.append(body)
            if self.gives_receipts:
                return u8(2) + OFFICE_SIGNING.sign(digest("statement receipt", body)).signature
        return u8(3)


def statement(world, week):
    """As it must be, from the plain readings."""
    intervals = range(START + week * WEEK, START + (week + 1) * WEEK)

    def figure(register, band):
        wh = sum(world.energy(interval)[register] for interval in intervals[band::BANDS])
        return struct.pack("<HQ", 1 << band, (wh + 500) // 1000)

    figures = b"".join(sequence(figure(register, band) for band in range(BANDS)) for register in (0, 1))
    # No interval is unmetered, and the top bit of that count says that a reading was beyond the class.
    # Nothing is carried.
    tail = sequence([bytes(2)] * BANDS) + struct.pack("<H", 1 << 15) + u32(0)
    return u64(1) + world.calendar + u8(7 * week) + u8(7 * week + 7) + figures + tail


def check(world, sealed, expected):
    one_time, signing_key = (point(sealed[:32]), times_base(hash_to_scalar("meter signing key", SEED)))
    key = digest("sealed statement", one_time, times_base(OFFICE_SEALING), times(OFFICE_SEALING, one_time))
    message = decrypt(sealed[32:], None, bytes(12), key)
    assert message[: len(expected)] == expected
    nonce, response = (point(message[len(expected) :][:32]), scalar(message[len(expected) + 32 :][:32]))
    challenge = hash_to_scalar("signature", nonce, signing_key, world.calendar, digest("meter statement", expected))
    assert times_base(response) == add(nonce, times(challenge, signing_key))


def test_a_period_is_billed_and_its_statements_outlast_a_power_cut(figure, request):
    """With --thorough it is the longest period, with the most stays."""
    weeks = 5 if request.config.getoption("thorough") else 1
    with boot(world := Billed(weeks), image=BILLING, gateway=GATEWAY) as meter:
        meter.run_until(lambda: len(world.sealed) == weeks)
        calls, flash = meter.calls, bytes(meter.flash)
        assert world.end - 2 in meter.saved()
    for week, sealed in enumerate(world.sealed):
        check(world, sealed, statement(world, week))

    world.gives_receipts = True
    with boot(world, flash, image=BILLING, gateway=GATEWAY) as meter:
        meter.run_through(world.end + 16)
        calls += meter.calls
        assert world.end + 16 in meter.saved()
    assert world.sealed[weeks:] == world.sealed[:weeks]

    code, static, set_aside = footprint(BILLING)
    peak = static + max(call.stack_bytes for call in calls) + max(call.heap_bytes for call in calls)
    assert peak <= 96 * KB and code <= 256 * KB
    figure("with billing: flash", code)
    figure(f"with billing: RAM at the peak, for {7 * weeks} days of {BANDS} bands", peak)
    figure("with billing: stack at the peak", max(call.stack_bytes for call in calls))
    figure("with billing: RAM set aside", static + set_aside)
    longest = max(call.instructions for call in calls if call.name == "datagram")
    figure("with billing: instructions to verify the calendar and answer it", longest)


class Crowded(Billed):
    """The longest calendar and a handover are fetched at once. The last piece of one waits for the other's."""

    def __init__(self):
        super().__init__(5)
        self.now, self.end, self.signed = close(34), 1, self.signed.ljust(4096, b"\0")
        self.asked_ms, self.first, self.waiting, self.overlaps, self.enquiries = None, None, set(), 0, 0

    def office(self, kind, body):
        # It calls for a statement whatever the meter has answered.
        self.asked_ms, self.enquiries = self.asked_ms or self.now, self.enquiries + (kind == 0)
        return super().office(kind, body[:8] + bytes(8) + body[16:] if kind == 0 else body)

    def energy(self, interval):
        return 500, 80

    def respond(self, token, request):
        kind = request[1]
        if self.first and kind not in (HANDOVER, BILLING_REQUEST):
            return []
        if self.first and self.is_last_piece(request):
            if self.now >= self.asked_ms:
                self.waiting.add(kind)
            if kind != self.first or len(self.waiting) < 2:
                return []
            self.overlaps += 1
            self.waiting.clear()
        return super().respond(token, request)

    def is_last_piece(self, request):
        if request[1] == BILLING_REQUEST:
            return request[2] == 1 and request[35] == 3
        epoch, offset = struct.unpack_from("<II", request, 2)
        return 0 < len(self.handovers.get(epoch, b"")) - offset <= 1024


def test_the_longest_calendar_fits_beside_the_largest_handovers(figure):
    world = Crowded()
    for holds_from in (12, 24, 48):
        world.hand_over(holds_from, workers=7)
    honest = world.handovers.pop(3)
    lies = list(bloated_handovers(honest, world.committees[3]))[3:7]
    with boot(world, image=BILLING, gateway=GATEWAY, industrial=True) as meter:
        meter.run_until(lambda: world.asked_ms and world.now > world.asked_ms + 10_000)
        for first, handover in [(BILLING_REQUEST, honest), *((HANDOVER, it) for it in [*lies, honest])]:
            world.first, world.handovers[3], world.waiting = first, handover, set()
            world.overlaps = world.enquiries = 0
            # Setting the clock back makes the meter ask for a handover at once, and brings its session round again.
            world.now = world.asked_ms - 10_000
            meter.run_until(lambda: world.now > world.asked_ms + 10_000)
            assert world.overlaps > 0
            # The calendar makes room for a whole handover, and is then fetched again.
            assert (world.enquiries > 1) == (first == HANDOVER)
    assert [number for kind, number, _ in meter.events if kind == "handover"] == [1, 2, 3]
    figure("with billing: heap at the peak, with the longest handovers and lies", meter.calls[-1].heap_bytes)
