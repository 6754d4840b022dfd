"""What the README tells a newcomer to type."""

from pathlib import Path


def test_the_first_reading_counts_from_the_committees_status():
    """The demo prints no interval while it bills, so the last one on its screen may be long past."""
    readme = (Path(__file__).resolve().parents[2] / "README.md").read_text()
    assert "`gridsum status`" in next(line for line in readme.splitlines() if line.strip().startswith("K="))
