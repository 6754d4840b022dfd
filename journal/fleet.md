# Playing millions of separate meters on a few cores

**Current.** By default its meters now send one datagram [to a relay](relaying.md), and no longer seven.

The lab's meters used to share uploads, and with them the checking of signatures. A real meter sends seven datagrams,
keeps its own timers and verifies five acks. The fleet now does the same for each, with the meter library's own state machines.
Every figure below is from a 32-core machine that had other work, so the load average is given. None is a benchmark.

## Verifying without holding up the sends

A meter's five verifications took 270 to 310 µs, which is ten core-minutes for two million. (They have since used tables of the operators' keys, as gateways do.) That cannot fit in a 10 s burst, on
32 cores or on a part's one. A cache of verified signatures would fit, since 32 meters share each, but it is the shortcut that no real meter has.

So verifying waits, and three rules keep the wait out of the record:

- An answer is dated by the kernel's stamp on its datagram.
- A signed answer is put by, unverified, and its operator is not asked again meanwhile. Only when the answers in hand would end the
  exchange does the meter go to a verifier. Had it gone at its first answer, its retries to the others would have waited too.
- Verifiers have the lowest priority, and the nodes get the cores first.

The first version gave the work to a thread pool, and took it back through a channel. Its sends fell behind, although the sending threads had
the highest priority. The likely cause is that waking a pool's thread takes a lock, which a thread without a core may hold. Now a sender only ever
*tries* one lock, and verifiers look for work by themselves. With 50,000 meters in 5 s, alternately:

| hand-over | load average | worst lag of a send |
|---|--:|--:|
| a pool and a channel | 54, 67 | 69 ms, 670 ms |
| a lock that is only tried | 54, 62 | 17 ms, 14 ms |

What remains is the datagrams themselves: 12 to 25 µs of the fleet's time for each one sent and answered, in a profile with no peak, mostly the kernel's.

## Two things that it found in the node

Both showed with 200,000 meters in one second, which is the rate of two million in ten, and seven nodes on the same machine.

**Readers starved.** The threads that read datagrams had the same priority as those that verify, and the kernel dropped what they did not get to.
Living meters sent again, but dying ones' readings were lost. Readers now raise their priority if they may.

| readers | load average | dropped at a node |
|---|--:|--:|
| as equals | 61, 278 | 0, 157,000 to 426,000 |
| first | 210, 256 | 0, 0 |

At load averages of 750 and more they dropped datagrams all the same, and the fleet itself was seconds behind.

**Polls fed on themselves.** A node told meters how long to wait from its number of cores. Seven nodes on one machine each count all 32, so
meters came back far too soon: 20 to 57 polls each, whose cost slowed the nodes further. A busy node now goes by the rate at which it has really been judging.
The runs that were to compare the two fell in load averages of 680 to 960, and prove nothing: 25 and 49 polls a meter with the change, and 56 without.

## Choices that were reasoned, not measured

- **Cut and slow links are acted out at the meters' end.** A UDP proxy would be the more general tool, but needs a socket for each
  of the fleet's ports at each node, doubles the cost of each datagram, and can lose some unnoticed. The price is that other
  programs' datagrams do not reach a node that such a fault names.
- **Chance never loses a dying meter's datagram.** The scenario says whom it reached, and the checker holds the committee to that.
- **Hacked meters come in two halves.** What may be counted has to be in the scenario, or no checker could judge the total. What must never be
  counted, such as a bad signature under a good ticket, has no name in the format, and is played on meters that have no row. The
  held-back reports are valid on purpose: a node that let one in after the cutoff would fail the check.
- **Replays are made again from the keys,** not captured, which would need root. But for the token, they are the honest bytes.

## A wrong guess

A meter that dies after sending to all seven was always `saved` in uploads, and the test expected the same of datagrams. It failed on a busy
machine: a datagram is held for 900 ms, and a dead meter does not poll. Its reading is counted, and the test now asks for that.
