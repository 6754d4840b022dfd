"""Whether an auditor that first starts with a clock that is an hour fast audits anything once that is mended."""

import struct
import subprocess
import time
from pathlib import Path

from launcher import WORK, by_ceremony, finish, isolate, log, start, until, within

isolate()
source = Path(__file__).resolve().parent.parent / "promises/shim.c"
subprocess.run(["cc", "-shared", "-fPIC", "-o", "shim.so", source, "-ldl"], check=True)
site = by_ceremony(meters=50, interval_s=10, cutoff_s=3, lead_s=5)
site.start()
site.await_ready()
with open("clock", "wb", buffering=0) as clock:
    clock.write(struct.pack("<3q", 0, 0, 3_600_000))
    line = "gridsum audit --follow --record record --admin-listen 127.0.0.1:0"
    start("auditor", line, LD_PRELOAD=str(WORK / "shim.so"), CHECK_SHIM=str(WORK / "clock"))
    until("the auditor runs", lambda: "auditing every interval" in log("auditor"), 120)
    time.sleep(1)
    clock.seek(0)
    clock.write(bytes(24))
has_audited = within(120, lambda: "passed the audit" in log("auditor"))
finish(not has_audited, f"the auditor has audited {'an' if has_audited else 'no'} interval")
