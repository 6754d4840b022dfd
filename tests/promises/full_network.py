"""The cases on full links between operators. They are rows of the rig, and `gridsum-lab check` judges them."""

import json
import subprocess
import sys
from pathlib import Path
from typing import Any

LOAD = Path(__file__).resolve().parents[2] / "scripts/load"
ROWS = {"full-network-sharp": "sharp", "full-network-carrier": "carrier"}
# A switch that falls further behind than this has dropped or delayed what the links would not have.
SWITCH_LAG_MS_MAX = 500


def play(name: str, programs: Path, work: Path, seed: int, rules: list[str]) -> dict[str, Any]:
    """Returns a verdict like the judge's, on these rules."""
    words = ["--row", ROWS[name], "--seed", str(seed), "--gridsum", str(programs / "gridsum-lab"), "--dir", str(work)]
    done = subprocess.run([sys.executable, LOAD, "rig", *words], capture_output=True, text=True, check=False)
    if not done.stdout:
        return {"rules": {}, "spoilers": [done.stderr[-1500:]]}
    run = json.loads(done.stdout)

    def result(applied: int, broken: int, example: str) -> dict[str, Any]:
        return {"applied": applied, "broken": broken, "examples": [example]}

    results = {rule: result(0, 0, "") for rule in rules}
    results["B8"] = result(1, not run["is_in_time"], f"the totals came {run['totals_s']} s after the cutoff")
    results["B9"] = result(run.get("living", 0), run.get("lost", 0), "living meters' readings are not listed")
    results["BD1"] = result(1, bool(run["broken"]), f"`gridsum-lab check` found {', '.join(run['broken'])}")
    is_spoilt = run["switch_lag_ms"] > SWITCH_LAG_MS_MAX
    return {
        "rules": results,
        "spoilers": [f"the switch fell {run['switch_lag_ms']} ms behind"] * is_spoilt,
        "figures": {"totals_s": run["totals_s"], "dropped_percent": run["dropped_percent"]},
    }
