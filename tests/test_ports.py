"""Tests get no port that something else on the machine has."""

import socket
from contextlib import ExitStack

import ports
import pytest
from ports import reserve_port

TCP, UDP = socket.SOCK_STREAM, socket.SOCK_DGRAM


@pytest.fixture
def four(monkeypatch):
    """The only ports to choose from. They lie below those that other tests reserve."""
    monkeypatch.setattr(ports, "PORTS", range(3_000, 7_000, 2))
    with ExitStack() as locks:
        monkeypatch.setattr(ports, "_locks", locks)
        first = reserve_port(range(4))
    monkeypatch.setattr(ports, "PORTS", range(first, first + 4, 2))
    with locks:
        yield first


@pytest.mark.parametrize(("offset", "kind"), [(0, TCP), (0, UDP), (1, TCP), (3, TCP)])
def test_ports_are_passed_over_while_another_program_has_one_of_them(four, offset, kind):
    with socket.socket(type=kind) as other:
        other.bind(("127.0.0.1", four + offset))
        with pytest.raises(OSError, match="cannot find"):
            reserve_port(range(4))
    assert reserve_port(range(4)) == four


def test_no_port_is_given_out_twice(four):
    assert {reserve_port(), reserve_port()} == {four, four + 2}
    with pytest.raises(OSError, match="cannot find"):
        reserve_port()
