"""Verified energy totals from a gridsum committee.

import gridsum

client = gridsum.Client("committee.toml")
table = client.totals()
days = client.energy(start="2027-01-01", end="2027-02-01", tz="Europe/Amsterdam")
audit = client.audit()
"""

from .areas import Areas
from .audit import Audit
from .client import Client
from .committee import Committee
from .errors import Error, Invalid, Stale, Unavailable, UnknownDistrict
from .meters import meter_id, meter_number
from .receipt import Receipt

__all__ = [
    "Areas",
    "Audit",
    "Client",
    "Committee",
    "Error",
    "Invalid",
    "Receipt",
    "Stale",
    "Unavailable",
    "UnknownDistrict",
    "meter_id",
    "meter_number",
]
