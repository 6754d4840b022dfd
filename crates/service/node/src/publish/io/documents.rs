//! The short files that belong to no one round: calendars, evidence, the opinion, and the files of a rotation.

use crate::server::node::Node;
use bytes::Bytes;
use gridsum_ceremony::RotationFile;
use gridsum_protocol::Interval;
use gridsum_public::{Folder, Index, Item};
use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use tokio::sync::watch;

/// A liar can leave evidence in every interval, and all of it is looked over at each start.
const EVIDENCE_PER_PASS: usize = 8;

/// What is known to differ from the folder. At a start that is everything, since a power cut may have torn any file.
pub(super) struct Documents {
    calendars: watch::Receiver<()>,
    evidence: BTreeSet<Interval>,
    /// The opinion that was last written, which may itself be none.
    opinion: Option<Option<Bytes>>,
}

impl Documents {
    pub fn new(node: &Node, folder: &Folder) -> io::Result<Self> {
        let mut calendars = node.calendars.changes();
        calendars.mark_changed();
        let mut evidence = folder.numbers(Item::Evidence)?;
        evidence.extend(node.worker.archive().intervals_with_evidence(..));
        Ok(Self { calendars, evidence, opinion: None })
    }

    /// Writes what has changed, and notes it in the index. What fails is tried again by the next call.
    pub async fn write(&mut self, node: &Node, folder: &Folder, index: &mut Index) -> io::Result<()> {
        if self.calendars.borrow_and_update().has_changed() {
            write_calendars(node, folder, index).inspect_err(|_| self.calendars.mark_changed())?;
        }
        self.write_opinion(node, folder)?;
        write_rotation(node, folder)?;
        self.write_evidence(node, folder, index).await
    }

    fn write_opinion(&mut self, node: &Node, folder: &Folder) -> io::Result<()> {
        let opinion = node.findings.borrow().opinion.clone();
        if self.opinion.as_ref() != Some(&opinion) {
            match &opinion {
                Some(opinion) => folder.write(Item::Opinion, opinion)?,
                None => folder.remove(Item::Opinion)?,
            }
            self.opinion = Some(opinion);
        }
        Ok(())
    }

    /// The archive's file and the public one are two copies, each with its checksum, so either mends the other.
    async fn write_evidence(&mut self, node: &Node, folder: &Folder, index: &mut Index) -> io::Result<()> {
        let archive = node.worker.archive();
        self.evidence.append(&mut archive.take_evidence_changes());
        for interval in Vec::from_iter(self.evidence.iter().rev().take(EVIDENCE_PER_PASS).copied()) {
            let public: Vec<_> = match folder.value(Item::Evidence(interval)) {
                Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidData) => {
                    Vec::new()
                }
                read => read?,
            };
            let stored = archive.evidence(interval).await;
            let evidence = crate::storage::merge_evidence(&stored, &public);
            evidence.iter().filter(|it| !stored.contains(it)).for_each(|it| archive.add_evidence(it.clone()));
            if evidence.is_empty() {
                index.evidence.remove(&interval);
            } else {
                folder.write_value(Item::Evidence(interval), &evidence)?;
                index.evidence.insert(interval);
            }
            self.evidence.remove(&interval);
        }
        Ok(())
    }
}

fn write_calendars(node: &Node, folder: &Folder, index: &mut Index) -> io::Result<()> {
    let mut from = 0;
    while let Some(signed) = node.calendars.published_from(from) {
        from = signed.calendar.period().end;
        folder.write_value(Item::Calendar(from), &signed)?;
        index.calendars.insert(from);
    }
    Ok(())
}

/// Copies what `gridsum ceremony rotate` has left in the key folder for the other operators. The newest epoch's files
/// stay, because a slow operator may still need them after a quorum has announced it.
fn write_rotation(node: &Node, folder: &Folder) -> io::Result<()> {
    let newest = node.worker.membership.configuration().history.committee_chain().last_fixed().terms().epoch;
    let present = folder.numbers(|epoch| Item::Rotation(epoch as u32, "card"))?;
    let wanted = newest..=newest.saturating_add(1);
    for epoch in BTreeSet::from_iter(present.into_iter().map(|epoch| epoch as u32).chain(wanted.clone())) {
        for file in RotationFile::ALL {
            let item = Item::Rotation(epoch, file.name());
            let is_untrue = file == RotationFile::Kept && epoch > newest && !node.keys.has_kept(epoch);
            match (wanted.contains(&epoch) && !is_untrue)
                .then(|| std::fs::read(node.keys.rotation_file(epoch, file)))
            {
                Some(Ok(contents)) => folder.write(item, &contents)?,
                Some(Err(error)) if error.kind() != ErrorKind::NotFound => return Err(error),
                _ => folder.remove(item)?,
            }
        }
    }
    Ok(())
}
