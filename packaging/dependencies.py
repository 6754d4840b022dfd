"""What the programs are built from: a CycloneDX list, and the notices that its licences ask us to pass on."""

import json
import re
import subprocess
import tomllib
from collections import defaultdict
from pathlib import Path

PAGE = Path("crates/service/api/page")
GLIBC = """\
The static programs contain the GNU C Library, which is under the LGPL, version 2.1 or later
(https://www.gnu.org/software/libc/). To link them with another, run scripts/package in gridsum's source.
"""


def output(*command: str | Path) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def crates(architectures: list[str]) -> list[dict]:
    """Cargo's account of each crate of other people's that goes into the programs, or helps to build them."""
    targets = [f"{architecture}-unknown-linux-gnu" for architecture in architectures]
    programs = [f"--package={name}" for name in ("gridsum", "gridsum-meter-cli", "gridsum-lab-cli")]
    options = ["--locked", "--edges=no-dev", "--prefix=none", "--color=never", *(f"--target={it}" for it in targets)]
    used = set(re.findall(r"^(\S+) v(\S+)", output("cargo", "tree", *programs, *options), re.MULTILINE))
    platforms = [f"--filter-platform={target}" for target in targets]
    known = json.loads(output("cargo", "metadata", "--locked", "--format-version=1", *platforms))["packages"]
    found = [crate for crate in known if crate["source"] and (crate["name"], crate["version"]) in used]
    return sorted(found, key=lambda crate: (crate["name"], crate["version"]))


def bill_of_materials(version: str, crates: list[dict], build: dict[str, str]) -> dict:
    locked = tomllib.loads(Path("Cargo.lock").read_text())["package"]
    checksums = {(crate["name"], crate["version"]): crate.get("checksum") for crate in locked}
    components = [
        component("cargo", crate["name"], crate["version"], crate["license"])
        | {"hashes": [{"alg": "SHA-256", "content": checksums[crate["name"], crate["version"]]}]}
        for crate in crates
    ]
    for path, package in json.loads((PAGE / "vendor/package-lock.json").read_text())["packages"].items():
        # esbuild only bundles the others.
        if path and "esbuild" not in path:
            components.append(component("npm", path.split("node_modules/")[-1], package["version"], package["license"]))
    metadata = {
        "component": {"type": "application", "name": "gridsum", "version": version},
        "properties": [{"name": f"gridsum:{name}", "value": value} for name, value in build.items()],
    }
    return {"bomFormat": "CycloneDX", "specVersion": "1.5", "metadata": metadata, "components": components}


def component(registry: str, name: str, version: str, licence: str) -> dict:
    url = f"pkg:{registry}/{name.replace('@', '%40')}@{version.replace('+', '%2B')}"
    licences = [{"expression": re.sub(r" ?/ ?", " OR ", licence)}]
    return {"type": "library", "name": name, "version": version, "purl": url, "licenses": licences}


def notices(crates: list[dict]) -> bytes:
    """Each text once, under the names of all who use it."""
    users = defaultdict(list)
    for crate in crates:
        files = sorted(path for path in Path(crate["manifest_path"]).parent.iterdir() if path.is_file())
        texts = [path.read_bytes() for path in files if re.match("LICEN[CS]E|COPYING|NOTICE", path.name.upper())]
        for text in texts or [f"Licensed under {crate['license']}.\n".encode()]:
            users[text].append(f"{crate['name']} {crate['version']}")
    users[(PAGE / "static/vendor/LICENSES.txt").read_bytes()].append("the control room's libraries")
    users[GLIBC.encode()].append("glibc")
    theirs = (f"\n==== {', '.join(names)} ====\n\n".encode() + text for text, names in users.items())
    return Path("LICENSE").read_bytes() + b"".join(theirs)
