//! The utility: its calendar and tariff, and its office, which is the ordinary `gridsum office run`.

use super::story::{Event, HOUR_MS, Story};
use crate::keys::Keys;
use crate::testbed::Port;
use anyhow::{Result, anyhow, ensure};
use gridsum_billing::file::Standing;
use gridsum_ceremony::files::establish_key;
use gridsum_client::access::Access;
use gridsum_client::uplink::{OfficeLink, Transport};
use gridsum_fixtures::process::Logged;
use gridsum_office::Store;
use gridsum_protocol::billing::{Approval, OfficeSecret, SignedCalendar};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::rehearsal::lab_utility;
use std::fs;
use std::path::{Path, PathBuf};

pub(super) const DATABASE: &str = "office.sqlite";
pub(super) const TARIFF: &str = "tariff.toml";

const DAYS: &str = "time_zone = \"Europe/Zurich\"\nfirst_day = 2025-10-20\nlast_day = 2025-10-26\n";
const PEAK: &str = "[[band]]\nname = \"peak\"\ndays = \"mon-fri\"\nhours = \"17:00-21:00\"\n";
const NIGHT_AND_DAY: &str =
    "[[band]]\nname = \"night\"\nhours = \"22:00-07:00\"\n\n[[band]]\nname = \"day\"\n";
const PRICES: &str = r#"currency = "CHF"

[import]
night = 0.2145
day = 0.2980
"*" = 0.3875

[export]
"*" = 0.0925

[[charge]]
name = "standing charge"
per_day = 0.35
"#;

pub(super) struct Utility {
    pub office: Option<Logged>,
    /// With five operators' consent.
    pub calendar: SignedCalendar,
    port: Port,
    program: PathBuf,
    folder: PathBuf,
}

impl Utility {
    /// Writes the utility's files, and starts nothing.
    pub fn found(
        program: &Path,
        folder: &Path,
        keys: Keys,
        story: &Story,
        committee: &Committee,
    ) -> Result<Self> {
        // In hours, the peak would have too few intervals for a band.
        let peak = if story.interval_ms < HOUR_MS { PEAK } else { "" };
        let moves = String::from_iter(story.meters(Event::Move).map(|meter| format!("{meter},2025-10-23\n")));
        let office = OfficeSecret::new(establish_key(&folder.join("office.key"), &mut rand::rng())?);
        let office = Standing::office_line(&office.public());
        fs::write(folder.join("calendar.toml"), [&office, DAYS, peak, NIGHT_AND_DAY].join("\n"))?;
        fs::write(folder.join(TARIFF), PRICES)?;
        fs::write(folder.join("moves.csv"), format!("meter,day\n{moves}"))?;

        let calendar = Standing::read(&folder.join("calendar.toml"))?.compile(0, committee, None)?.calendar;
        let operators = keys.operators().into_iter().take(keys.threshold.quorum());
        let approvals = operators.map(|operator| Approval::sign(&calendar, &operator.signing)).collect();
        let calendar = SignedCalendar { approvals, ..SignedCalendar::propose(calendar, &lab_utility()) };
        Ok(Self {
            office: None,
            calendar,
            port: Port::reserve()?,
            program: program.into(),
            folder: folder.into(),
        })
    }

    pub fn start(&mut self) -> Result<()> {
        // The calendar may be published before the office first starts.
        let arguments = format!(
            "office run --accept-one-disk --begin-journal --committee committee.toml --office-key office.key --listen {}",
            self.port.address()
        );
        self.office = Some(super::launch(&self.program, &self.folder, "office", &arguments)?);
        Ok(())
    }

    /// Kills the office, and starts it with nothing but its journal.
    pub fn lose_database(&mut self) -> Result<()> {
        self.office = None;
        for ending in ["", "-wal", "-shm"] {
            fs::remove_file(self.folder.join(format!("{DATABASE}{ending}")))?;
        }
        self.start()
    }

    /// Succeeds once the office has the calendar, the meters, every total and all that is in its journal.
    ///
    /// It must also know that no amendment of the week is missing, since until then it tells meters to wait.
    pub async fn caught_up(&self) -> Result<Store> {
        let store = Store::open(&self.folder.join(DATABASE).to_string_lossy()).await?;
        let progress = store.progress().await?.pop();
        let is_whole =
            progress.as_ref().is_some_and(|it| it.meters > 0 && it.stored_intervals == it.intervals);
        ensure!(is_whole, "the office has only {progress:?}");
        let (known, end) = (store.roster_known_until().await?, self.calendar.calendar.period().end);
        ensure!(known >= end, "the office knows the roster only until interval {known}");
        store.check_journal().await?;
        Ok(store)
    }

    pub async fn record_moves(&self, store: Store) -> Result<()> {
        let (_, bad) = gridsum_office::record_moves(&store, &self.folder.join("moves.csv"), false).await?;
        store.pool().close().await;
        bad.first().map_or(Ok(()), |row| Err(anyhow!("{row}")))
    }

    pub fn link(&self) -> Result<OfficeLink> {
        OfficeLink::new(&format!("http://{}", self.port.address()), Transport::Auto, &Access::default())
            .map_err(|why| anyhow!(why))
    }
}
