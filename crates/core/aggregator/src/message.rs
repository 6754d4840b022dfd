//! What workers say to each other about one interval.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use gridsum_crypto::Point;
use gridsum_protocol::compact::{CompactBatch, Form};
use gridsum_protocol::keys::Signature;
use gridsum_protocol::lane::{Batch, Entry, Head, Link, Proposal};
use gridsum_protocol::list::Part;
use gridsum_protocol::sums::PartialSums;
use gridsum_protocol::totals::Summary;
use gridsum_protocol::{Hash, MeterId, Operator, ProposalDigest, ReportId};

/// No honest message is longer. The node's `peers/largest.rs` tests every kind at its largest.
pub const MESSAGE_BYTES_MAX: usize = 2 << 20;
/// The most batches in one message.
pub const RUN_BATCHES_MAX: usize = 512;
/// A run of batches stops growing once its entries take this many bytes.
pub const RUN_BYTES_MAX: usize = 1 << 20;
/// The reply to a request for a branch stops growing once it has this many entries, which take 24 MiB with their ids.
pub const BACKFILL_ENTRIES_MAX: usize = 24 * RUN_BYTES_MAX / size_of::<Entry>();
/// The most runs in such a reply. Those beyond 24 are for a branch of tiny batches.
pub const BACKFILL_RUNS_MAX: usize = 40;
/// The most ids that one request may ask for. They take a megabyte and a half.
pub const WANT_IDS_MAX: usize = 3 * RUN_BYTES_MAX / 2 / size_of::<ReportId>() - 1;
/// The most reports in one request.
pub const FETCH_REPORTS_MAX: usize = 512;
/// The most such requests that may be open between two workers, each way.
pub const FETCH_REQUESTS_MAX: usize = 32;
/// The number of no request. [`Message::Reports`] has it if they were not asked for.
pub const PUSH: u32 = u32::MAX;
/// The most such messages from one worker to another in an interval.
pub const PUSHES_MAX: usize = 16;
/// The districts in a piece of a tally, and the sets in a piece of the sums. Wrong sums are kept for good as evidence, which
/// takes 160 bytes for each set of one piece.
pub const PIECE_DISTRICTS: usize = 1024;
/// The most disowned meters that a lead worker names to another in one message.
pub const DISOWNED_METERS_MAX: usize = 200_000;

