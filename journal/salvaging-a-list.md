# Salvaging a list from the totals

**Current.** With countersignatures, totals can be published while [one honest worker alone has a slice's decision](bugs/bug-countersigned-slice-lost.md). If it loses its disk, the list is gone.

What is scarce is only the certificate. Five workers voted for the proposal, and each first wrote it, and every batch that it reaches, to its log. Three of those are honest. A round is not retired without its list, so they keep all that.

| option | honest operators that can make the list | cost |
|---|---|---|
| No countersigning. | 3 | One dead worker at each of three operators stops all totals. |
| A lead keeps each slice's certificate before it countersigns. | At least 1: the voters, once a certificate reaches them. | Two new messages and a record. A lead has no engine for another slice, so it keeps three signers' copies unchecked. It must keep them beyond its own round, for as long as its worker is away. |
| Shelve the list at the anchor before the tally leaves. | 1, on two machines | 40 bytes a meter before every total, and nothing without an anchor. |
| **The totals stand in for the certificate.** | 3 | No message and no format. |

We set out to build the second. Working out how long a lead must keep the certificate showed that something which is kept for good, by everyone, already does its job: the totals name each slice's list by its root.
So whoever countersigns, the decision's result is kept wherever the totals are.

Two proposals can give one list and still disown different meters. A tally from the wrong one could make a lead release shares of other sets than its peers did. So a salvaged list gives stubs and answers to meters, and never a tally.
The round does not claim to have decided, either.

The first slice needs none of this, since every signer has counted it. The model in `formal/` is unchanged, as no rule of saving or closing is.

**What remains.** A round of an epoch that has ended is retired some ten seconds after its totals, so that its keys can be erased. A voter that is down until after that has its chance when it starts.
