"""Compiles the real ifma.rs and avx2.rs with `tracer.rs`, to learn which instructions each operation runs."""

import re
import shutil
import subprocess
import tempfile
from dataclasses import dataclass, field
from pathlib import Path

HERE = Path(__file__).resolve().parent
FIELD = HERE.parents[1] / "crates/core/curve/src/field"

# Only the imports and the detection of the processor are rewritten, and tests and what only moves words are left out.
REWRITES = {
    r"use core::arch::.*": "use crate::Vector;",
    r"use pulp::bytemuck::cast;": "use crate::cast;",
    r"pulp::simd_type!": "crate::simd_type!",
    r"cpufeatures::new!.*": "",
    r"\.filter\(\|_\| enabled::get\(\)\)": "",
    r"(?s)    ///[^\n]*\n[^\n]*\n    fn transpose_words.*?\n    }\n": "",
    r"(?s)#\[cfg\(test\)\].*": "",
}
ARITHMETIC = """
    "add" => |a, b| (a + b).limbs,
    "sub" => |a, b| (a - b).limbs,
    "mul" => |a, b| (a * b).limbs,
    "square" => |a, _| a.square().limbs,
    "least" => |a, _| a.least()
"""
LOOSE = """
    "loose_sums" => |a, b| (&a.plus_minus(b).0 * &a.plus_minus(b).0).limbs,
    "loose_differences" => |a, b| (&a.plus_minus(b).1 * &b.plus_minus(a).1).limbs
"""
TRACES = {
    "ifma": f'crate::trace!("ifma", EightLanes, Wide, {ARITHMETIC});',
    "avx2": f'crate::trace!("avx2", FourLanes, Quad, {ARITHMETIC}, {LOOSE});',
}


@dataclass
class Operation:
    form: str
    name: str
    # Each is the number of its result, the instruction's name, and its operands.
    instructions: list = field(default_factory=list)
    # The numbers of the results that are the limbs of the answer.
    limbs: list = field(default_factory=list)


def operations(mistake=("", "")):
    """Traces every operation. A mistake is a piece of the source, and what to put in its place."""
    with tempfile.TemporaryDirectory() as folder:
        folder = Path(folder)
        shutil.copy(HERE / "tracer.rs", folder)
        common = re.search(r"(?s)/// One bit for each lane.*(?=/// For any processor)", (FIELD / "mod.rs").read_text())
        (folder / "common.rs").write_text(common[0])
        for form, trace in TRACES.items():
            source = (FIELD / f"{form}.rs").read_text().replace(*mistake)
            for pattern, replacement in REWRITES.items():
                source = re.sub(pattern, replacement, source)
            (folder / f"{form}.rs").write_text(source + trace)
        subprocess.run(["rustc", "--edition", "2024", "tracer.rs"], cwd=folder, check=True)
        output = subprocess.run([folder / "tracer"], stdout=subprocess.PIPE, text=True, check=True).stdout

    traced = []
    for first, *rest in map(str.split, output.splitlines()):
        if first == "begin":
            traced.append(Operation(*rest))
        elif first == "end":
            traced[-1].limbs = rest
        else:
            traced[-1].instructions.append((first, *rest))
    return traced
