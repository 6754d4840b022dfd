"""Collects the figures that the tests measure, and prints them at the end."""

import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
sys.path += [str(ROOT / "firmware"), str(ROOT / "tests"), str(ROOT / "tests" / "python")]
FIGURES = []


def pytest_addoption(parser):
    parser.addoption("--thorough", action="store_true", help="tear every write of a longer life in every way")


def pytest_terminal_summary(terminalreporter):
    terminalreporter.section("a household and seven operators, on a Cortex-M4 unless it says M0")
    for _, line in sorted(FIGURES):
        terminalreporter.write_line(line)


@pytest.fixture
def figure():
    """Notes a figure. One that has a limit must keep to it, and is printed first."""

    def note(name, value, must=None, aim=None):
        targets = f"   must {must:,}, aim {aim:,}: {'met' if value <= aim else 'MISSED'}" if must else ""
        FIGURES.append(((must is None, len(FIGURES)), f"{name:<68}{value:>12,}{targets}"))
        assert must is None or value <= must, name

    return note
