# Finds that have no test yet

Each of these bugs still needs its own entry and its expected failure.

| bug | how it showed | cause, and a fix to try |
|---|---|---|
| silent-proxy-holds-uploads | On 6d60d3e3, each operator's name led to two proxies that speak only HTTP/1.1. After ten readings through a gateway, the proxy in use began to drop packets. The next reading had no receipt in 55 s, in three runs, and the gateway logged nothing. With HTTP/2 it was saved in 23 s. | By reading, `http1::Pool::send` waits 30 s on the dead socket, and then dials the same address. An address that has once answered is no longer tried last. |
| overload-starves-checks | [The scheduler's entry](scheduling-rounds.md#what-was-missed) has the runs. | Shed repeats at the socket, before their tickets are checked. |

These are leads, and were not shown twice:

- In a record of 101 intervals with 40 faults on 6d60d3e3, many intervals counted nothing, and 3,770 of 15,225 reports were saved. All that had reached three operators on time counted. The machine's load was over 240, so the meters may have sent late.
- After a wipe or a rollback just at a cutoff, beside two liars, totals took 53 s in three runs of three. That is three faults, but it looks like one timeout.
- With two hung operators and an overdue interval, an auditor takes 20 to 30 s for each interval.
- A slow gateway accepts a certificate that has expired, for as long as its links last.
- A journal of the office that is begun again can reuse a generation that an older backup names.
- Python's `follow(after=K)` may lose an interval that it had passed over, at a restart.
