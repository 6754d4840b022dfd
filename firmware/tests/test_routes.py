"""A meter that has a gateway, and may not reach the operators."""

import struct

from gridsum.encoding import sequence
from world import INTERVAL_MS, M4, WIRE, World, boot, close

GATEWAY, PARCEL, WRONG_EPOCH = ("gateway", 7300), 2, 6
GET = b"\xc0"


class BehindGateway(World):
    """Its gateway serves the time and handovers, and refuses every parcel for its epoch."""

    reaches_operators = True

    def send(self, address, datagram):
        if address == GATEWAY or self.reaches_operators:
            super().send(address, datagram)

    def respond(self, token, request):
        if request[1] == PARCEL:
            return [bytes([WIRE, 2, WRONG_EPOCH, 0, 0])]
        return super().respond(token, request)


def seconds_to_follow(reaches_operators):
    """From the close of the first interval that needs a handover which the meter has missed."""
    with boot(world := BehindGateway(20), gateway=GATEWAY) as meter:
        meter.run_until(lambda: world.now > close(22) - 1000)
        world.hand_over(holds_from=22)
        world.reaches_operators = reaches_operators
        meter.run_until(lambda: ("handover", 1, b"") in meter.events or world.now > close(23))
    assert world.now < close(23)
    return (world.now - close(22)) / 1000


def test_a_missed_handover_is_followed_before_the_cutoff():
    assert seconds_to_follow(reaches_operators=True) < 60


def test_so_it_is_where_only_the_gateway_can_be_reached():
    assert seconds_to_follow(reaches_operators=False) < 60


class Polled(World):
    """A head-end visits a minute after every third close, and carries one request at a time."""

    next_visit = close(23) + 60_000

    def send(self, address, mailbox):
        if mailbox:
            if datagram := mailbox[3:]:
                super().send(address, datagram)
            answers = b"".join(struct.pack("<H", len(it)) + it for it in self.inbox)
            self.inbox.clear()
            self.now, self.uptime = self.now + 1000, self.uptime + 1000
            self.inbox += [bytes([WIRE]) + answers, GET]

    def tell_time(self):
        times = [it[6:] for it in super().tell_time()]
        return [bytes([WIRE, 6]) + sequence(times)]

    def respond(self, token, request):
        if request[1] != PARCEL:
            return super().respond(token, request)
        report = request[4 + 8 * request[3] :]
        return [self.committees[report[1]].receipt(report)]

    def receive(self, until_ms):
        if self.now >= self.next_visit:
            self.next_visit += 3 * INTERVAL_MS
            self.inbox.append(GET)
        return super().receive(min(until_ms, self.next_visit))


def test_a_head_end_carries_readings_and_a_handover_in_mailboxes():
    with boot(world := Polled(20), image=M4.with_stem("cortex-m4-polled"), gateway=GATEWAY) as meter:
        world.hand_over(holds_from=25)
        meter.run_until(lambda: world.now > close(30))
    assert sorted(meter.saved()) == list(range(21, 30)) and ("handover", 1, b"") in meter.events
