//! Interval 0 is stuck, and later ones have their totals.

use super::*;
use crate::peers::Abstentions;
use gridsum_anchor::Client;

#[test]
fn one_undecided_interval_does_not_hold_up_those_beyond_the_notice() {
    Runner::default().start(async |context| {
        let mut it = Scene::new(context).await;
        let beyond = it.overtake().await;
        it.hear_abstentions(0, &[2]).await;
        assert!(!it.worker.progress().contains_key(&beyond), "two of four are no quorum");
        it.hear_abstentions(0, &[3]).await;
        assert!(it.worker.progress().contains_key(&beyond));
        assert!(it.worker.progress().contains_key(&0), "the stuck interval is not given up");

        let it = it.restart(|parts| parts).await;
        assert_eq!(it.worker.membership.configuration().horizon(), 2 * beyond);
    });
}

#[test]
fn a_worker_that_returns_after_a_whole_notice_does_not_keep_the_live_interval_waiting_for_its_abstention() {
    Runner::default().start(async |context| {
        let record = Participation::default();
        let with_record = |parts| Parts { participation: record.clone(), ..parts };
        let it = Scene::start_with(context, rehearsal(1), with_record).await;
        it.tasks.abort();
        let beyond = it.committee.terms().notice_intervals;
        it.wait(it.committee.schedule().opening(beyond) - it.worker.now()).await;
        assert!(it.restart(with_record).await.has_abstained());
    });
}

/// No peer confirms its log of interval 0.
#[test]
fn a_worker_that_restarts_beside_a_stuck_interval_is_ready() {
    Runner::default().start(async |context| {
        let mut it = Scene::new(context).await;
        let beyond = it.overtake().await;
        it.hear_abstentions(0, &[2, 3]).await;
        let it = it.restart(|parts| parts).await;
        assert!(it.worker.has_its_rounds().is_err_and(|why| why.contains("catching up in interval")));
        futures::future::join_all((beyond..beyond + 2).map(|interval| it.publish(interval, None))).await;
        it.wait(1_000).await;
        assert_eq!(it.worker.progress()[&0].phase, gridsum_aggregator::Phase::Recovering);
        assert_eq!(it.worker.has_its_rounds(), Ok(()));
    });
}

/// Nothing is wrong that the worker knows a cause for.
#[test]
fn a_worker_is_not_ready_from_the_deadline_of_an_interval_until_it_has_the_totals() {
    Runner::default().start(async |context| {
        let mut it = Scene::new(context).await;
        it.wait(it.committee.schedule().cutoff(0) + 59_000 - it.worker.now()).await;
        assert_eq!(it.trouble().await, None);
        it.wait(1_000).await;
        assert!(it.trouble().await.is_some_and(|why| why.contains("interval 0 is past its deadline")));
        it.publish(0, None).await;
        assert_eq!(it.trouble().await, None);
    });
}

/// Such an interval may stay for good, and those who only wait for peers there must still be upgraded in turn.
#[test]
fn beside_a_stuck_interval_only_a_worker_that_takes_no_part_in_it_is_not_ready() {
    Runner::default().start(async |context| {
        let record = Participation::default();
        let mut it = Scene::start(context, record.clone()).await;
        let beyond = it.overtake().await;
        it.hear_abstentions(0, &[2, 3]).await;
        assert_eq!(it.trouble().await, None);

        record.disown_log(0).await.unwrap();
        let mut it = it.restart(|parts| Parts { participation: record, ..parts }).await;
        futures::future::join_all((beyond..beyond + 2).map(|interval| it.publish(interval, None))).await;
        it.wait(1_000).await;
        assert_eq!(it.worker.sitting_out(), [0]);
        assert!(it.trouble().await.is_some_and(|why| why.contains("interval 0 is past its deadline")));
    });
}

#[test]
fn an_abstention_counts_once_and_only_for_its_own_signer_and_interval() {
    Runner::default().start(async |context| {
        let mut it = Scene::new(context).await;
        let beyond = it.overtake().await;
        it.hear_abstentions(0, &[1, 2, 2]).await;
        it.hear_abstentions(1, &[2, 3, 4]).await;
        let mut borrowed = it.abstentions(0, &[2]);
        borrowed.signatures[0].operator = Operator(3);
        for forged in [borrowed, Abstentions { interval: 0, ..it.abstentions(1, &[3, 4]) }] {
            it.send(AmendmentMessage::Abstentions(forged)).await;
        }
        assert_eq!(it.worker.membership.configuration().horizon(), beyond);
    });
}

