# Looking for secrets in what the programs say

**Current.**

Secrets print as placeholders, but nothing showed that no line gets round that, in our code or in a library's at `trace`.

`logs_metrics_pages_and_errors_hold_no_secret` runs four nodes with TLS and tokens, a gateway and two homes, all logging at
`trace`. It takes them through a conflict, a bad proof, a restart, a wrong token, unreadable rows and three damaged secret files.
Its keys come from a seed, so it can work out every key, pad, share and blinding. It then searches the logs, metrics, pages and errors for
nine bytes of each: raw, in hex either way round, in base64, as a list of numbers, and escaped.

A household's reading has five digits at most, and would be found in any port number. So the meters are industrial, with readings of ten.

It found nothing. To know that it could, eight leaks were planted, one at a time. It failed on each, and named the right secret.

| planted | where | as |
|---|---|---|
| one meter's share | a node's standard error | a scalar's `Debug` |
| one pad | the log, as the cache is read | a list of bytes |
| the key file | the log | TOML |
| a reading | a home's log | a number |
| a token | the log, at the gate | the header's text |
| the signing key | `/v1/status` | a list in hex |
| a coalition's key | a metric's label | a list of bytes |
| the line that a parser stopped at | the error for a damaged key file | TOML |

It cannot see a line that the run never reaches, or a secret that was transformed first. The ceremony's commands, a handover, and
a worker's sums before they are opened are not covered.
