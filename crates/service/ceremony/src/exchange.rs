//! The files that the parties to a ceremony pass around.

use crate::{Assent, Card, CeremonyError, Contribution, Plan, files};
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
    /// Adds a card, or replaces its operator's earlier one.
    pub fn put_card(&self, card: &Card) -> anyhow::Result<PathBuf> {
        let name = card.member.name.to_lowercase().replace(|c: char| !c.is_alphanumeric(), "-");
        self.put(&format!("cards/{name}.toml"), card)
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
        files::write_public(&self.0.join("roster.bin"), &roster.encode())?;
        for committee in earlier {
            files::write_public(&self.earlier_path(committee.terms().epoch), committee.to_toml().as_bytes())?;
        }
        self.put("plan.toml", plan)
    }

    /// The plan.
    pub fn plan(&self) -> anyhow::Result<Plan> {
        read(&self.0.join("plan.toml"))
    }

    /// The first roster, which the plan names.
    pub fn roster(&self, plan: &Plan) -> anyhow::Result<Roster> {
        let path = self.0.join("roster.bin");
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

    /// Adds an operator's contribution.
    pub fn put_contribution(&self, author: Operator, contribution: &Contribution) -> anyhow::Result<PathBuf> {
        self.put(&format!("contributions/{author}.toml"), contribution)
    }

    /// Everyone's contribution, or [`CeremonyError::Waiting`].
    pub fn contributions(&self, plan: &Plan) -> anyhow::Result<Vec<Contribution>> {
        self.everyones(plan, "contributions")
    }

    /// Adds an operator's assent.
    pub fn put_assent(&self, author: Operator, assent: &Assent) -> anyhow::Result<PathBuf> {
        self.put(&format!("signatures/{author}.toml"), assent)
    }

    /// The committee that the ceremony has made, or [`CeremonyError::Waiting`].
    pub fn committee(&self, plan: &Plan) -> anyhow::Result<Committee> {
        Ok(plan.assemble(&self.contributions(plan)?, &self.everyones(plan, "signatures")?)?)
    }

    /// Adds the committee file.
    pub fn put_committee(&self, committee: &Committee) -> anyhow::Result<PathBuf> {
        let path = self.0.join("committee.toml");
        files::write_public(&path, committee.to_toml().as_bytes()).map(|()| path)
    }

    fn everyones<T: DeserializeOwned>(&self, plan: &Plan, kind: &'static str) -> anyhow::Result<Vec<T>> {
        let (mut found, mut missing) = (Vec::new(), Vec::new());
        for (operator, card) in plan.check()?.operators().zip(&plan.cards) {
            let author = format!("operator {operator} ({:?})", card.member.name);
            match self.0.join(format!("{kind}/{operator}.toml")) {
                path if path.exists() => {
                    found.push(read(&path).context(format!("{author} must send again"))?)
                }
                _ => missing.push(author),
            }
        }
        ensure!(missing.is_empty(), CeremonyError::Waiting(kind, missing.join(", ")));
        Ok(found)
    }

    fn put(&self, name: &str, content: &impl Serialize) -> anyhow::Result<PathBuf> {
        let text = toml::to_string_pretty(&Versioned { version: wire::VERSION, content })?;
        let path = self.0.join(name);
        files::write_public(&path, text.as_bytes()).map(|()| path)
    }

    fn earlier_path(&self, epoch: u32) -> PathBuf {
        self.0.join(format!("earlier/epoch-{epoch}.toml"))
    }
}

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    version: u8,
    #[serde(flatten)]
    content: T,
}

fn read<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let read = || {
        let Versioned::<toml::Table> { version, content } = toml::from_str(&std::fs::read_to_string(path)?)?;
        ensure!(version == wire::VERSION, wire::DecodeError::Version(version));
        Ok(content.try_into()?)
    };
    read().with_context(|| format!("cannot use {}", path.display()))
}