#[test]
fn a_worker_that_has_voted_for_a_change_does_not_abstain_and_one_that_has_only_signed_for_it_does() {
    for memory in [Memory::Record, Memory::Anchor] {
        let abstains = |has_voted| {
            Runner::default().start(async |context| {
                let (mut it, remember) = memory.start(context).await;
                it.ready_a_change().await;
                if has_voted {
                    it.lead(0).await;
                }
                let it = it.restart(remember).await;
                it.overtake().await;
                it.has_abstained()
            })
        };
        assert_eq!([false, true].map(abstains), [true, false], "{memory:?}");
    }
}

/// Its deadline would forbid the vote too, but a clock can go back.
#[test]
fn a_worker_that_has_abstained_may_not_vote_for_a_change() {
    for memory in [Memory::Record, Memory::Anchor] {
        Runner::default().start(async |context| {
            let (it, remember) = memory.start(context).await;
            let beyond = it.overtake().await;
            assert!(it.has_abstained());
            // Otherwise it would abstain anew.
            it.publish(0, None).await;
            let it = it.restart(remember).await;
            assert_eq!([it.may_vote(0).await, it.may_vote(beyond).await], [false, true], "{memory:?}");
        });
    }
}

#[test]
fn what_is_published_after_a_stuck_interval_is_pruned_in_its_time() {
    Runner::default().start(async |context| {
        let retention = crate::Retention { reports: 2, lists: 4 };
        let mut it = Scene::start_with(context, rehearsal(1), |parts| Parts { retention, ..parts }).await;
        let beyond = it.overtake().await;
        it.hear_abstentions(0, &[2, 3]).await;
        let with_lists = Vec::from_iter((0..beyond).filter(|at| !it.worker.is_pruned(*at)));
        let with_reports = Vec::from_iter((0..beyond).filter(|at| !it.worker.are_reports_pruned(*at)));
        assert_eq!((with_lists, with_reports), (vec![0, 8, 9, 10, 11], vec![0, 10, 11]));
        assert!(it.worker.progress().contains_key(&0));
    });
}

#[test]
fn a_worker_that_joins_long_after_a_stuck_interval_asks_for_the_totals_that_no_heartbeat_names() {
    Runner::default().start(async |context| {
        let mut it = Scene::new(context).await;
        it.hear_abstentions(0, &[2, 3, 4]).await;
        let holdings = ArchiveMessage::Holdings {
            below: 0,
            others: (100..).take(crate::peers::HOLDINGS_MAX).collect(),
            lacks_lists: Vec::new(),
            now_ms: it.worker.now(),
            trusted_ms: None,
            committee: it.committee.fingerprint(),
            time: None,
        };
        it.inbox.deliver(it.peer, Envelope::Archive(holdings).encode());
        it.wait(500).await;
        let request = Envelope::Archive(ArchiveMessage::WantTotals { interval: 1, piece: 0 });
        assert!(it.signed.asked.lock().contains(&(it.peer, request)));
    });
}

#[test]
fn an_anchor_that_comes_back_with_an_old_disk_is_told_of_an_abstention_again() {
    Runner::default().start(async |context| {
        let (_, anchor, client) = crate::worker::tests::anchor::anchored();
        let with_anchor = |parts| Parts { anchor: Some(client.clone()), ..parts };
        let it = Scene::start_with(context, rehearsal(1), with_anchor).await;
        it.wait(1_000).await;
        let old = anchor.snapshot();
        let beyond = it.overtake().await;
        assert!(it.has_abstained());
        // Otherwise it would abstain anew.
        it.publish(0, None).await;
        anchor.restore(old);
        it.wait(11_000).await;
        let it = it.restart(with_anchor).await;
        assert_eq!([it.may_vote(0).await, it.may_vote(beyond).await], [false, true]);
    });
}

#[test]
fn no_abstention_rests_on_an_operators_word() {
    Runner::default().start(async |context| {
        let it = Scene::new(context).await;
        it.worker.participation().waive(&[], &[0], 0..0).await.unwrap();
        it.overtake().await;
        assert!(!it.has_abstained());
    });
}

#[test]
fn terms_that_have_passed_beyond_a_stuck_interval_leave_their_seats_to_later_ones() {
    Runner::default().start(async |context| {
        let mut it = Scene::new(context).await;
        assert_eq!(it.keep_applying(true, 0..10).await, Vec::from_iter(0..10));
        it.wait(13 * INTERVAL_MS).await;
        it.hear_abstentions(10, &[2, 3, 4]).await;
        futures::future::join_all((11..17).map(|interval| it.publish(interval, None))).await;
        assert_eq!(it.worker.membership.terms_needed(it.worker.now()), [0, 16, 17, 18, 19, 20].into());
    });
}