/// A message between workers. Only [`Message::Sums`] and [`Message::Tally`] carry anything secret.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// Where the sender stands.
    Status(Status),
    /// New batches of the sender's, whole.
    Batches(Vec<Batch>),
    /// Asks for a lane as the receiver follows it, oldest batch first. An order for more than one run gets several.
    Pull {
        /// Whose lane.
        author: Operator,
        /// How many batches the sender has.
        after: u32,
        /// How much to send, and how.
        order: Order,
    },
    /// Asks for the branch that ends in a given head, newest batch first. The reply may take several runs.
    Backfill {
        /// The head.
        head: Head,
        /// How many of the branch's first batches to leave out.
        after: u32,
        /// How much to send, and how.
        order: Order,
    },
    /// Proof that a lane has forked, so that nobody follows it further.
    Fork(Box<[Link; 2]>),
    /// Asks for reports that the receiver's lane mentions.
    Fetch {
        /// Comes back with the reply.
        request: u32,
        /// Which reports.
        entries: Vec<Entry>,
    },
    /// The reply to a [`Message::Fetch`].
    Reports {
        /// Which request, or [`PUSH`].
        request: u32,
        /// As many of the reports as the sender has.
        reports: Vec<Bytes>,
    },
    /// A proposal that the engine is voting on.
    Proposal(Proposal),
    /// Asks for a proposal by its digest.
    WantProposal(ProposalDigest),
    /// The engine's certificate, for a peer that has not decided.
    Certificate(Bytes),
    /// From a worker to its own operator's lead, and to nobody else.
    Tally(Tally),
    /// The sender's sums over the piece of the decided sets that has this number.
    Sums(u16, PartialSums),
    /// The sender's signature on the totals.
    Endorsed(Summary, Signature),
    /// A new batch of the sender's, without most of its ids.
    Compact(CompactBatch),
    /// Asks for the ids that the sender could not put back into a [`Message::Compact`].
    WantIds {
        /// Comes back with the reply.
        request: u32,
        /// How many batches of the receiver's lane precede the first.
        after: u32,
        /// For that batch and each further one, which of its passes.
        gaps: Vec<Vec<u16>>,
    },
    /// The reply to a [`Message::WantIds`].
    Ids {
        /// Which request.
        request: u32,
        /// In the order asked.
        ids: Vec<ReportId>,
    },
    /// The reply to a [`Message::Pull`] or [`Message::Backfill`].
    Run {
        /// Which request, or zero if another run of the same reply follows.
        request: u32,
        /// None, if the sender has none.
        batches: Vec<Form>,
    },
    /// The sender's seal, apart from its lane. It passes only between operators that have forced their seals.
    Seal(Batch),
    /// From a lead worker to another of its operator's: those of that one's meters that the lead's lane disowns.
    Disowned(DisownedPiece),
    /// From a lead worker to another of its operator's: asks for its tally again, from this piece on.
    WantTally(u16),
    /// From a worker to its own operator's lead: its meters that are not on the list, in rising order.
    Silent(DisownedPiece),
    /// From a lead worker to another of its operator's: asks for this piece of those.
    WantSilent(u16),
    /// A [`Message::Backfill`] that leaves out the newest batches too, since they are on their way.
    Deeper {
        /// The head.
        head: Head,
        /// The reply begins with the batch that takes the branch to this many entries.
        entries: u32,
        /// How many of the branch's first batches to leave out.
        after: u32,
        /// How much to send, and how.
        order: Order,
    },
}

/// Part of the list of one worker's disowned meters, or of its silent ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DisownedPiece {
    /// The digest of the whole list.
    pub list: Hash,
    /// Which piece of it, from 0.
    pub index: u16,
    /// How many pieces it has.
    pub count: u16,
    /// At most [`DISOWNED_METERS_MAX`].
    pub meters: Vec<MeterId>,
}

/// How many batches a request is for, and in what form.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Order {
    /// Comes back with the reply.
    pub request: u32,
    /// The reply ends with the batch that takes its size beyond this, as [`Form::bytes`] counts. So zero asks for one
    /// batch.
    pub bytes: u32,
    /// Whether every id is to be sent.
    pub whole: bool,
}

impl Message {
    /// Whether it may leave before the writes that precede it are synced. These only ask for something, or hand on what
    /// meters have signed, so their sender breaks no promise if it then forgets.
    pub fn rests_on_no_record(&self) -> bool {
        matches!(
            self,
            Self::Fetch { .. }
                | Self::Reports { .. }
                | Self::WantIds { .. }
                | Self::Pull { .. }
                | Self::Backfill { .. }
                | Self::Deeper { .. }
        )
    }

    /// The shortest message that tells peers of a new batch.
    pub fn announcing(batch: &Batch) -> Self {
        CompactBatch::new(batch, |_| true).map_or_else(|| Self::Batches(vec![batch.clone()]), Self::Compact)
    }
}

/// As many of these batches, from the first, as go in one message.
pub fn run(batches: impl Iterator<Item = Form>, order: Order) -> Vec<Form> {
    next_run(&mut batches.peekable(), order)
}

/// A declaration about very many districts is the only batch of over half a run, and must begin one.
fn next_run(batches: &mut std::iter::Peekable<impl Iterator<Item = Form>>, order: Order) -> Vec<Form> {
    let (mut run, mut bytes) = (Vec::new(), 0);
    while bytes <= RUN_BYTES_MAX.min(order.bytes as usize)
        && run.len() < RUN_BATCHES_MAX
        && let Some(form) = batches.next_if(|form| run.is_empty() || form.bytes() <= RUN_BYTES_MAX / 2)
    {
        bytes += form.bytes();
        run.push(form);
    }
    run
}

