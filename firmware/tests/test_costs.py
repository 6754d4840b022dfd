"""The firmware's bytes, and what they cost."""

import subprocess
import tempfile

import pytest
from world import BILLING, BUILT, HANDOVER_BYTES_MAX, M0, M4, World, boot, close, in_parallel, vector

KB, M = 1024, 1_000_000


@pytest.mark.parametrize("image", [M4, M0], ids=lambda image: image.stem)
@pytest.mark.parametrize("index", [0, 1], ids=["household", "industrial"])
def test_a_report_has_the_bytes_of_the_test_vector(image, index):
    """The build for a Cortex-M0 runs on this board too, whose instructions include the M0's."""
    report, keys = vector("report")[index], vector("meter-keys")[index]
    world = World(report["interval"] - 1, report["wh"])
    identity = {"meter": report["meter"], "secret": bytes.fromhex(keys["seed"]), "industrial": index == 1}
    with boot(world, image=image, **identity) as meter:
        meter.run_through(report["interval"])
    assert world.reports == {report["interval"]: {bytes.fromhex(report["bytes"])}}
    assert meter.saved() == [report["interval"]]


@pytest.mark.parametrize("image", [M4, M0], ids=lambda image: image.stem)
def test_the_instructions_depend_on_neither_the_reading_nor_the_key(image):
    """Nor do the branches or the addresses. Verifying acks is left out: it varies, with signatures that are public."""

    def trace(case):
        wh, secret = case
        with tempfile.NamedTemporaryFile("r") as file:
            plugin = {"-plugin": f"{BUILT}/firmware/trace.so,out={file.name}"}
            with boot(World(0, wh), image=image, secret=secret, qemu_options=plugin) as meter:
                meter.run_through(2)
            calls = [(it.name, it.instructions, *line.split()) for it, line in zip(meter.calls, file, strict=False)]
        # The first report's call also derives the keys and the pads.
        reports = [call for call in calls if call[0] == "transmit" and call[1] > 2 * M]
        assert len(reports) == 2
        receipt = max((call for call in calls if call[0] == "datagram"), key=lambda call: call[1])
        return (*reports, *(call for call in calls if call[0] == "sample")), receipt

    readings = [0, 1, -1, 420, 21_845, -21_846, 32_767, -32_768]
    secrets = [bytes(32), b"\xff" * 32, bytes(range(32)), b"\x55" * 32]
    cases = [(wh, secrets[0]) for wh in readings] + list(zip(readings, secrets[1:], strict=False))
    traces, receipts = zip(*in_parallel(trace, cases), strict=True)
    assert len(set(traces)) == 1, dict(zip(cases, traces, strict=True))
    # This shows that other branches, and other addresses, would be seen.
    assert len({it[2] for it in receipts}) == len({it[3] for it in receipts}) == len(cases)


def footprint(image):
    """The bytes of flash, of static data, and of RAM that is set aside for the stack and the heap."""
    sections = {words[0]: words[1] for line in run("size", "-A", image).splitlines() if len(words := line.split()) == 3}
    symbols = {line.split()[-1]: line.split() for line in run("nm", "--print-size", image).splitlines()}
    heap, stack = int(symbols["memory"][1], 16), int(symbols["__stack"][0], 16) - 0x2000_0000
    code, data, _ = map(int, run("size", image).splitlines()[1].split()[:3])
    return code + data, data + int(sections[".bss"]) - heap, stack + heap


def run(tool, *arguments):
    return subprocess.run([f"arm-none-eabi-{tool}", *arguments], check=True, capture_output=True, text=True).stdout


def instructions(calls):
    return sum(call.instructions for call in calls)


def longest(calls, name):
    return max(call.instructions for call in calls if call.name == name)


def test_the_smallest_processor_has_time_and_flash_to_spare(figure):
    with boot(World(20), image=M0) as meter:
        meter.run_through(21)
        first = meter.calls[:]
        meter.run_through(22)
    second = meter.calls[len(first) :]
    assert meter.saved() == [21, 22]
    figure("M0: flash, with billing, of 262,144 bytes", footprint(M0)[0], 248 * KB, 240 * KB)
    figure("M0: instructions to make the report twice", longest(second, "transmit"), 150 * M, 100 * M)
    figure("M0: instructions to verify and note the receipt", longest(second, "datagram"))
    figure("M0: instructions from the boot to the first receipt", instructions(first))


def through_two_handovers_and_a_reboot(image):
    """The calls of the first interval and of the second, and the peaks of the heap and the stack."""
    with boot(world := World(20), image=image) as meter:
        meter.run_through(21)
        first = meter.calls[:]
        meter.run_through(22)
        second = meter.calls[len(first) :]
        # The second handover takes more memory: two committees are held already.
        for epoch, interval in [(1, 40), (2, 60)]:
            world.hand_over(holds_from=interval)
            world.now = close(interval - 4)
            meter.run_through(interval)
            assert interval in meter.saved() and world.reports[interval].pop()[1] == epoch
        contents = bytes(meter.flash)
    with boot(world, contents, image=image) as again:
        again.run_through(62)
        assert 62 in again.saved()
    heap = max(meter.calls[-1].heap_bytes, again.calls[-1].heap_bytes)
    stack = max(meter.calls[-1].stack_bytes, again.calls[-1].stack_bytes)
    return first, second, heap, stack


@pytest.mark.parametrize("image", [BILLING, M0], ids=lambda image: image.stem)
def test_the_stack_holds_a_boot_after_handovers(image, figure):
    figure(f"{image.stem}: stack at the peak", through_two_handovers_and_a_reboot(image)[-1], 18 * KB, 16 * KB)


def test_ram_flash_and_instructions(figure):
    first, second, heap, stack = through_two_handovers_and_a_reboot(M4)
    flash, static, set_aside = footprint(M4)

    figure("RAM at the peak, through two handovers and a reboot (bytes)", static + stack + heap, 96 * KB, 32 * KB)
    figure("flash, with littlefs and the board's code (bytes)", flash, 256 * KB, 128 * KB)
    figure("instructions for an interval: report, receipt and storage", instructions(second), 30 * M, 22 * M)
    figure("  of those, making the report twice", longest(second, "transmit"), 20 * M, 14 * M)
    figure("  of those, verifying and noting the receipt", longest(second, "datagram"), 7 * M, 6 * M)
    figure("instructions from the boot to the first receipt, pads included", instructions(first))
    figure("RAM at the peak before any handover", static + second[-1].stack_bytes + second[-1].heap_bytes)
    figure("RAM: static data", static)
    figure("RAM: stack at the peak", stack)
    figure("RAM: heap at the peak", heap)
    figure(f"RAM set aside, for handovers of up to {HANDOVER_BYTES_MAX:,} bytes", static + set_aside)
