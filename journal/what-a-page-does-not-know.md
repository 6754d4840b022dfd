# What a page does not know

**Current.**

A walk through both pages as a user found nine faults and nine smaller ones. Four showed wrong figures, and three of those had one cause: the page had a state for "verified" and none for anything else.
Totals lay in maps, where an absent entry could be on its way, lost to the network, never published or too old to verify. Each panel guessed. The days took "the fetch has ended" for "there is no more",
and the slider kept the last figures that it had.

## A state for each interval

`data/history.js` now holds, for each interval, a verified total, a gap with its reason, or nothing. A fetch that fails changes nothing, so "could not fetch" is simply an unknown interval after an attempt.
`view/fetching.js` has the one hook that fetches, tries again (after 2 s, doubling to 30 s) and gives an outcome only for the subject that was asked about. Charts, days, the slider and the margin all use it.

| who may say that a total does not exist | verdict |
|---|---|
| the first node that answers | One liar makes a hole in an export. |
| any three answers, as before | A node that is behind answers honestly with nothing, and the address that served the page counted as an eighth operator. |
| three members whose status is past that interval | Chosen. One of them is honest and has reached the interval. |
| all seven | Two that are down would block every export with a gap. |

A gap is asked about again with each new total, since an interval can be published late. A page that reaches fewer than three operators can confirm no gap, and offers no file for a range that has one.

## No figure under another's heading

| while the chosen interval is being fetched | verdict |
|---|---|
| keep the old figures, as before | Smooth, and wrong for as long as the fetch fails. |
| keep them dimmed, under their own heading | Two intervals on one screen, and a screenshot shows the wrong one. |
| show the new heading and no figures | Chosen. The tiles blink during a drag. The summary keeps its height: in the first screenshots it shrank by about 80 px, and moved the slider. |

The interval, the stretch of the charts, the district and the dates now live in the address, and every panel derives from them. That one change gave an old day its own curve, and made a reload and an edited address work.
A peak is shown only once every interval of the chart is known.

## The rest

| fault | cause | now |
|---|---|---|
| A typed day past today ended the range on the 3rd. | The field passed on only valid dates, and "03" is valid on the way to "31". | Every date is passed on, kept to the days that have totals, and the page says so. |
| The demo denied a margin. | The question had the town's dates, and the nodes keep the committee's. A failure also read as a denial. | It has the committee's times, and three answers: yes, no and could not ask. |
| Today's coverage was 51.8%. | The column was the API's `coverage`, which counts hours to come as missing. | It is the share of meters in the signed intervals. The CSV keeps the API's columns. |
| A starved demo said "every total exact". | No published total was wrong, since there was none. | It counts exact, refused and uncompared totals. |
| A download failed in silence. | Without a token it was a link, whose failure a page cannot see. | It is always fetched first, so the browser holds the whole file. |
| Invoices had no filter by district. | The office lists only the first 200, so the page had nothing to filter. | The office keeps a list for each district, of 5 to 200, within 200,000 in all where the districts allow it. |

A change of district in the invoices reads no statement again, since the lists are made in the pass that makes the overview.
