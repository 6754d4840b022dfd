//! The files that the parties to a ceremony pass around.

use crate::{Assent, Card, CeremonyError, Contribution, Fault, Nonce, Plan, Receipt, RollCall, Round, files};
use anyhow::{Context, ensure};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::roster::Roster;
use gridsum_protocol::{Operator, wire};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};

/// A folder of which every party has a copy. All of it is public or sealed, and no two parties write
/// different bytes to one file, so any way of sharing it will do.
#[derive(Clone, Debug)]
pub struct Exchange(pub PathBuf);

impl Exchange {
    /// The plan's file.
    pub const PLAN: &str = "plan.toml";
    /// The first roster's file.
    pub const ROSTER: &str = "roster.bin";

    /// The file of an earlier epoch's committee.
    pub fn earlier_file(epoch: u32) -> String {
        format!("earlier/epoch-{epoch}.toml")
    }

    /// Adds a card, or replaces its operator's earlier one.
    pub fn put_card(&self, card: &Card) -> anyhow::Result<PathBuf> {
        self.put(&card.file(), card)
    }

    /// Takes a card out.
    pub fn remove_card(&self, card: &Card) -> anyhow::Result<()> {
        let path = self.0.join(card.file());
        std::fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))
    }

    /// The cards, in order of name.
    pub fn cards(&self) -> anyhow::Result<Vec<Card>> {
        let folder = self.0.join("cards");
        let paths = folder.read_dir().and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
        let paths: Vec<_> =
            paths.with_context(|| format!("cannot read the cards in {}", folder.display()))?;
        let paths = paths.iter().filter(|path| path.extension().is_some_and(|extension| extension == "toml"));
        let mut cards: Vec<Card> = paths.map(|path| read(path)).collect::<anyhow::Result<_>>()?;
        cards.sort_by(|a, b| a.member.name.cmp(&b.member.name));
        Ok(cards)
    }

    /// Adds the plan, with all that a newcomer needs: the first roster, and each earlier committee file.
    pub fn put_plan(&self, plan: &Plan, roster: &Roster, earlier: &[Committee]) -> anyhow::Result<PathBuf> {
        files::write_roster(&self.0.join(Self::ROSTER), roster)?;
        for committee in earlier {
            files::write_public(&self.earlier_path(committee.terms().epoch), committee.to_toml().as_bytes())?;
        }
        self.put(Self::PLAN, plan)
    }

    /// The plan.
    pub fn plan(&self) -> anyhow::Result<Plan> {
        read(&self.0.join(Self::PLAN))
    }

    /// The first roster, which the plan names.
    pub fn roster(&self, plan: &Plan) -> anyhow::Result<Roster> {
        let path = self.0.join(Self::ROSTER);
        let roster = files::read_roster(&path)?;
        ensure!(roster.digest() == plan.first_roster, "{} is not the plan's roster", path.display());
        Ok(roster)
    }

    /// The committees before the plan's, the first one first. Each is named by the one after it.
    pub fn earlier(&self, plan: &Plan) -> anyhow::Result<Vec<Committee>> {
        let (mut earlier, mut expected) = (Vec::new(), plan.previous);
        for path in (0..plan.epoch).rev().map(|epoch| self.earlier_path(epoch)) {
            let committee = files::read_committee(&path)?;
            ensure!(committee.fingerprint() == expected, "the plan does not follow {}", path.display());
            expected = committee.terms().previous;
            earlier.insert(0, committee);
        }
        Ok(earlier)
    }

    /// The roll call that the revealed nonces make, or [`CeremonyError::Waiting`].
    pub fn roll_call(&self, plan: &Plan) -> anyhow::Result<RollCall> {
        Ok(RollCall::new(plan, &self.everyones(plan, Round::Nonces)?)?)
    }

    /// Adds an operator's contribution.
    pub fn put_contribution(&self, author: Operator, contribution: &Contribution) -> anyhow::Result<PathBuf> {
        self.put(&Round::Contributions.file(author), contribution)
    }

    /// Everyone's contribution, or [`CeremonyError::Waiting`].
    pub fn contributions(&self, plan: &Plan) -> anyhow::Result<Vec<Contribution>> {
        self.everyones(plan, Round::Contributions)
    }

    /// Adds an operator's assent.
    pub fn put_assent(&self, author: Operator, assent: &Assent) -> anyhow::Result<PathBuf> {
        self.put(&Round::Signatures.file(author), assent)
    }

    /// The committee that the ceremony has made, or [`CeremonyError::Waiting`].
    pub fn committee(&self, plan: &Plan) -> anyhow::Result<Committee> {
        Ok(plan.assemble(&self.contributions(plan)?, &self.everyones(plan, Round::Signatures)?)?)
    }

    /// Adds the committee file.
    pub fn put_committee(&self, committee: &Committee) -> anyhow::Result<PathBuf> {
        self.put_committee_as("committee.toml", committee)
    }

    /// Adds the file for meters that are set up before the handover.
    ///
    /// The last earlier committee may itself be only announced, which nothing here shows. A meter that has the one before it
    /// follows the handovers in either case, if a quorum of those members can still be reached.
    pub fn put_for_meters(&self, plan: &Plan) -> anyhow::Result<Option<PathBuf>> {
        let earlier = self.earlier(plan)?;
        let committee = match &earlier[..] {
            [.., before, last] if staying(before, last) >= before.threshold().quorum() => Some(before),
            all => all.last(),
        };
        committee.map(|it| self.put_committee_as("for-meters.toml", it)).transpose()
    }

    fn put_committee_as(&self, name: &str, committee: &Committee) -> anyhow::Result<PathBuf> {
        let path = self.0.join(name);
        files::write_public(&path, committee.to_toml().as_bytes()).map(|()| path)
    }

    /// Adds a file that came from a stranger, if it is what `author` owes this round.
    pub fn admit(&self, plan: &Plan, round: Round, author: Operator, bytes: &[u8]) -> anyhow::Result<()> {
        let forged = || plan.blame(author, Fault::Forged(round.noun()));
        let card = plan.cards.get(author.index()).ok_or_else(forged)?;
        let (fingerprint, file) = (plan.fingerprint(), round.file(author));
        // What is kept is written afresh, so that no comment or padding of the sender's stays in it.
        let kept = match round {
            Round::Nonces => {
                decode::<Nonce>(bytes).ok().filter(|n| n.opens(card)).map(|n| self.put(&file, &n))
            }
            Round::Contributions => decode::<Contribution>(bytes)
                .ok()
                .filter(|contribution| contribution.seen().is_signed(&fingerprint, card))
                .map(|contribution| self.put(&file, &contribution)),
            Round::Signatures => {
                let (assent, contributions): (Assent, _) =
                    (decode(bytes).map_err(|_| forged())?, self.contributions(plan)?);
                plan.check_seen(&contributions, std::slice::from_ref(&assent))?;
                let terms = plan.terms(&contributions)?.fingerprint();
                card.member.key.verify(&terms, &assent.signature).then(|| self.put(&file, &assent))
            }
            Round::Receipts => decode::<Receipt>(bytes)
                .ok()
                .filter(|receipt| receipt.is_signed(&fingerprint, card))
                .map(|receipt| self.put(&file, &receipt)),
        };
        kept.ok_or_else(forged)?.map(drop)
    }

    /// Those whose file for this round is not here yet.
    pub fn missing(&self, plan: &Plan, round: Round) -> Vec<Operator> {
        round.authors(plan).filter(|author| !self.0.join(round.file(*author)).exists()).collect()
    }

    /// [`CeremonyError::Waiting`], unless this round is complete.
    pub fn complete(&self, plan: &Plan, round: Round) -> Result<(), CeremonyError> {
        let missing: Vec<_> = self.missing(plan, round).into_iter().map(|author| plan.name(author)).collect();
        if missing.is_empty() {
            Ok(())
        } else {
            Err(CeremonyError::Waiting(round.noun(), missing.join(", ")))
        }
    }

    fn everyones<T: DeserializeOwned>(&self, plan: &Plan, round: Round) -> anyhow::Result<Vec<T>> {
        plan.check()?;
        self.complete(plan, round)?;
        let file = |author| {
            read(&self.0.join(round.file(author))).context(format!("{} must send again", plan.name(author)))
        };
        round.authors(plan).map(file).collect()
    }

    fn put(&self, name: &str, content: &impl Serialize) -> anyhow::Result<PathBuf> {
        let path = self.0.join(name);
        files::write_public(&path, &encode(content)?).map(|()| path)
    }

    fn earlier_path(&self, epoch: u32) -> PathBuf {
        self.0.join(Self::earlier_file(epoch))
    }
}

/// How many of a committee's members meters still find in the next, at the same address.
fn staying(committee: &Committee, next: &Committee) -> usize {
    let urls = |it: &Committee| Vec::from_iter(it.terms().members.iter().map(|it| it.workers[0].url.clone()));
    let later = urls(next);
    urls(committee).iter().filter(|url| later.contains(url)).count()
}

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    version: u8,
    #[serde(flatten)]
    content: T,
}

/// The bytes of a card, a plan or a round's file.
pub fn encode(content: &impl Serialize) -> anyhow::Result<Vec<u8>> {
    Ok(toml::to_string_pretty(&Versioned { version: wire::VERSION, content })?.into())
}

/// Reads what [`encode`] wrote. An error may quote the bytes, so do not show one about a stranger's.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> anyhow::Result<T> {
    let malformed = |error| anyhow::Error::msg(gridsum_protocol::quoted::toml_error(error, bytes));
    let Versioned::<toml::Table> { version, content } = toml::from_slice(bytes).map_err(malformed)?;
    ensure!(version == wire::VERSION, wire::DecodeError::Version(version));
    content.try_into().map_err(malformed)
}

fn read<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let read = || decode(&std::fs::read(path)?);
    read().with_context(|| format!("cannot use {}", path.display()))
}
