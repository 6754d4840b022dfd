# Values that are read once, and success that is not looked at

**Current.** Two mistakes made many of the bugs of d9c22dcf, so the operator's tools, the servers and the gateway were searched for each. The search went through every place that opens a file, ignores a result or prints a success. It was by reading, unless a row names a bug with a test.

## Read once

| value | finding |
|---|---|
| Tokens of gateways, readers, the feed, the auditor, the office and `roster sync`; the office's token; Home Assistant's; the feed's MQTT password | [Fixed](bugs/bug-tokens-read-once.md). A meter's MQTT password was already read for each connection. |
| A gateway's `--ca` | Fixed with them. It was looked at once a minute, and taken only after a failure. |
| A gateway's `--utility-ca`, for the office | Fixed in the same way. |
| The utility's key in `roster sync --follow` | Fixed in the same way. After a handover to another key, no swap was handed in until a restart. The test is `a_sync_that_keeps_running_takes_up_the_utilitys_new_key`. |
| A token, for the length of a response | [Fixed](bugs/bug-revoked-token-keeps-stream.md). |
| The disk under a backup's folder, and the backup itself | [Fixed](bugs/bug-backup-on-the-bare-mount.md), and [fixed](bugs/bug-backup-trusted-by-name.md). |
| The roster's file, told by its length and time; whether it is still sound | [Fixed](bugs/bug-restart-drops-sound-roster.md), and [fixed](bugs/bug-stale-file-passes-beside-swaps.md). |
| A gateway's `--handovers`, taken to be as it was written | Fixed: it is compared at each poll. A file that was lost stayed so until the next handover. The test is `a_file_that_is_lost_or_damaged_while_the_gateway_runs_is_written_again`. |
| A server's certificate and its tokens | Sound. Both go by contents. |
| A reader's `--ca` | Sound. It is read again whenever a card names an authority that it lacks. |
| The first committee's schedule, in the gateway, the mirror and `gridsum roster` | Sound. They use only the intervals' starts and length, which no handover changes. |
| Host names | Sound. They are resolved for each connection. |
| A node's other settings, the anchor's and the office's keys, the feed's points and `--mqtt-ca`, a meter's `--utility-ca`, and the system's authorities | Still read once. The manual says to restart for the settings and the feed's files. |

## Success

| command | finding |
|---|---|
| `backup` | [Fixed](backups.md#when-an-older-backup-goes). Any failure now withdraws the node's note too. |
| `roster approve`, `roster review` | [Fixed](bugs/bug-stolen-key-runbook.md). |
| `node --check` | [Fixed](bugs/bug-check-urges-early-card.md). |
| The example head-end's SET | [Fixed](bugs/bug-one-meter-stops-head-end.md). |
| `token` | [Fixed](bugs/bug-token-of-the-same-name.md). |
| A register that parses | [Fixed](bugs/bug-cut-register-shows-home.md). |
| `calendar propose` | Fixed, with no test. It ended with "Every calendar that is due is published" after one had not been signed again. Its exit code was right. |
| `epoch approve` | Fixed. Root could leave an approval that the node cannot read. The test is `root_approves_no_committee_in_the_nodes_folder`. |
| `export`, and the auditor's bundles | Sound. The buffer is flushed before the file takes its name. |
| `rejoin`, `force-seal` | Sound. Both wait for the node's answer. |
| `roster change`, `roster sync`, `epoch wait`, `ceremony rotate` | Sound. They report what a verified history or all members' signatures show. |
| `certificate`, `key`, `page`, `restore` | Sound. They report only files that they have written. |

Not searched: a data folder or an anchor's store that is removed or mounted over while its program runs.
