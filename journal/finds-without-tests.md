# Leads that have no test yet

The eight bugs that tests of 95b42e6e and a1287559 found now have [their own entries](bugs/README.md).

These are leads, and were not shown twice:

- With two hung operators and an overdue interval, an auditor takes 20 to 30 s for each interval.
- A slow gateway accepts a certificate that has expired, for as long as its links last.
- A journal of the office that is begun again can reuse a generation that an older backup names.
- Python's `follow(after=K)` may lose an interval that it had passed over, at a restart.
