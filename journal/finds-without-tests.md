# Finds that have no test yet

These are leads, and were not shown twice:

- With two hung operators and an overdue interval, an auditor takes 20 to 30 s for each interval.
- A journal of the office that is begun again can reuse a generation that an older backup names.
- Python's `follow(after=K)` may lose an interval that it had passed over, at a restart.

One lead is struck. A record of 101 intervals on 6d60d3e3 saved only 3,770 of 15,225 reports, under a load of over 240. With 16 cores of its own, the same seed on 5c04a172 saved 11,263 of 15,602, and kept every rule. Many of its meters are late or cheat on purpose.
