"""Public samples that are not part of the repository. CONTRIBUTING.md says what their folder holds."""

import os
from pathlib import Path

import pytest

SAMPLES = Path(os.environ.get("GRIDSUM_SAMPLES", ""))
HOMES = SAMPLES / "households/swiss-15min-2018-w47.csv"
ESPI_SCHEMA = SAMPLES / "green-button/espi.xsd"
needs_samples = pytest.mark.skipif(not os.environ.get("GRIDSUM_SAMPLES"), reason="needs samples")
