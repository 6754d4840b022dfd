# Finds that have no test yet

Each of these bugs still needs its own entry and its expected failure.

| bug | how it showed | cause, and a fix to try |
|---|---|---|
| silent-proxy-holds-uploads | On 6d60d3e3, each operator's name led to two proxies that speak only HTTP/1.1. After ten readings through a gateway, the proxy in use began to drop packets. The next reading had no receipt in 55 s, in three runs, and the gateway logged nothing. With HTTP/2 it was saved in 23 s. | By reading, `http1::Pool::send` waits 30 s on the dead socket, and then dials the same address. An address that has once answered is no longer tried last. |
| overload-starves-checks | [The scheduler's entry](scheduling-rounds.md#what-was-missed) has the runs. | Shed repeats at the socket, before their tickets are checked. |

These are leads, and were not shown twice:

- After a wipe or a rollback just at a cutoff, beside two liars, totals took 53 s in three runs of three. That is three faults, but it looks like one timeout.
- With two hung operators and an overdue interval, an auditor takes 20 to 30 s for each interval.
- A slow gateway accepts a certificate that has expired, for as long as its links last.
- A journal of the office that is begun again can reuse a generation that an older backup names.
- Python's `follow(after=K)` may lose an interval that it had passed over, at a restart.

One lead is struck. A record of 101 intervals on 6d60d3e3 saved only 3,770 of 15,225 reports, under a load of over 240. With 16 cores of its own, the same seed on 5c04a172 saved 11,263 of 15,602, and kept every rule. Many of its meters are late or cheat on purpose.

## One failure of the wiped node's test

On 5c04a172, `beside_an_absent_operator_a_wiped_node_that_has_not_voted_rejoins_without_risk` failed once in 108 runs with 36 at once. It gave up waiting for the wiped node to sit its interval out. It was not run again.

In that run totals were 14 s late before any fault, and the restarted nodes logged nothing for 24 s. By the logs' times the test had chosen interval 14. The node sat out 10 to 13, began to recover those from its anchor, and was publishing later intervals at the end.
So it had probably made the folder of interval 14's log, which is all that the test waits for, and had yet to say anything there. It would then have nothing to sit out. That is an inference, and the logs do not show whether 10 to 14 got their totals.
If it holds, the test's set-up is wrong. It should wait until the node has noted the interval, and someone else must check that this is as strict.
