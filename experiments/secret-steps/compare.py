#!/usr/bin/env python3
"""`cargo build --release && ./compare.py [WORK...]`: runs each piece of work on three sets of secrets.

It counts the instructions that ran at other moments, and those that touched memory through a register whose value
differed. Both should be 0, except for `control`. `--features gridsum-curve/no-avx512` gives the next engine.
"""

import re
import subprocess
import sys

PROGRAM = "target/release/secret-steps"
REGISTERS = "r8 r9 r10 r11 r12 r13 r14 r15 rdi rsi rbp rbx rdx rax rcx rsp".split()


def output(*command):
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def trace(work, reading):
    engine, *rows = output("setarch", "-R", PROGRAM, work, reading).splitlines()
    return engine, {int(address): rest for address, *rest in map(str.split, rows)}


def disassemble(addresses):
    # gdb also loads at fixed addresses, and sees into the C library.
    script = "break main\nrun\n" + "".join(f"x/i {address}\n" for address in addresses)
    lines = subprocess.run(["gdb", "-q", "-ex", "set width 0", PROGRAM], input=script, capture_output=True, text=True)
    found = {int(a, 16): text for a, text in re.findall(r"(0x[0-9a-f]+)(?: <.*>)?:\t(.*)", lines.stdout)}
    return {address: found[address] for address in addresses}


for work in sys.argv[1:] or "control check share sign verdicts meter-pads pads pads-in-lanes household industry".split():
    (engine, first), *others = [trace(work, reading) for reading in ["00000", "65535", "21930"]]
    code, order, memory = disassemble(first), set(), set()
    for _, other in others:
        order |= {a for a in first.keys() | other.keys() if first.get(a, [])[:2] != other.get(a, [])[:2]}
        for address in first.keys() & other.keys():
            differing = {name for name, a, b in zip(REGISTERS, first[address][2:], other[address][2:]) if a != b}
            operands = " ".join(re.findall(r"\(.*?\)", code[address]))
            used = set(re.findall(r"%(\w+)", operands))
            if ("mm" in operands or differing & used) and not re.search(r"lea|nop", code[address].split("(")[0]):
                memory.add(address)
    steps = sum(int(row[0]) for row in first.values())
    masked = sum("(" in text and "{%k" in text for text in code.values())
    print(f"{engine}, {work}: {steps} steps, {len(order)} out of order, {len(memory)} addresses, {masked} masked accesses")
