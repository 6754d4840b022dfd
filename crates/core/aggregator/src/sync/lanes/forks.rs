//! Finding out that a lane has forked, and telling everyone. The proof is two signed batches at one position.

use crate::message::{Message, Order, Status};
use crate::{Action, Context, Handled, Lanes, Misbehaviour, ensure};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::evidence::Evidence;
use gridsum_protocol::lane::Link;

/// For each lane in which a peer's head is not on the branch that is followed here, a request for that one batch.
/// If the peer has it, and its author signed it, it is the other half of a proof.
pub(in crate::sync) fn requests_for_proof(status: &Status, lanes: &Lanes, cx: &Context) -> Vec<Message> {
    let mut requests = Vec::new();
    for (author, &head) in cx.threshold.operators().zip(&status.heads) {
        let lane = lanes.lane(author);
        let differs = lane.head_after(head.batches).is_some_and(|followed| followed != head);
        if author != cx.me && !lane.convicted && differs {
            let order = Order { request: 0, bytes: 0, whole: true };
            requests.push(Message::Backfill { head, after: 0, order });
        }
    }
    requests
}

/// If a peer's head of this operator's own lane is not here, a request for the last batch that both should have. A
/// restart forgets the proof of a fork, and peers send it again only after a boot.
pub(in crate::sync) fn request_for_own_proof(
    status: &Status,
    lanes: &Lanes,
    cx: &Context,
) -> Option<Message> {
    let (own, theirs) = (lanes.lane(cx.me), status.heads[cx.me.index()]);
    let after = own.head().batches.min(theirs.batches).checked_sub(1)?;
    let order = Order { request: 0, bytes: 0, whole: true };
    (!own.convicted && !own.contains(&theirs)).then_some(Message::Pull { author: cx.me, after, order })
}

/// If a peer's head of this operator's own lane is not here, a request for that batch. It would show the disk to be old.
pub(in crate::sync) fn request_for_own_batch(
    status: &Status,
    lanes: &Lanes,
    cx: &Context,
) -> Option<Message> {
    let head = status.heads[cx.me.index()];
    let (after, order) = (head.batches.checked_sub(1)?, Order { request: 0, bytes: 0, whole: true });
    let is_news = !lanes.lane(cx.me).contains(&head) && !lanes.lacks_own_batch();
    is_news.then_some(Message::Backfill { head, after, order })
}

/// Every proof that is held here. A peer that has booted has forgotten them, and would wait for the forkers' word.
pub(in crate::sync) fn proofs(lanes: &Lanes, cx: &Context) -> impl Iterator<Item = Message> {
    cx.threshold.operators().filter_map(|author| lanes.lane(author).proof.clone()).map(Message::Fork)
}

/// Checks a proof that a peer has sent, and acts on it.
pub(in crate::sync) fn receive_proof(
    links: Box<[Link; 2]>,
    committee: &Committee,
    lanes: &mut Lanes,
    cx: &mut Context,
) -> Handled {
    let author = links[0].author;
    ensure(links[0].scope == cx.scope && cx.threshold.has(author), Misbehaviour::FalseFork)?;
    ensure(!lanes.lane(author).convicted, Misbehaviour::Unneeded)?;
    Evidence::Fork(links.clone()).verify(committee, None).ok_or(Misbehaviour::FalseFork)?;
    convict(links, lanes, cx);
    Ok(())
}

/// Stops following the author, passes the proof on to all peers, and publishes it.
pub(super) fn convict(links: Box<[Link; 2]>, lanes: &mut Lanes, cx: &mut Context) {
    cx.counters.forks += 1;
    lanes.convict_by(links.clone());
    cx.broadcast(Message::Fork(links.clone()));
    cx.act(Action::Accuse(Evidence::Fork(links)));
}
