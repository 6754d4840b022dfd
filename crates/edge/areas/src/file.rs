//! The file that says which districts each area has, and since when. The Python client reads it by the same rules.

use crate::tree::{Growing, Spellings};
use crate::{Level, Tree};
use anyhow::ensure;
use gridsum_protocol::period::Moment;
use gridsum_sheet::{Row, Sheet, SheetError, composed};
use jiff::{SignedDuration, Timestamp};
use serde::Serialize;
use std::collections::HashSet;
use std::fs::File;
use std::io::Read;
use std::sync::{Arc, Mutex, PoisonError};

/// A [`Tree`] for every moment. An interval has the one in which it starts.
#[derive(Clone, Debug, Default)]
pub struct Areas {
    /// By time, and then in the file's order.
    rows: Arc<[Placing]>,
    /// The headings of the columns that are not read.
    pub(crate) others: Arc<[String]>,
    /// The tree that was last asked for, and how many of the rows make it.
    last: Arc<Mutex<(usize, Arc<Tree>)>>,
}

/// One row. It holds until its district's next.
#[derive(Debug, Serialize)]
pub struct Placing {
    /// Its name.
    pub district: String,
    pub(crate) from: Option<Timestamp>,
    /// The largest first. With none, the district leaves the tree.
    pub(crate) areas: Vec<(Level, String)>,
    #[serde(skip)]
    pub(crate) line: u64,
    /// Its cells in the columns that are not read.
    #[serde(skip)]
    pub(crate) others: Vec<String>,
}

impl Placing {
    /// Its area at a level, or nothing.
    pub(crate) fn name(&self, level: Level) -> &str {
        self.areas.iter().find(|it| it.0 == level).map_or("", |it| &it.1)
    }
}

impl Areas {
    /// Reads a file, as the parser of an option.
    pub fn open(path: &str) -> Result<Self, String> {
        File::open(path).map_err(Into::into).and_then(Self::read).map_err(|error| format!("{error:#}"))
    }

    /// Reads CSV with the column `district`, one for each level, and perhaps `from`. A bad row is an error, since its
    /// areas would be short.
    pub fn read(csv: impl Read) -> anyhow::Result<Self> {
        let mut sheet = Sheet::new(csv)?;
        let (header, [district]) = sheet.header(["district"])?;
        let (from, mut columns) = (header.column("from")?, Vec::new());
        for level in Level::OF_AREAS {
            columns.extend(header.column(level.name())?.map(|column| (level, column)));
        }
        ensure!(
            !columns.is_empty(),
            header.error("name a column `feeder`, `substation`, `area` or `region`")
        );

        let read = Vec::from_iter(columns.iter().map(|it| it.1).chain(from).chain([district]));
        let others = |row: &Row| {
            (0..header.width()).filter(|at| !read.contains(at)).map(|at| row.cells[at].into()).collect()
        };

        let (mut rows, mut seen, mut spellings) = (Vec::new(), HashSet::new(), Spellings::default());
        for row in sheet {
            let row = row?.under(&header)?;
            row.refuse_unread_time(
                &header,
                &read,
                "A row holds from its `from` until its district's next row",
            )?;
            let (district, from) = (composed(&row.cells[district]).into_owned(), time_in(&row, from)?);
            ensure!(
                seen.insert((district.clone(), from)),
                row.error(format!("{district:?} has an area already; to switch it, give a later `from`"))
            );
            let mut areas = Vec::new();
            for &(level, column) in columns.iter().filter(|(_, column)| !row.cells[*column].is_empty()) {
                let name = composed(&row.cells[column]).into_owned();
                spellings.check(level, &name).map_err(|why| row.error(why))?;
                areas.push((level, name));
            }
            ensure!(
                !district.is_empty() && (from.is_some() || !areas.is_empty()),
                row.error("give a district and an area")
            );
            rows.push(Placing { district, from, areas, line: row.line, others: others(&row) });
        }
        ensure!(rows.iter().any(|row| !row.areas.is_empty()), "it names no district");
        rows.sort_by_key(|row| row.from);
        let last = (rows.len(), Arc::new(grow(&rows)?));
        Ok(Self { rows: rows.into(), others: Vec::into(others(&header)), last: Arc::new(Mutex::new(last)) })
    }

    /// The tree at a moment. It keeps each area that there has been, so that none loses its topic or its point.
    pub fn at(&self, moment: Timestamp) -> Arc<Tree> {
        let count = self.begun(moment);
        let mut last = self.last.lock().unwrap_or_else(PoisonError::into_inner);
        if last.0 != count {
            *last = (count, Arc::new(grow(&self.rows[..count]).expect("each step was checked on reading")));
        }
        last.1.clone()
    }

    /// Whether two moments have other rows.
    pub fn changes_between(&self, one: Timestamp, other: Timestamp) -> bool {
        self.begun(one) != self.begun(other)
    }

    fn begun(&self, moment: Timestamp) -> usize {
        self.rows.partition_point(|row| row.from <= Some(moment))
    }

    /// The tree after the last change.
    pub fn last(&self) -> Arc<Tree> {
        self.at(Timestamp::MAX)
    }

    /// The rows, by time.
    pub fn rows(&self) -> &[Placing] {
        &self.rows
    }

    /// The rows that have begun at a moment, and the later ones.
    pub fn split_at(&self, moment: Timestamp) -> (&[Placing], &[Placing]) {
        self.rows.split_at(self.begun(moment))
    }

    /// The first moment from this one on, in whole seconds, at which no row begins.
    pub fn first_free(&self, moment: Timestamp) -> Timestamp {
        let step = |free, row: &Placing| {
            if row.from == Some(free) { free + SignedDuration::from_secs(1) } else { free }
        };
        self.rows.iter().fold(moment, step)
    }

    /// Whether any row has a `from`.
    pub fn is_dated(&self) -> bool {
        self.rows.last().is_some_and(|row| row.from.is_some())
    }
}

/// A time needs its offset, or each reader of the file would take it in another zone.
fn time_in(row: &Row, column: Option<usize>) -> Result<Option<Timestamp>, SheetError> {
    match column.map(|column| &row.cells[column]).filter(|it| !it.is_empty()).map(|it| (it, it.parse())) {
        None => Ok(None),
        Some((_, Ok(Moment::Exact(time)))) => Ok(Some(time)),
        Some((text, _)) => Err(row.error(format!(
            "{text:?} is no time with an offset; write `from` as in 2027-03-15T06:00+01:00, or leave it empty"
        ))),
    }
}

/// Rows of one moment act together, since a feeder changes substation only with all its districts.
fn grow(rows: &[Placing]) -> Result<Tree, SheetError> {
    let mut tree = Growing::default();
    for step in rows.chunk_by(|one, other| one.from == other.from) {
        step.iter().for_each(|row| tree.remove(&row.district));
        for row in step {
            tree.add(row).map_err(|why| SheetError::Row { line: row.line, why })?;
        }
    }
    Ok(tree.finish())
}
