# Auditing every interval

**Current.**

## The problem

Reports are pruned after two hours. In a trial, nobody could audit last month, and a home could not check yesterday's receipt though its list was still served.

## Options

| keep | a month of two million meters |
|---|--:|
| a bundle of each interval | 1.6 TB |
| **a signed line for each, and a bundle of the first in a run of failures** | about 1 MB |

Lines have no hash chain. Each names its deployment and interval, and the report knows which intervals a month has, so a line that is lost, changed or moved shows as a gap. A chain would make one damaged line spoil the rest.

## Choices

- The first roster and the history are kept between audits. Fetching them anew was 146 MB an interval.
- An interval that cannot be fetched is given up after four tries and four intervals, so that it cannot cost the later ones their audit.
- Metrics are times from the record, and not counters, so a restart ends no alert.
- A receipt is checked without the reports only if more operators than can lie say that they are pruned, and none serves them. The output then never says that the interval passed.
