//! What the journal holds: each change that nobody but the office could make again.

use crate::displays::Display;
use crate::intake::judge;
use crate::store::writer::Writer;
use crate::store::{Period, enrolments, periods};
use anyhow::{Context, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::billing::SignedStatement;
use gridsum_protocol::{MeterId, wire};
use rayon::prelude::*;
use sqlx::AssertSqlSafe;

/// So many statements are copied in one transaction.
const COPIED_AT_ONCE: usize = 16_384;
const UNFETCHED: &str = "the database is behind its journal, and first needs meters or calendars from the committee; \
                         start the office, and wait until it is ready";

/// The key of a row of `statements`.
pub(super) type Cursor = (i64, i64, i64);
pub(super) const BEFORE_ALL: Cursor = (i64::MIN, 0, 0);

/// Applying one twice does no more than applying it once. The order of the variants is part of the format.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Entry {
    /// Signed statements as they are stored, each with its meter, and how many adoptions were known.
    Statements {
        period: i64,
        adoptions: u64,
        statements: Vec<(i64, Vec<u8>)>,
    },
    Moves {
        undo: bool,
        moves: Vec<(MeterId, String)>,
    },
    Displays {
        undo: bool,
        displays: Vec<Display>,
    },
    /// These settings all have this value.
    Settings {
        names: Vec<String>,
        value: String,
    },
    /// All moves and displays follow. An older backup may have some that were undone in an earlier journal.
    Afresh,
    /// The journal goes on in this file.
    Replaced(String),
    /// Statements that were set aside, each with its meter. One may be well signed, and is still not to be billed.
    Aside {
        period: i64,
        statements: Vec<(i64, Vec<u8>)>,
    },
}

impl Writer {
    /// Does again what some frames say was done. Returns where the journal goes on, if they say that it was replaced.
    pub(super) async fn replay(&mut self, frames: &[Vec<u8>]) -> anyhow::Result<Option<String>> {
        let (periods, mut successor) = (periods::all(self.sql()).await?, None);
        for frame in frames {
            for entry in borsh::from_slice::<Vec<Entry>>(frame)? {
                successor = self.apply(entry, &periods).await?.or(successor);
            }
        }
        Ok(successor)
    }

    async fn apply(&mut self, entry: Entry, periods: &[Period]) -> anyhow::Result<Option<String>> {
        let find = |key| periods.iter().find(|it| it.key() == key).context(UNFETCHED);
        match entry {
            Entry::Statements { period, adoptions, statements } => {
                ensure!(self.adoptions().await? >= Some(adoptions as usize), UNFETCHED);
                self.replay_statements(find(period)?, statements).await?;
            }
            Entry::Aside { period, statements } => {
                for (meter, bytes) in statements {
                    self.set_aside(find(period)?, meter.cast_unsigned(), bytes).await?;
                }
            }
            Entry::Moves { undo, moves } => drop(self.change_moves(undo, moves).await?),
            Entry::Displays { undo, displays } => drop(self.change_displays(undo, displays).await?),
            Entry::Settings { names, value } => {
                for name in names {
                    self.check_journals_claim(&name, &value).await?;
                    self.set(&name, &value).await?;
                }
            }
            Entry::Afresh => {
                for table in ["moves", "move_copies", "displays"] {
                    sqlx::query(AssertSqlSafe(format!("DELETE FROM {table}"))).execute(self.sql()).await?;
                }
            }
            Entry::Replaced(path) => return Ok(Some(path)),
        }
        Ok(None)
    }