/// Two of the three that are there may have helped the fourth to decide on the change. So the interval must be finished.
#[test]
fn an_interval_that_is_stuck_in_the_vote_on_a_change_opens_none_beyond_the_notice() {
    Runner::default().start(async |context| {
        let mut it = Scene::new(context).await;
        it.ready_a_change().await;
        it.lead(0).await;
        let beyond = it.overtake().await;
        it.hear_abstentions(0, &[2, 3]).await;
        assert!(!it.worker.progress().contains_key(&beyond));
    });
}

/// The one thing that outlasts a restart, beside the data folder.
#[derive(Clone, Copy, Debug)]
enum Memory {
    Record,
    Anchor,
}

impl Memory {
    async fn start(self, context: Context) -> (Scene, impl Fn(Parts) -> Parts) {
        let (record, client): (_, Client) =
            (Participation::default(), crate::worker::tests::anchor::anchored().2);
        let remember = move |parts| match self {
            Self::Record => Parts { participation: record.clone(), ..parts },
            Self::Anchor => Parts { anchor: Some(client.clone()), ..parts },
        };
        (Scene::start_with(context, rehearsal(1), &remember).await, remember)
    }
}

impl Scene {
    /// Publishes the rest of the notice. Returns the first interval beyond it, at its cutoff.
    async fn overtake(&self) -> Interval {
        let beyond = self.committee.terms().notice_intervals;
        futures::future::join_all((1..beyond).map(|interval| self.publish(interval, None))).await;
        self.wait(self.committee.schedule().cutoff(beyond) - self.worker.now()).await;
        beyond
    }

    /// Leaves the round of interval 0 with all that it needs to propose a change.
    async fn ready_a_change(&mut self) {
        let motion = self.apply(0, 1).await;
        self.wait(self.committee.schedule().cutoff(0) + 500 - self.worker.now()).await;
        assert!(self.has_signed(motion.last, 0));
        self.seal_for_the_peers(0).await;
        self.certify(motion).await;
    }

    /// Its peers tell it that no other machine has served.
    async fn restart(self, change: impl FnOnce(Parts) -> Parts) -> Self {
        self.tasks.abort();
        let context = self.context.child("again");
        drop(self);
        let mut it = Self::start_with(context, rehearsal(1), change).await;
        let (yours, committee) = (Default::default(), it.committee.fingerprint());
        let lives =
            ArchiveMessage::Lives(crate::peers::LivesMessage { claim: None, yours, asks: false, committee });
        for peer in it.worker.membership.peer_keys() {
            it.inbox.deliver(peer, Envelope::Archive(lives.clone()).encode());
        }
        it.wait(15_000).await;
        it
    }

    fn abstentions(&self, interval: Interval, signers: &[u8]) -> Abstentions {
        let digest = Abstentions { interval, signatures: Vec::new() }.digest(&self.committee);
        let sign = |operator: Operator| Endorsement {
            operator,
            signature: self.all.operators[operator.index()].signing.sign(&digest),
        };
        Abstentions { interval, signatures: signers.iter().copied().map(Operator).map(sign).collect() }
    }

    async fn hear_abstentions(&mut self, interval: Interval, signers: &[u8]) {
        self.send(AmendmentMessage::Abstentions(self.abstentions(interval, signers))).await;
    }

    /// What `/readyz` would say, just after a heartbeat from each peer.
    async fn trouble(&mut self) -> Option<String> {
        let holdings = Envelope::Archive(ArchiveMessage::Holdings {
            below: 0,
            others: Vec::new(),
            lacks_lists: Vec::new(),
            now_ms: self.worker.now(),
            trusted_ms: None,
            committee: self.committee.fingerprint(),
            time: None,
        });
        self.worker.membership.peer_keys().iter().for_each(|it| self.inbox.deliver(*it, holdings.encode()));
        self.wait(10).await;
        self.worker.status().trouble
    }

    fn has_abstained(&self) -> bool {
        self.signed.abstained.lock().contains(&0)
    }

    async fn may_vote(&self, interval: Interval) -> bool {
        let (worker, stance) = (&self.worker, crate::recovery::participation::Stance::Votes);
        crate::recovery::stance::take(&worker.services, &worker.membership, stance, interval).await.unwrap()
    }
}
