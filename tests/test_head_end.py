"""The example head-end beside one meter that is faulty, hacked or merely small. No gateway is needed."""

import itertools
import socket
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

import pytest
from dlms_cosem import enumerations
from dlms_cosem.protocol import acse, xdlms
from dlms_cosem.protocol.wrappers import WrapperHeader

sys.path.append(str(Path(__file__).parents[1] / "examples"))
from dlms_head_end import octet_string, visit  # noqa: E402

AARQ, SET, RELEASE = 0x60, 0xC1, 0x62
GOT = bytes([0xC4, 1, 0xC1, 0])


class Meter:
    """It answers each GET with `get`, until it has been written to."""

    def __init__(self, get=lambda: GOT + octet_string(bytes(400)), pdu_bytes=65535, result=0):
        self.get, self.pdu_bytes, self.result = get, pdu_bytes, result
        self.blocks, self.written = [], None
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.serve, daemon=True).start()

    def respond(self, request):
        if request[0] == AARQ:
            offer = xdlms.Conformance(get=True, set=True, block_transfer_with_set_or_write=True)
            terms = acse.UserInformation(xdlms.InitiateResponse(offer, self.pdu_bytes))
            accepted = enumerations.AssociationResult.ACCEPTED, enumerations.AcseServiceUserDiagnostics.NULL
            return bytes(acse.ApplicationAssociationResponse(*accepted, user_information=terms).to_bytes())
        if request[0] == RELEASE:
            return bytes(acse.ReleaseResponse(enumerations.ReleaseResponseReason.NORMAL).to_bytes())
        if request[0] == SET:
            assert len(request) <= self.pdu_bytes
            return self.take(request[1], request[3 if request[1] == 3 else 13 :])
        return GOT + octet_string(b"") if self.written else self.get()

    def take(self, kind, data):
        if kind == 1:
            self.written = data
            return bytes([0xC5, 1, 0xC1, self.result])
        is_last, number, counted = data[0], data[1:5], data[5:]
        self.blocks.append(counted[1 + (counted[0] & 127) * (counted[0] >> 7) :])
        assert int.from_bytes(number, "big") == len(self.blocks)
        self.written = b"".join(self.blocks) if is_last else None
        return bytes([0xC5, 3, 0xC1, self.result] if is_last else [0xC5, 2, 0xC1]) + number

    def serve(self):
        with suppress(OSError), self.listener, self.listener.accept()[0] as link:
            while head := link.recv(8, socket.MSG_WAITALL):
                response = self.respond(link.recv(WrapperHeader.from_bytes(head).length, socket.MSG_WAITALL))
                link.sendall(WrapperHeader(1, 16, len(response)).to_bytes() + response)


def echo(mailboxes):
    assert all(len(it) == 400 for it in mailboxes)
    return mailboxes


@pytest.mark.parametrize("data", [bytes([6]) + (70_000).to_bytes(4, "big"), octet_string(bytes(9234))], ids=len)
def test_a_meter_that_gives_a_number_or_too_much_stops_no_other(data):
    assert visit([Meter(lambda: GOT + data).address, Meter().address], echo) == 1


def test_nor_does_one_whose_blocks_never_end():
    good, numbers = Meter(), itertools.count(1)

    def block():
        """It ends only once the other has been served, or when that is long overdue."""
        time.sleep(0.2)
        number = next(numbers)
        is_last = good.written is not None or number > 150
        return bytes([0xC4, 2, 0xC1, is_last, *number.to_bytes(4, "big"), 0, 1, 0])

    assert visit([good.address, Meter(block).address], echo) == 1
    assert next(numbers) <= 150


@pytest.mark.parametrize("pdu_bytes", [64, 256, 1024, 65535])
def test_the_longest_answers_reach_a_meter_that_takes_few_bytes_at_once(pdu_bytes):
    meter, answers = Meter(pdu_bytes=pdu_bytes), bytes(it % 251 for it in range(9233))
    assert visit([meter.address], lambda _: [answers]) == 1
    assert meter.written == octet_string(answers)


@pytest.mark.parametrize("pdu_bytes", [256, 65535])
def test_a_meter_that_refuses_its_answers_is_not_counted_as_served(pdu_bytes):
    assert visit([Meter(pdu_bytes=pdu_bytes, result=3).address], echo) == 0
