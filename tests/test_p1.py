"""`gridsum-meter inspect` against dsmr-parser, which Home Assistant uses to read the same meters."""

import json
import random
import subprocess
from decimal import Decimal

import pytest
from dsmr_parser import telegram_specifications as specifications
from dsmr_parser.exceptions import InvalidChecksumError
from dsmr_parser.parsers import TelegramParser
from programs import GRIDSUM_METER, ROOT

RECORDINGS = ROOT / "tests/data/p1"

# For each of dsmr-parser's dialects: the registers that its meters send, and how they write a value.
DIALECTS = {
    "V2_2": ("12", "({:09.3f}*kWh)"),
    "V4": ("12", "({:010.3f}*kWh)"),
    "V5": ("12", "({:010.3f}*kWh)"),
    "BELGIUM_FLUVIUS": ("12", "({:010.3f}*kWh)"),
    "LUXEMBOURG_SMARTY": ("0", "({:010.3f}*kWh)"),
    "SWEDEN": ("0", "({:012.3f}*kWh)"),
    "Q3D": ("0", "*255({:016.7f}*kWh)"),
    "SAGEMCOM_T210_D_R": ("012", "({:09.0f}*Wh)"),
    "ISKRA_IE": ("12", "({:010.3f}*kWh)"),
    "EON_HUNGARY": ("01234", "({:010.3f}*kWh)"),
}


@pytest.mark.parametrize(
    "name, dialect",
    [
        ("dsmr-2.2.txt", "V2_2"),
        ("dsmr-4.2.txt", "V4"),
        ("dsmr-5.0.txt", "V5"),
        ("belgium-fluvius.txt", "BELGIUM_FLUVIUS"),
        ("austria-sagemcom.txt", "SAGEMCOM_T210_D_R"),
    ],
)
def test_real_telegrams_read_the_same(name, dialect):
    text = (RECORDINGS / name).read_bytes().decode()
    assert ours(text) == theirs(text, dialect)


@pytest.mark.parametrize("dialect", DIALECTS)
def test_made_up_telegrams_read_the_same(dialect):
    chance = random.Random(dialect)
    for _ in range(20):
        text = make_up(dialect, chance)
        assert ours(text) == theirs(text, dialect), text


def test_both_refuse_a_changed_digit():
    text = make_up("V5", random.Random(0)).replace("1.8.1(0", "1.8.1(1")
    with pytest.raises(InvalidChecksumError):
        theirs(text, "V5")
    assert "checksum is wrong" in ours(text)


def ours(text):
    command = [GRIDSUM_METER, "inspect", "-", "--json"]
    said = json.loads(subprocess.run(command, input=text.encode(), capture_output=True, check=False).stdout)
    return (said["import_wh"], said["export_wh"]) if said["usable"] else said["error"]


def theirs(text, dialect):
    # Decryption is not under test: these telegrams are plain text.
    specification = {**getattr(specifications, dialect), "general_global_cipher": False}
    fields = dict(iter(TelegramParser(specification).parse(text)))

    def wh(total, tariff):
        parts = [fields[total]] if total in fields else [v for k, v in fields.items() if k.startswith(tariff)]
        return int(sum(part.value * {"Wh": 1, "kWh": 1000}[part.unit] for part in parts))

    return (
        wh("ELECTRICITY_IMPORTED_TOTAL", "ELECTRICITY_USED_TARIFF"),
        wh("ELECTRICITY_EXPORTED_TOTAL", "ELECTRICITY_DELIVERED_TARIFF"),
    )


def make_up(dialect, chance):
    registers, form = DIALECTS[dialect]
    lines = ["/ABC5\\2 made up", "", "0-0:1.0.0(260329030000S)", "1-0:3.8.0(000123.456*kvarh)"]
    for direction in "12":
        values = {number: Decimal(chance.randrange(10**11)) / 10**7 for number in registers}
        lines += [f"1-0:{direction}.8.{number}{form.format(value)}" for number, value in values.items()]
    body = "\r\n".join([*lines, "1-0:1.7.0(00.244*kW)", "!"])
    has_checksum = getattr(specifications, dialect)["checksum_support"]
    return body + (f"{TelegramParser.crc16(body):04X}" if has_checksum else "") + "\r\n"
