"""The reader's own clock. A node's is never asked: a liar would choose the time."""

import time


def now_ms() -> int:
    return time.time_ns() // 1_000_000
