# Skipping the history: a wiped node takes part at once

**Current.**

**Problem.** A wiped node [was in no round](bugs/bug-wiped-node-waits-for-history.md) until it had read every interval's totals, since any of them might have adopted a change. On 1bd5d95f it fetched 77 intervals a second with 400 districts, 11.5 with 600 and 3.8 with 8,192.
A year would have taken from 8 minutes to 2.6 hours, and fifteen times as long with intervals of a minute.

## Knowing the present terms

| option | why not, or why |
|---|---|
| Only fetch faster. | A year of 34,000 districts is about 100 GB. |
| Fetch every signed summary first. | It trusts nobody. But a peer opens 35,040 files for a year, or 525,600, and the node checks five signatures for each. |
| Put the head of the amendments in each summary. | One summary would prove all. But every reader verifies that format, and it proves nothing of a stored history. |
| The latest summary's committee and roster. | They leave out what was adopted within the last notice, and announcements. |
| **The adoptions, and `f + 1` members' word that there are no more.** | Chosen. |

The first plan asked `f + 1` members of each epoch to vouch for each gap between two adoptions. After years there may not be three of the first committee left. Nor is it needed: amendments are a hash chain,
so the adoption that continues a history proves the gap before it, whoever sends it. Only the tail is on anyone's word, and three members include an honest one. A liar that leaves a change out is then simply not among the three.

Three more rules leave slack:

- Each word comes with the signed summary of its last interval, which must verify under the committee that the node believes in. So three retired keys are not enough to hide a handover.
- The skipped totals are read as they come. If one adopted what the history lacks, the node says so and goes back to it.
- Until all are read it signs and votes for no change. That is on its disk before it skips, since a restart would otherwise take the last adoption for how far it had read.

A node skips only if `f + 1` peers claim to be over 32 intervals ahead, so a short outage goes as before. It stays unready until it has the whole history, because its mirror cannot yet stand in for another.

## Fetching the rest

The old way asked three peers for each interval, twice a second. That suits the next totals, where a liar's silence costs time. The past needs rate, so it has a task of its own.
Each peer is asked for up to eight other intervals, and for more with each reply. One is asked of up to three peers only when there are no others to give out.
Those totals go straight to the disk: in the archive's queue they would have had no bound, and the oldest are written first there, ahead of a new interval's.

Retention counted back from the first missing totals. It would have pruned nothing meanwhile, and had the node ask for lists that are a year old. It now counts from the first unsettled interval.

Lists were asked for in the order in which they were found missing. In the first run of `wiped-long-history` the peers had no old ones, and the one list that mattered waited minutes behind those. The newest now goes first, until three peers have failed it.

## Results

These are single runs of `wiped-long-history`, with debug programs on four cores, folders in memory, 1,000 meters, and links of 10 ms each way. Two other operators were dead, so the next interval needed the wiped one. The totals were in the format of 1bd5d95f.

| history | before | now |
|---|---|---|
| 6,000 intervals | the next totals came 15.1 s after their cutoff, which broke B15 | 0.7 s, and every rule was kept |
| a year: 35,040 | not run | It had skipped 0.9 s after its start, and had all totals after 55 s: 640 a second. |
| 2,000, with 600 more districts | 11.5 a second, in another set-up | 87 a second |

Each rate is what four peers allow, by arithmetic. Small totals are bound by a peer's budget of 166 requests a second. Large ones are bound by its share of the link that the roster calls for, which for so few meters is 1 MiB/s.

The last two runs were only timed, and not judged. In the year's, a node that was not wiped had yet to copy its made-up past to its public folder when the case ended. The other was cut short.
A real disk, several workers, and a past with many changes were not played with real processes. The worker's tests have three changes of the roster, and no handover.