    /// They are judged as when they came. One whose key has been replaced since is set aside, as it was then.
    async fn replay_statements(&mut self, period: &Period, all: Vec<(i64, Vec<u8>)>) -> anyhow::Result<()> {
        let (mut statements, mut aside) = (Vec::<SignedStatement>::new(), Vec::new());
        for (meter, bytes) in all {
            match wire::decode_versioned::<SignedStatement>(&bytes) {
                Ok(signed) if signed.statement.calendar == period.digest => statements.push(signed),
                _ => aside.push((meter.cast_unsigned(), bytes)),
            }
        }
        let meters = Vec::from_iter(statements.iter().map(|it| it.statement.meter));
        let mut rows = enrolments::all_sound(self.enrolments(&meters).await?)?;
        for signed in &statements {
            rows.entry(signed.statement.meter).and_modify(|rows| rows.note_stored(signed));
        }
        let (statements, mut good) = (Vec::from_iter(&statements), Vec::new());
        // One from an upgraded database may have its signature on an earlier form.
        let as_stored = |signed: &SignedStatement| {
            let rows = rows.get(&signed.statement.meter)?;
            let holds = signed.verify_stored(rows.stating(period)?.signing_key)
                && signed.statement.fits(&period.calendar);
            holds.then(|| rows.assess(period, &signed.statement))
        };
        let checks = judge(period, &statements, &rows).await?.into_par_iter().zip(&statements);
        let checks: Vec<_> = checks.map(|(check, signed)| check.ok().or_else(|| as_stored(signed))).collect();
        for (signed, check) in statements.iter().zip(checks) {
            match check {
                Some(assessment) => good.push((*signed, assessment)),
                None => aside.push((signed.statement.meter, wire::encode_versioned(signed))),
            }
        }
        for (meter, bytes) in aside {
            self.set_aside(period, meter, bytes).await?;
        }
        // The office took this one, so it had deleted the row in its way, as it is told to with a damaged one.
        let (outcomes, _) = self.add_statements(period, &good).await?;
        for (rival, _) in good.iter().zip(outcomes).filter(|(_, outcome)| outcome.is_err()) {
            self.make_way(period, &rival.0.statement).await?;
            self.add_statements(period, std::slice::from_ref(rival)).await?;
        }
        Ok(())
    }

    /// The entries for the statements after a cursor, and with the last of them for all else. Also where to go on.
    pub(super) async fn copy(
        &mut self,
        after: Cursor,
        is_afresh: bool,
    ) -> anyhow::Result<(Vec<Entry>, Option<Cursor>)> {
        let sql = "SELECT period, meter, from_day, statement FROM statements
                   WHERE (period, meter, from_day) > ($1, $2, $3) ORDER BY period, meter, from_day LIMIT $4";
        let query = sqlx::query_as(sql).bind(after.0).bind(after.1).bind(after.2).bind(COPIED_AT_ONCE as i64);
        let rows: Vec<(i64, i64, i64, Vec<u8>)> = query.fetch_all(self.sql()).await?;
        let next = rows.get(COPIED_AT_ONCE - 1).map(|row| (row.0, row.1, row.2));
        let (mut entries, mut aside) = (Vec::new(), Vec::new());
        if after == BEFORE_ALL {
            entries.extend(self.journals_claim().await?);
        }
        if next.is_none() {
            let sql = "SELECT period, meter, period, statement FROM superseded_statements ORDER BY period";
            aside = sqlx::query_as(sql).fetch_all(self.sql()).await?;
            entries.extend(is_afresh.then_some(Entry::Afresh));
            entries.extend(self.decisions().await?);
        }
        // A row whose period is damaged would hold up every replay.
        let periods = periods::all(self.sql()).await?;
        for (mut rows, is_aside) in [(rows, false), (aside, true)] {
            rows.retain(|row| periods.iter().any(|period| period.key() == row.0));
            for rows in rows.chunk_by(|one, other| one.0 == other.0) {
                let (period, adoptions) = (rows[0].0, self.adoptions().await?.context(UNFETCHED)? as u64);
                let statements = rows.iter().map(|(_, meter, _, bytes)| (*meter, bytes.clone())).collect();
                entries.push(match is_aside {
                    true => Entry::Aside { period, statements },
                    false => Entry::Statements { period, adoptions, statements },
                });
            }
        }
        Ok((entries, next))
    }

    async fn decisions(&mut self) -> anyhow::Result<Vec<Entry>> {
        let mut entries = vec![
            Entry::Moves { undo: false, moves: self.sound_moves().await? },
            Entry::Displays { undo: false, displays: self.all_displays().await? },
        ];
        let sql = "SELECT name FROM settings WHERE name LIKE 'means %' OR name LIKE 'given up %'";
        for name in sqlx::query_scalar::<_, String>(sql).fetch_all(self.sql()).await? {
            entries.extend(self.get(&name).await?.map(|value| Entry::Settings { names: vec![name], value }));
        }
        Ok(entries)
    }

    /// Whether the database holds anything that belongs in a journal.
    pub(super) async fn has_entries(&mut self) -> anyhow::Result<bool> {
        let sql =
            "SELECT 1 WHERE EXISTS (SELECT 1 FROM statements) OR EXISTS (SELECT 1 FROM superseded_statements)
                   OR EXISTS (SELECT 1 FROM moves) OR EXISTS (SELECT 1 FROM displays)
                   OR EXISTS (SELECT 1 FROM settings WHERE name LIKE 'given up %')";
        Ok(sqlx::query(sql).fetch_optional(self.sql()).await?.is_some())
    }
}
