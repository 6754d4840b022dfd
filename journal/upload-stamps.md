# Dating uploads by the kernel's stamps

**Current.** The stamps were tried, and are not used. [Two of the kernel's counters](#what-is-kept) are.

A node that stood still across a cutoff [counts a late upload that its gateway has not marked](bugs/bug-unmarked-late-upload.md). The kernel stamps what it receives, but merges the segments that wait, and keeps the last stamp.
So the rule that was tried has two halves. A node counts such an upload only if the stamp is by the cutoff. And from 3 s before the cutoff, a gateway sends nothing more on a connection with an unanswered upload: it opens another, and neither pings nor hangs up.
It was to stay only if it lost no more readings.

`experiments/upload-stamps.patch` is the prototype, for one cutoff, with switches in the environment. Each figure is one run of the promise check with seed 0, in a debug build, and is how many of 9,867 readings were listed.

| case | without the rule | with it |
|---|--:|--:|
| `busy-gateways` | 9,372 | **8,641**, and B10 is broken |
| `gateways-hang-up` | 9,384 | **8,803**, and B10 is broken |
| `busy-gateways`, if a new connection must wait for its server, as under TLS | 9,372 | **8,460** |

No run counted a late reading, with the rule or without. `pause-all` has no gateways, so it was run only without the rule, and kept every promise.

My first prototype let bytes that came after the pause overwrite a connection's stamp, and I blamed its losses on that: it listed 9,231 and 8,885. Mending it did not help. I did not find which bytes spoil the stamps in the first two rows, so a better gateway might do better there.
It could not mend these two:

- **TLS.** A node that stands still cannot finish a handshake, so nothing from the last 3 s reaches it. That is the third row.
- **A gateway that ends.** `experiments/tcp_stamps.py` sends an upload on time, and reads it only later. If its sender then did nothing, 0 of 20 looked late. After a ping, 20 did. After the sender closed its socket, as the kernel does for any process that ends, 20 did.

So the rule trades a true reading that is counted a little late for on-time readings that are lost for good.

## Other ways to date the bytes

Linux's `tcp_try_coalesce` merges a segment into the buffer before it, and gives that the new stamp. No option of a socket turns this off, but it fails for a buffer that has a clone. `experiments/tcp_stamps.py` now tries two more means. These are how many of 20 uploads looked late, on Linux 7.3:

| the upload | by its stamp | by `tcpi_last_data_recv` | by its stamp, while an unread raw socket holds clones |
|---|--:|--:|--:|
| on time | 0 | 0 | 0 |
| on time, and then its sender ends | **20** | 0 | 0 |
| on time, and then a ping | **20** | **20** | 0 |
| the same, after a stranger has sent 20 MB | **20** | **20** | **20** |
| late, with or without a ping | 20 | 20 | 20 |

So a gateway that ends is no longer an obstacle, but one late byte still spoils what lies before it. The raw socket dates truly until a flood fills it. A node must then either trust the mark, which a liar can bring about, or lose on-time readings to any stranger.
It also needs `CAP_NET_RAW`, with which the process that holds the keys could read all of its machine's traffic. The package gives a node no capability.

These were only weighed:

| option | why not |
|---|---|
| A socket filter that drops what is late | Classic BPF has no clock, and eBPF needs a privilege. |
| A timed read by `io_uring` | Its work stops with the process. |
| A second process that sets the marks | It would pass our tests, which stop one process. A frozen container stops both. |
| Trust no unread upload, and have gateways repeat them as datagrams | Every gateway that is older, or has no UDP, would lose on-time readings. |

## What is kept

A rule that refuses only what is *proved* late loses no reading, so that much was built. `TCP_INFO` says how many segments have brought data, when the last did, and, until the node first sends, when the connection was opened.

| the unread bytes | what is proved | kept |
|---|---|---|
| are on a connection that was opened late | All are late. | yes |
| came in one segment since the node last looked, and that was late | All are late. | yes |
| came in several, and the last was late | Only the last byte is. The [whole reports before a cut](bugs/bug-upload-cut-short.md) must count, so to refuse the upload would lose those. | no |
| follow a merged buffer with a late stamp | They are late. But the first buffer, which is not dated, holds any usual upload whole. | no |

We first meant to date the bytes when the next mark is set. But after a pause a connection may run before that, so it also looks for itself if 50 ms have passed.
