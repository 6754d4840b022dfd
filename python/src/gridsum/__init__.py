"""Verified energy totals from a gridsum committee.

import gridsum

client = gridsum.Client("committee.toml")
table = client.totals()
audit = client.audit()
"""

from .audit import Audit
from .client import Client
from .committee import Committee
from .errors import Error, Invalid, Stale, Unavailable
from .receipt import Receipt

__all__ = ["Audit", "Client", "Committee", "Error", "Invalid", "Receipt", "Stale", "Unavailable"]
