# A margin that cannot be known

**Current.**

[The live estimate](whole-districts.md#the-live-estimate) came with a margin that was said to hold 9 times in 10. With three meters of 1 MW among 5,000 homes it held 3 times in 10, and the row looked like any other.
A caption said that it was for homes alone, but a program that reads the API or a CSV sees no caption.

## No formula mends it

The district is 5,000 resampled Swiss homes over a week, with 5% of readings missing at random. The works take a steady load. These figures are from NumPy. Errors are the root mean square, as a share of the mean load.

| works | error of the total | of the estimate | the margin holds | it would have to grow | holds if widened by all that is added | holds when every works is counted |
|---|--:|--:|--:|--:|--:|--:|
| none | 5.2% | 0.5% | 96% | | 100% | |
| 3 of 100 kW | 5.2% | 0.6% | 92% | | 100% | 96% |
| 3 of 1 MW | 5.9% | 3.0% | 31% | 7 times | 88% | 37% |
| 3 of 10 MW | 11.2% | 10.3% | 0% | 28 times | 84% | 0% |
| 30 of 1 MW | 5.8% | 3.0% | 9% | 4 times | 95% | 0% |
| 3 that export 1 MW | 6.9% | 5.0% | 13% | 9 times | 85% | 16% |

In none of them did the mean reach the 4,096 Wh at which the estimate is withheld. The last column shows that it is not only a missing works that breaks the margin. Those that are counted raise the mean at which missing homes are taken.

## The options

| option | verdict |
|---|---|
| Widen every margin by all that the estimate adds. | It is 6% in place of 1% for every district of homes, which is more than the total's own error. It still fails in three of the rows above. |
| Sign each district's count of industrial meters, enrolled and counted. | It is honest, and needs nothing of the reader. But it gives no margin when a works is missing, and only the one of 6% when none is, since the works' share of the total must stay hidden. So it mostly says whether a district has any. That is public already, and changes only with the roster. The price is a signed format, with the aggregators, the audit, every verifier and the vectors. |
| Have each reader derive the roster. | The page, the command and the mirror would each replay two million rows for one number. |
| Have the mirror add an unsigned mark. | The command, Python and the page would then take one operator's word, which they do nowhere else in a row. |
| Give no margin at all. | It is honest and the smallest, but districts of homes lose one that holds. |
| **Give no margin unless the reader says that no meter is industrial.** | Chosen. No format changes, and no sum is opened. Whoever does nothing is told nothing false. |

The option is `homes_only` in the API, the command and Python. On the page it is a box, which is cleared when another district is chosen. `gridsum roster show` tells anyone where it is true. A total that lacks nobody keeps its margin of 0.

Its price is that nothing checks the reader's word, or notices when a works is enrolled later. A system with any industrial meter has no margin either. If those come to matter, the signed count is the next step.

The estimate itself is still given, with `± unknown`. With three works of 1 MW it was never further off than the total. With three of 10 MW it was in 84% of intervals, and the API's page warns of that.

## The final series

| from the real office, with three works of 1 MW | signed total | estimate | the margin for homes would hold | final series |
|---|--:|--:|--:|--:|
| error | 5.4% | 2.5% | 33% | 2.5% |

The series adds up to the bills, but in a single interval it is no better than the estimate, and misses the 1.5% that it meets for homes. The statements say how much a works missed in a band, and the totals do not say when.
The office has the roster, so it already warned that the district "has industrial meters", and it states no margin. It was left as it is.

The public lists do say when each works was missing, so the office could put that energy there. But the series would then show that meter's own mean load to whoever subtracts the totals.
