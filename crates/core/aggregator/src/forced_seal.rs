//! What a round does once a person has commanded it to seal without waiting for lanes to settle.
//!
//! Seals normally travel in their authors' lanes. But the stall may be that a lane is no longer followed, because it
//! has forked or names too many reports that are gone. So forced operators also hand each other their seals directly.

use crate::sync::Backfill;
use crate::{Context, Handled, Lanes, Message, Misbehaviour, Table, Uptime, ensure};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::lane::Batch;
use gridsum_protocol::{Operator, OperatorSet};

/// The state of a round that has been told to force its seal. It is kept only in memory, so a restart forgets the
/// command. The seal itself is on disk, like any other.
#[derive(Default)]
pub(crate) struct ForcedSeal {
    next_send: Uptime,
    /// The peers whose seals have been taken directly. One each bounds what a liar can have others backfill.
    taken: OperatorSet,
}

impl ForcedSeal {
    /// Sends this operator's seal again, if it is time to. A peer takes it only once it has been forced itself.
    pub fn send(&mut self, lanes: &Lanes, table: &Table, cx: &mut Context) {
        if cx.now() >= self.next_send
            && let Some(seal) = lanes.followed(cx.me, 0).find(|batch| batch.is_seal())
        {
            self.next_send = cx.now() + cx.tuning.retry_ms;
            cx.broadcast(Message::Seal(seal.restore(table)));
        }
    }

    /// Has what a peer's seal reaches backfilled, after which it can be proposed. It gives a liar no new power, since
    /// a proposal can bring any seal in the same way.
    pub fn take(
        &mut self,
        (from, seal): (Operator, &Batch),
        backfill: &mut Backfill,
        (lanes, table): (&Lanes, &Table),
        committee: &Committee,
        cx: &Context,
    ) -> Handled {
        ensure(!self.taken.contains(from), Misbehaviour::Unneeded)?;
        let is_own_seal = seal.author == from && !seal.sealed_heads().is_empty();
        ensure(is_own_seal && table.fits(seal, cx.threshold), Misbehaviour::MalformedBatch)?;
        let head = seal.head(&cx.scope);
        ensure(committee.signed_by(seal.author, &head.digest, &seal.signature), Misbehaviour::ForgedBatch)?;
        self.taken.insert(from);
        backfill.add(head, seal, lanes);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Action;
    use crate::testing::{METERS, actions, context};
    use gridsum_protocol::keys::SigningKey;
    use gridsum_protocol::lane::{Body, Head};
    use gridsum_protocol::rehearsal::Rehearsal;
    use rand::SeedableRng;

    #[test]
    fn the_seal_is_sent_once_in_each_retry() {
        let (mut forced, mut table, mut cx) = (ForcedSeal::default(), Table::new(METERS), context());
        let (mut lanes, key) = (Lanes::new(&cx), SigningKey::from_seed(&[1; 32]));
        lanes.append(Body::End, &key, &mut table, &mut cx);
        let seal = lanes.append(Body::Seal(lanes.heads()), &key, &mut table, &mut cx);
        let is_sent = |now: &u64| {
            cx.clock.set(*now);
            forced.send(&lanes, &table, &mut cx);
            matches!(actions(&mut cx).pop(), Some(Action::Send(_, Message::Seal(sent))) if sent == seal)
        };
        assert_eq!((100..1_200).step_by(100).filter(is_sent).collect::<Vec<_>>(), [100, 600, 1_100]);
    }

    #[test]
    fn only_a_peers_own_well_formed_seal_gets_as_far_as_the_check_of_its_signature() {
        let (cx, mut rng) = (context(), rand_chacha::ChaCha20Rng::seed_from_u64(0));
        let rehearsal =
            Rehearsal::new(cx.threshold, 1, Default::default(), |_, _| Default::default(), &mut rng);
        let (committee, key) = (rehearsal.sign().unwrap(), SigningKey::from_seed(&[1; 32]));
        let take = |author, body| {
            let (seal, _) = Batch::sign(&cx.scope, Operator(author), Head::default(), body, &key);
            let (mut backfill, held) = (Backfill::new(cx.threshold), (&Lanes::new(&cx), &Table::new(METERS)));
            ForcedSeal::default().take((Operator(2), &seal), &mut backfill, held, &committee, &cx)
        };
        let seal = |lanes| Body::Seal(vec![Head::default(); lanes]);
        assert_eq!(
            [take(3, seal(7)), take(2, Body::End), take(2, seal(6))],
            [Err(Misbehaviour::MalformedBatch); 3]
        );
        assert_eq!(take(2, seal(7)), Err(Misbehaviour::ForgedBatch));
    }
}
