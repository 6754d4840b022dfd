# Outside readers

**A record** of trials by outside readers, and of what was mended after them.

Those who wrote the code cannot tell whether it can be read. So an engineer who knows distributed systems and applied cryptography, and had never seen gridsum,
read ten source files drawn at random and noted all that they could not follow. [A second](#the-second-reading) did so after the mending. This page has the method, so that the test can be repeated, and the results.

## How to repeat it

1. Read `README.md`, `docs/protocol.md`, `docs/architecture.md` and `docs/glossary.md`, and nothing else.
2. Draw ten files. Tests, files under 40 lines and the node's `http` module are left out. Use a seed of your own, and record it.

       git ls-files crates/core/aggregator crates/service/node crates/edge/client crates/edge/meter | grep '\.rs$' |
           grep -v -E 'tests?(/|\.rs$)|node/src/http' | xargs wc -l | awk '$1 >= 40 && $2 != "total" {print $2}' | sort |
           shuf -n 10 --random-source=<(openssl enc -aes-256-ctr -pass pass:$SEED -nosalt </dev/zero 2>/dev/null)

3. Read each once, carefully, from top to bottom and with its unit tests, and open no other file.
4. Count one *obstacle* for each name, comment or expression of which you cannot then say what it means or does. A word counts once in a file, however often it is used.
   An imported name does not count if its purpose is plain from its use, nor does a word of the glossary in the glossary's sense. Nor does a missing reason, if the code is plain.
5. Rate the file: 5 if it was clear at once, 4 if it was clear but for details, 3 if its purpose was clear and some of its logic was guessed, 2 if much of it was guessed, and 1 if its purpose was not clear.

## The first reading

The commit was `001b5a6`, the seed 20270102, and the draw was from 212 files. This was written before anything was changed.

| file | lines | obstacles | rating |
|---|--:|--:|--:|
| `node/src/worker/router.rs` | 164 | 9 | 3 |
| `client/src/follower.rs` | 109 | 2 | 4 |
| `node/src/force_seal.rs` | 43 | 0 | 5 |
| `client/src/uplink/query.rs` | 129 | 10 | 2 |
| `aggregator/src/agreement.rs` | 314 | 7 | 4 |
| `node/src/worker/ingress/relay/window.rs` | 168 | 6 | 3 |
| `node/src/store/report_log.rs` | 133 | 4 | 4 |
| `node/src/worker/round/requests.rs` | 52 | 2 | 4 |
| `node/src/worker/ingress/reply.rs` | 152 | 6 | 3 |
| `meter/src/exchange/via_gateway.rs` | 82 | 4 | 4 |
| all | 1,346 | 50 | 3.6 on average |

That is 3.7 obstacles in a hundred lines.

**`router.rs`** hands each peer's message to the round, the engine or the task that it is for. It answers requests for old totals, lists and amendments itself, and returns a count of bytes.

1. "since its queue waits for the reply": which queue?
2. `Unintelligible`, from `contacts`.
3. "billed": by whom, and to what end? Nothing says what the count of bytes is for.
4. "Waits for room. Peers wait in turn, so none can fill a queue against the others."
5. `outbox.hook.inbound`, and what its result means.
6. "a slow file of prices".
7. "Any piece takes reading and hashing them all, so a short last one is billed for the lists of a full one."
8. "or a run of tiny ones would keep a voter fetching until long after the cutoff".
9. `CatchUp(u64::from_le_bytes(*to.0.first_chunk()?))`.

**`follower.rs`** asks gateways, and then operators, for the handover to the next epoch, and extends the chain of committees with any that verifies. It stops when a quorum says that there is none.

1. "Keeps a gateway's list of committees", by asking gateways: who runs it?
2. The `Duration::ZERO` in `Body::open`.

**`force_seal.rs`** signs an interval's number with the worker's key, and posts that to the admin listener. Nothing was unclear.

**`query.rs`** is the state of a meter's exchange with one server. It decides when datagrams have gone unanswered for so long that HTTP should be tried. That much came from the tests' names.

1. "when datagrams will no longer do for them".
2. `caller`: "That of the last datagram."
3. "The last, but for a poll of a gateway, which names no parcel."
4. "An operator's hint is none."
5. `Call`, and "Calls therefore keep to the device's timers."
6. `ask` and `is_asking`: who asks whom?
7. The parameters `is_sending` and `patience_ms`.
8. "One liar's hint makes a device ask everyone for a handover".
9. "When it comes back, datagrams should find it first."
10. A test says that HTTP gets half of the time, and the code divides by three.

**`agreement.rs`** is the round's side of consensus. It checks, makes and stores proposals, approves one once all its batches are at hand, and records the decision.

1. "Any so many include one of".
2. "The proposal that matters now".
3. `adopt` and `keep`: the glossary has *adopt* for amendments, and neither name says how the two differ.
4. A *frozen* lane.
5. "One whose own signatures show that it cheats need not."
6. `reaches_unfollowed`.
7. The prefix `decision_has_a_quorum:` in an assertion.

**`window.rs`** is a congestion window for what a relay forwards to one peer, with retransmission.

1. *Take*, which means acknowledge, and in one place regard as.
2. "The window holds what the peer has lately taken in two round trips and a little more".
3. "the relay's own period".
4. *Serials* and *numbers*, which are two different counters.
5. The formula by which `earned_bytes` fades.
6. "or a liar could draw each many times over by saying so".

**`report_log.rs`** appends an interval's reports to a file, and reads them back by id, from memory if they are not yet written.

1. A *chunk* is never defined.
2. `Glob` and `SECTION`.
3. Why the file is taken out of its slot for each write, and put back.
4. `codec_config: (..=1 << 20)`.

**`requests.rs`** maps each open request to the channel for its answers, and drops the channels whose receivers have gone.

1. `Answers`, which is a channel, beside `answers`, which is once a channel and once a list.
2. The `u16` beside each answer.

**`reply.rs`** gathers the answers to an upload in groups, and signs each verdict once for a group, after a short wait for the rest of it.

1. A *frame* and a *group* are never defined.
2. `open` and `members` are `u32`s, which turn out to be bit masks.
3. `Pending` is a group, and also a notice.
4. `LINGER`: "The least that answers wait for the rest of their group".
5. `(self.context.current() < deadline).then(Vec::new)`.
6. "a fifth more waiting saves most signatures".

**`via_gateway.rs`** sends a parcel to a gateway, and then polls, until it has a receipt that verifies or is refused.

1. `Notice::is_passing`, where the glossary's *pass* is an attestation.
2. `coap::observe`, for a request.
3. The 0 in `jitter_seed(.., 0)`.
4. `self.timer.request(id)`, as a condition.

## What the obstacles have in common

The structure was never the trouble: each file has one job, and its first line says which. Of the 50 obstacles, about half are comments that give a reason without the fact that it is a reason for,
or that lean on a pronoun. Most of the rest are everyday words in a private sense, and bare numbers or tuples.

## What was changed

The same reader then read the rest of the node (but for `http` and most tests), the aggregator's `verify` and `job.rs`, and the client's `uplink`, and mended the same kinds of thing there.
No behaviour was meant to change. So the first reader is now an author, and only a second one can say whether it helped.

Comments now say what a thing is before they say why. They name what a pronoun stood for, and say what a packed integer or a tuple holds.
Expressions that hid an `if` in `extend`, `for_each` or `mem::replace` are written out. The glossary has gained the words that the code could not do without:
*chunk*, *group*, *forward*, *frozen*, *run*, *motion*, *backing*, *term*, and *settled* as said of an interval.

Older entries in this journal use the old names.

| was | is |
|---|---|
| the `judge` threads | `verify` |
| `judge` and `Judgement`, of rows | `assess`, `Assessment` |
| `Allowance`, `Ration` | `RateLimit`, `PerMeterRateLimit` |
| `Mail` | `ResponderMessage` |
| `Seating` | `MembershipWriter` |
| `Linger` | `RetirementTimer` |
| `Contacts`, `Unintelligible` | `Heartbeats`, `VersionMismatch` |
| `AmendmentDesk` | `AmendmentSubmitter` |
| `Familiar`, `Forgiving`, `Depose` | `KnownAddresses`, `NeverBlock`, `RefuseLeader` |
| a forward is `Taken` | `Received` |
| `Lines`, `Standing`, `Turn`, `Echo` | `ProofOrder`, `Rank`, `Tier`, `LaneProgress` |
| `weigh`, `Expose`, `excuse` | `extract_sums`, `ProveConflict`, `clear_due` |
| `Means`, `News`, `Call`, `Port` | `Endpoints`, `DeviceEvent`, `HttpCall`, `UdpPort` |
| `Notice::is_passing` | `is_transient` |

Some things were left, and a second reader may well trip on them.

- *Settled* has two meanings, one for a pass and one for an interval.
- `Context`, `Record`, `Relay`, `Request`, `Transport` and `Worker` each still name different types in different crates.
- *Patience* is still the word for a timeout in the aggregator's settings and the meter's.
- The prefixes of assertions, such as `decision_has_a_quorum:`, name invariants of [the model](../formal/README.md), and the assertions do not say so.
- Unrelated values are often bound in one `let` of a tuple. That slows a reader but stops none, so it was not counted.
- Of the meter, and of the client outside `uplink`, only the two files that were drawn have been gone through.

## The second reading

Another reader, also new to gridsum, read commit `80d4e7c`. The seed was `second-reader-7741`, and the draw was from 213 files. The counts and ratings were written down
before this reader saw any of this page but the method, or opened any other source file.

| file | lines | obstacles | rating |
|---|--:|--:|--:|
| `node/src/reach.rs` | 109 | 0 | 5 |
| `node/src/engine/application.rs` | 101 | 1 | 4 |
| `node/src/worker/catch_up.rs` | 305 | 2 | 4 |
| `aggregator/src/sync/lanes/serving.rs` | 47 | 4 | 3 |
| `client/src/survey/gateways.rs` | 65 | 1 | 4 |
| `client/src/reader/freshness.rs` | 59 | 2 | 4 |
| `client/src/uploader/config.rs` | 84 | 1 | 4 |
| `aggregator/src/admission/waiters.rs` | 85 | 1 | 4 |
| `aggregator/src/sync/reports/congestion.rs` | 41 | 0 | 5 |
| `node/src/worker/ingress/mod.rs` | 167 | 1 | 4 |
| all | 1,063 | 13 | 4.1 on average |

**`reach.rs`** compares a worker's ports and scheme with its card, and calls its own addresses as a reader, a meter, a peer and a gateway would. Nothing was unclear.

**`application.rs`** hands Simplex's questions to the engine's task. It answers by itself for a block that only has to repeat its parent's proposal.

1. The empty `impl CertifiableAutomaton`: what does it agree to?

**`catch_up.rs`** sends heartbeats, and fetches missed totals from up to three peers, piece by piece. It then fetches each missing list from one peer at a time, and checks it against the totals.

1. What `below`, a bound on the totals held, does in `mismatches(below, now)`.
2. `heartbeats.recent(interval, now)`, and the `.1` of its triples.

**`serving.rs`** answers a peer's request for batches, without the ids that the peer can find elsewhere, and its request for the ids of a compact batch.

1. "as the order allows": a sequence, or a command?
2. *Run*, which the glossary has for amendments.
3. `batch.restore(table)`: from what, and to what?
4. `Misbehaviour::Unanswerable`, for a request that is answered: is the peer blamed?

**`gateways.rs`** asks each gateway for its status, without a token, and turns the answer into a list of faults.

1. The `Duration::ZERO` in `Body::open`.

**`freshness.rs`** asks all operators for their latest totals. It takes the newest if that fits the reader's clock and three answers are fresh.

1. The 0 in `sources(0)`.
2. `earliest_succession`.

**`config.rs`** has the uploader's limits on batching, memory and retries, and the options for sending one report.

1. `Uploader::relay`, where the glossary's *relay* is an operator.

**`waiters.rs`** keeps those who wait for a verdict, the first in the table and a few more for each meter beside it, and collects their answers for the next tick.

1. `table.update(slot, ..)`: when, and how often, is the closure called?

**`congestion.rs`** calls a link congested if, in the last period, overtaken reports came at more than a fraction of the peak rate. Nothing was unclear.

**`ingress/mod.rs`** sends a question to its interval's round, or else answers it from the archived list on a background thread, or else says why it cannot.

1. `configuration().horizon()`.

### The two readings compared

| | files | lines | obstacles | in a hundred lines | mean rating |
|---|--:|--:|--:|--:|--:|
| the first reading | 10 | 1,346 | 50 | 3.7 | 3.6 |
| the second | 10 | 1,063 | 13 | 1.2 | 4.1 |
| of those, the node's files, which the first reader had mended | 4 | 682 | 4 | 0.6 | 4.25 |
| and the others, unchanged since the first reading | 6 | 381 | 9 | 2.4 | 4.0 |

This suggests that the mending helped, and does not prove it. The readers differ, the draws share no file, and the samples are small. Even the unchanged files scored better than the first draw,
so some of the gap is due to the reader or to luck. The second draw also had no unit tests, and nothing of the relay or the meter.

The kind of obstacle differs too. About half of the first reader's were comments. Only one of the second's was, and nearly all the rest were names or arguments that are defined in another file.
Both readers tripped on the `Duration::ZERO` in `Body::open`, at different calls.

### What was changed, and what is open

Each of the 13 now has a comment where it stood, and no code was changed. For seven of them the comment only explains what a better name or type would make plain, so these are open.

- `Body::open` takes a bare duration, and `Reader::sources` a bare 0 for the lead's slice.
- `Heartbeats::recent` returns triples.
- *Run* means batches as well as amendments, and `Order` is a request's limits.
- `Misbehaviour` includes reasons that honest peers cause.
- `Uploader::relay` is a third meaning of *relay*.

One more thing is open, which was not counted since its meaning is plain. `SendOptions` calls sending to everyone "an honest meter's" default, while [the protocol's meter](../docs/protocol.md#relaying) sends to one relay.
