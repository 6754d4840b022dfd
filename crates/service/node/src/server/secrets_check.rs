//! Whether a key folder has the secrets that its node needs. One that was restored may be older than the last rotation,
//! and then only the other operators can tell.

use anyhow::{Context, ensure};
use futures::future::join_all;
use gridsum_ceremony::KeyFolder;
use gridsum_connect::probe;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::datagram::Wanted;

const REMEDY: &str = "restore keys/ from a newer backup, or make new secrets with `gridsum ceremony rotate`";

/// Checks the secrets of the newest committee that is adopted, and of any later one that the operator has approved.
pub(crate) async fn check(keys: &KeyFolder, first: &Committee) -> anyhow::Result<()> {
    let identity = keys.identity()?.public();
    let mut committees = vec![keys.adopted()?.unwrap_or_else(|| first.clone())];
    committees.extend(keys.approved(committees[0].terms().epoch + 1));
    committees.sort_by_key(|committee| committee.terms().epoch);
    let newest = committees.last().unwrap_or(first);
    // An operator that has been replaced needs no secrets, and is told of no later handover.
    if newest.operator_of(&identity).is_none() {
        return Ok(());
    }
    let next = newest.terms().epoch.saturating_add(1);
    let (is_adopted, is_announced) =
        futures::join!(is_known(newest, next), is_known(newest, next | Wanted::ANNOUNCEMENT));
    ensure!(
        !is_adopted && !is_announced,
        "the operators have {} epoch {next}, and the key folder has nothing of it; if you are still a member, {REMEDY}",
        if is_adopted { "adopted" } else { "announced" }
    );
    for committee in committees.iter().filter(|committee| committee.operator_of(&identity).is_some()) {
        let lacks = || format!("it lacks the secrets of epoch {}; {REMEDY}", committee.terms().epoch);
        keys.secrets(committee).with_context(lacks)?;
    }
    Ok(())
}

/// Whether more of a committee's operators have a handover or an announcement than can be lying. Datagrams need no
/// certificate authority.
async fn is_known(committee: &Committee, epoch: u32) -> bool {
    let leads = committee.terms().members.iter().filter_map(|member| member.workers.first());
    let answers = join_all(leads.map(|lead| probe::knows_epoch(&lead.url, epoch))).await;
    answers.iter().filter(|knows| **knows == Ok(true)).count() >= committee.threshold().witnesses()
}
