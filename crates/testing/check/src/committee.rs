//! How many aggregators and workers a run had.

use crate::fault::Nodes;
use crate::table::read_text;
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, de::IgnoredAny};
use std::path::Path;

#[derive(Clone, Copy)]
pub struct Committee {
    pub size: usize,
    /// For each aggregator.
    pub workers: u32,
}

#[derive(Deserialize)]
struct File {
    terms: Terms,
}

#[derive(Deserialize)]
struct Terms {
    members: Vec<Member>,
}

#[derive(Deserialize)]
struct Member {
    workers: Vec<IgnoredAny>,
}

impl Committee {
    /// Goes by the record's `committee.toml`. A record without one is of seven aggregators, each taken as one machine.
    pub fn read(record_dir: &Path) -> Result<Self> {
        let path = record_dir.join("committee.toml");
        if !path.exists() {
            return Ok(Self { size: 7, workers: 1 });
        }
        let File { terms } =
            toml::from_str(&read_text(&path)?).with_context(|| format!("in {}", path.display()))?;
        let (size, workers) = (terms.members.len(), terms.members.first().map_or(0, |it| it.workers.len()));
        let is_sound = [4, 7, 10].contains(&size) && workers > 0;
        ensure!(is_sound, "in {}: a committee has 4, 7 or 10 members, each with a worker", path.display());
        Ok(Self { size, workers: workers as u32 })
    }

    /// How many may be faulty.
    pub fn faults(self) -> usize {
        (self.size - 1) / 3
    }

    /// So many include an honest one.
    pub fn witnesses(self) -> usize {
        self.faults() + 1
    }

    /// The signatures that publish a total, and the acks that save a reading.
    pub fn quorum(self) -> usize {
        2 * self.faults() + 1
    }

    pub fn all(self) -> Nodes {
        Nodes::ANY.filter(|node| node as usize <= self.size)
    }

    /// Refuses a set with an aggregator that this committee lacks.
    pub fn among(self, nodes: Nodes) -> Result<Nodes> {
        let last = nodes.iter().last().unwrap_or(0);
        ensure!(
            last as usize <= self.size,
            "there is no aggregator {last}: they are numbered 1 to {}",
            self.size
        );
        Ok(nodes)
    }
}
