"""A meter that has a gateway, and may not reach the operators."""

from world import WIRE, World, boot, close

GATEWAY, PARCEL, WRONG_EPOCH = ("gateway", 7300), 2, 6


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
