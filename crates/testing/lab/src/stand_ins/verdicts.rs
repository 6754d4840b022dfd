//! A stand-in's acks of what the node relays. They go at once, so a receipt never waits for a stand-in.

use anyhow::Result;
use gridsum_aggregator::relay::message::{Forward, Forwarded, GroupSignature, RelayMessage, SIGNATURES_MAX};
use gridsum_crypto::dealing::split_clue;
use gridsum_protocol::Hash;
use gridsum_protocol::answer::{Group, Verdict};
use gridsum_protocol::keys::SigningKey;
use gridsum_protocol::report::Report;

/// The messages that answer a forward.
pub(super) fn answer(
    Forward { number, interval, groups }: Forward,
    fingerprint: &Hash,
    key: &SigningKey,
) -> Result<Vec<RelayMessage>> {
    let leaf = |member| match member {
        Forwarded::Report(bytes) => Report::decode(bytes.slice_ref(split_clue(&bytes).0))
            .map(|it| Group::leaf(it.header().meter, &it.id())),
        Forwarded::Question(meter, id) => Ok(Group::leaf(meter, &id)),
    };
    let mut verdicts = Vec::new();
    for (serial, members) in groups.iter().filter_map(|group| Some((group.serial?, &group.members))) {
        let group = Group::new(interval, &members.iter().map(leaf).collect::<Result<Vec<_>, _>>()?);
        let (Group { count, root, .. }, verdict, tags) = (group, Verdict::Saved, Vec::new());
        let members = u32::MAX >> (32 - count);
        let signature = key.sign(&group.digest(fingerprint, verdict, members));
        verdicts.push(GroupSignature { serial, interval, count, root, verdict, members, signature, tags });
    }
    let verdicts = verdicts.chunks(SIGNATURES_MAX).map(|it| RelayMessage::Verdicts(it.into()));
    Ok([RelayMessage::Received(number)].into_iter().chain(verdicts).collect())
}