/// As many of these batches, from the first, as go in the reply to a [`Message::Backfill`]. There is always a run.
pub fn runs(batches: impl Iterator<Item = Form>, order: Order) -> Vec<Vec<Form>> {
    let (mut bytes, mut entries) = (0, 0);
    let is_ordered = |form: &Form| {
        let has_room = bytes <= order.bytes as usize && entries <= BACKFILL_ENTRIES_MAX;
        (bytes, entries) = (bytes + form.bytes(), entries + form.entries());
        has_room
    };
    let mut batches = batches.take_while(is_ordered).fuse().peekable();
    let mut runs = vec![next_run(&mut batches, order)];
    let rest = std::iter::repeat_with(|| next_run(&mut batches, order)).take_while(|run| !run.is_empty());
    runs.extend(rest.take(BACKFILL_RUNS_MAX - 1));
    runs
}

/// Where a worker stands. Nothing is believed because of it: it only prompts requests, resends and patience.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Status {
    /// The head of each lane as the sender follows it.
    pub heads: Vec<Head>,
    /// Whether it has the decision.
    pub decided: bool,
    /// The first piece of the sums that it has not opened, or else the last.
    pub piece: u16,
    /// The operators whose sums of that piece it has.
    pub sums: gridsum_protocol::OperatorSet,
    /// The operators whose signatures on the totals it has.
    pub endorsements: gridsum_protocol::OperatorSet,
    /// Whether it has booted since the interval opened, or has rejoined it, and so may have forgotten what it witnessed.
    pub booted: bool,
    /// Whether it [has booted since the interval opened](crate::Past::is_cold), even if its anchor has vouched for it since.
    pub cold: bool,
    /// Whether it asks to be waited for: it has yet to end its lane, or to see a certificate for a report that it passed before that.
    pub checking: bool,
}

/// One worker's sums for each district of a piece. They may cover a single home, so they never leave the operator.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tally {
    pub(crate) piece: u16,
    /// Stands for the worker's whole list.
    pub(crate) list: Part,
    pub(crate) districts: Vec<DistrictTally>,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, zeroize::ZeroizeOnDrop)]
pub(crate) struct DistrictTally {
    #[zeroize(skip)]
    pub part: Part,
    /// The sum of the listed meters' class shifts.
    pub shift: i64,
    /// How many of the listed meters may be disowned.
    pub disowned: u32,
    pub share: [[u8; 32]; 2],
    #[zeroize(skip)]
    pub commitments: Vec<Point>,
}

impl Tally {
    /// How many districts it covers.
    pub fn districts(&self) -> usize {
        self.districts.len()
    }
}

impl std::fmt::Debug for Tally {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Tally(..)")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::entry;
    use gridsum_protocol::lane::{BATCH_ENTRIES_MAX, Body};

    #[test]
    fn a_run_ends_with_the_batch_that_fills_the_order_and_always_fits_in_a_message() {
        let body = Body::Attested { passes: vec![entry(0, 1); BATCH_ENTRIES_MAX], fails: Vec::new() };
        let (previous, signature) = (Head::default(), Signature([0; 64]));
        let form = Form::Whole(Batch { author: Operator(1), previous, body, signature });
        let length = |bytes: usize| {
            let order = Order { request: 0, bytes: bytes as u32, whole: true };
            run(std::iter::repeat_n(form.clone(), 20), order).len()
        };
        assert_eq!([0, form.bytes() - 1, form.bytes()].map(length), [1, 1, 2]);
        let longest = length(u32::MAX as usize) * form.bytes();
        assert!((RUN_BYTES_MAX..MESSAGE_BYTES_MAX).contains(&longest));
    }

    #[test]
    fn a_tally_tells_how_many_districts_it_has_and_prints_no_share() {
        let (part, share, commitments) = (Part::default(), [[7; 32]; 2], Vec::new());
        let districts = vec![DistrictTally { part, shift: 0, disowned: 0, share, commitments }; 2];
        let tally = Tally { piece: 0, list: part, districts };
        assert_eq!((tally.districts(), format!("{tally:?}")), (2, "Tally(..)".into()));
    }
}
