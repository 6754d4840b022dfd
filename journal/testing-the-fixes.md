# Nine tests of d9c22dcf and of its fixes

This is a record. Each test was made by a model that had written none of the code, on real processes, with a control for each find. None was an outside audit. They had two to four cores each, on a busy machine, and at most 50,000 meters.

## Of d9c22dcf

None lost a saved reading or got a wrong total.

| subject | finds | the worst |
|---|--:|---|
| the core, with 13 records of clients: 503 intervals, 283 faults and 34 handovers | 5 | A thin link to the anchor stopped totals. |
| clients and connectors | 5 | Home Assistant's outage sensor was not read during an outage, so a total was one home's reading. |
| the operator's and the utility's tools | 8 | A register that was cut short gave the same leak. [An older journal](bugs/bug-older-journal-passes-for-newer.md) deleted recorded moves. |

## Of the fixes

Each had 15 to 40 minutes of playing.

| fixes | finds | the worst |
|---|--:|---|
| [the count of five](five-cold-operators.md) | 4 | [A damaged anchor](bugs/bug-damaged-anchor-allows-count.md) let it lose 70 saved readings, which d9c22dcf does not. |
| readers and the office | 8 | [A partial power cut](bugs/bug-estimate-lights-power-cut.md) was 49% off, where d9c22dcf was right. |
| stalls, erasure and the wait before a seal | 4 | After a rotation, meters on a mesh got no receipts. |
| backups, registers and tokens | 7 | A bad export went on disowning meters after its remedy. |
| [crowding](crowding.md), and the meter | 2 | [Answers come late](bugs/bug-crowded-meter-answers-late.md). |
| the second fixes to the anchor, the office and the feed | 4 | The damaged anchor lost saved readings again, around an upgrade. |

**Every set of fixes was broken, each by at least one fault that the fixes had made.** The count had a model and a referee, and both took an anchor's disk for kept or lost, never for half kept. Several of the others had removed a refusal that was doing more than it said.

**Nobody has attacked** the fixes that followed these tests, but for those in the last row. Nor the time that a boot recalls, the gateway's bounds, dated uploads, message ids, the head-end, or crowding's final rules. The pages' fixes, and the time's share under a flood, were only read.
