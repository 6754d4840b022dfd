# Names and comments in the meter, the client and the gateway

**Current.**

A review found that these crates spoke a private language, and that their comments had been shortened into riddles. Older entries keep the old names, so here is the key.

| was | is | in |
|---|---|---|
| `Book`, `Shelf` | `Outbox`, `RecordStore` | the meter |
| `Ledger`, `Mark` | `IntervalRecorder`, `BoundarySample` | |
| `Flight`, `Lookout`, `Inquiry` | `Transmission`, `HandoverPoller`, `HandoverQuery` | |
| `Errand`, `Errands`, `Trip`, `Setback` | `BillingSession`, `BillingClient`, `OpenSession`, `BillingError` | |
| `Tally`, `Survey`, `Stamp`, `Answer` | `StatementBuilder`, `ProfileIndex`, `Cursor`, `IssuedStatement` | |
| `Station`, `Source` | `MeterDaemon`, `SampleSource` | the meter's daemon |
| `Courier`, `Depot`, `Shipment`, `Room` | `Uploader`, `UploaderState`, `ActiveUpload`, `Capacity` | the client |
| `Source`, `Follower`, `Survey` | `WorkerSource`, `HandoverFollower`, `CommitteeHealth` | |
| `Desk`, `Rations`, trust, a pass | `CoapServer`, `Quotas`, the quota for unvetted parcels, a forward | the gateway |
| `Charter` | `CommitteeChain` | the protocol, and all who follow handovers |
| `Sortie` | `RunningFleet` | the lab |

The worst were words that the glossary gives to something else. A *tally* is a worker's summed shares, a *pass* is an operator's attestation, and a *ledger* is a round's log. Each had a second meaning here.

Some names were left on purpose:

- **The files `book`,** in a meter's folder, **and `charter`,** in a node's public one. Renaming them would change formats, and the first would leave old readings behind in a file that nothing prunes.
- **`Dealer`, `Parcel` and `Ticket`.** The first is the field's own word, and the others are defined in the glossary and the wire format.
- **`Error`, `Event` and `Config`** of a crate. Rust's custom is to tell those apart by their paths.

Comments were changed in a commit that touches nothing else. Most riddles had one of three causes: a pronoun for the thing that the comment was meant to name ("That of the last request"), a reason with no statement of what the thing is, or a
term that was defined only in another file. No reader who is new to the code has checked the result yet.
