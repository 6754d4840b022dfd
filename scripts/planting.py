"""Makes a copy of the sources with mutants of tests/mutants.toml in it, each behind a switch."""

import os
import re
import sys
import tomllib
from collections.abc import Iterable
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
LIST = ROOT / "tests" / "mutants.toml"
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve()
# This variable of the environment names the mutant that is on.
SWITCH = "GRIDSUM_MUTANT"


def plant(names: Iterable[str], label: str, example: str) -> Path:
    """Returns the copy's folder. An example of the simulator is renamed there, so as not to replace the real one."""
    patterns = ["Cargo.toml", "Cargo.lock", "rust-toolchain*", "crates/**/*", "docs/vectors/**/*"]
    files = [file for pattern in patterns for file in ROOT.glob(pattern) if file.is_file()]
    sources = {str(file.relative_to(ROOT)): file.read_bytes() for file in files}
    examples = "crates/testing/sim/examples"
    sources[f"{examples}/planted_{example}.rs"] = sources.pop(f"{examples}/{example}.rs")
    # With another version, the copy shares the dependencies that are already built, and none of the real crates.
    version = rb'(?m)^(version = "[^"]*)"'
    sources["Cargo.toml"] = re.sub(version, rb'\1+%s"' % label.encode(), sources["Cargo.toml"], count=1)
    mutants, stale = tomllib.loads(LIST.read_text()), []
    for name in names:
        is_on = f'std::env::var_os("{SWITCH}").is_some_and(|name| name == "{name}")'
        planted = f"({{ static ON: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| {is_on}); *ON }})"
        for edit in mutants[name]["edits"]:
            text = sources.get(edit["file"], b"").decode()
            if edit["at"] not in text:
                stale.append(f"{edit['file']} no longer has `{edit['at']}`; update {name} in {LIST}")
            put = edit["put"].replace("PLANTED", planted).replace("$0", edit["at"])
            sources[edit["file"]] = text.replace(edit["at"], put).encode()
    if stale:
        sys.exit("\n".join(stale))

    copy = TARGET / label
    for file in copy.glob("crates/**/*"):
        if file.is_file() and str(file.relative_to(copy)) not in sources:
            file.unlink()
    for name, content in sources.items():
        # A file that is left alone is not compiled again.
        if not (copy / name).exists() or (copy / name).read_bytes() != content:
            (copy / name).parent.mkdir(parents=True, exist_ok=True)
            (copy / name).write_bytes(content)
    return copy
