"""Strict expected failures for the open bugs, and the way to run the scripts in reproductions/."""

import os
import subprocess
import sys

import pytest
from programs import PROGRAMS, ROOT, attempt

SCRIPT_LIMIT_S = 900


class BugShowed(AssertionError):
    """The one failure that a known issue excuses. Any other, such as a set-up that went wrong, fails the test."""


def known_issue(name):
    """Marks a test that must end in `BugShowed`, until the bug of journal/bugs/bug-NAME.md is fixed."""
    return pytest.mark.xfail(strict=True, raises=BugShowed, reason=f"known issue: {name}")


def demand(promise_kept, what_happened):
    if not promise_kept:
        raise BugShowed(what_happened)


def skip_without_namespaces(options):
    if attempt("unshare", options, "true").returncode:
        pytest.skip("needs user namespaces")


def reproduce(script, *arguments):
    """Runs a script of reproductions/, which exits with 1 if its bug shows and with 0 if it does not."""
    skip_without_namespaces("-rnm")
    done = subprocess.run(
        [sys.executable, "-B", ROOT / "tests/reproductions" / script, *arguments],
        cwd=ROOT,
        env={"BIN": str(PROGRAMS), **os.environ},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=SCRIPT_LIMIT_S,
        check=False,
    )
    # Python exits with 1 too, when a script fails by itself.
    crashed = done.returncode == 1 and "Traceback (most recent call last)" in done.stdout
    assert done.returncode in (0, 1) and not crashed, f"{script} could not be played:\n{done.stdout}"
    demand(done.returncode == 0, done.stdout)
