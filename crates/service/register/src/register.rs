//! A register of meters from a source other than the utility, such as a metering authority.

use crate::RowChange;
use crate::allowance::Sizes;
use crate::roster_csv::{self, Row, Status};
use anyhow::{Context, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::MeterId;
use gridsum_protocol::application::Objection;
use gridsum_protocol::label::Label;
use gridsum_protocol::quoted::Quoted;
use gridsum_protocol::roster::{Class, DISTRICT_NAME_MAX, DISTRICTS_MAX, Enrolment};
use gridsum_sheet::{composed, is_no_value};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::sync::LazyLock;

/// A line without keys can be two bytes long, and takes as much memory as any other. So only this many are taken.
const KEYLESS_LINES_MAX: usize = 4_000_000;

/// It is the same throughout a run, so that a register which has not changed is equal to the last.
static SALT: LazyLock<[u8; 16]> = LazyLock::new(rand::random);

/// What a register says of each meter that it names. It takes 24 bytes a meter.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Register {
    /// Whoever knew it could search for two devices with the same [`Keys`].
    salt: [u8; 16],
    /// In rising order of meter.
    entries: Vec<(MeterId, Entry)>,
    /// The devices that are to replace installed ones, in the same order.
    planned: Vec<(MeterId, Entry)>,
    /// The number by which entries name each district.
    districts: BTreeMap<String, u32>,
    /// Each spelling of a district's second name, with those of its first.
    second_names: BTreeMap<String, [String; 2]>,
}

/// A digest of a device's two keys.
type Keys = [u8; 11];

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Entry {
    Installed(u32, Class, Keys),
    /// The district, the class or a key is missing, so the utility could supply its own.
    Incomplete,
    Removed,
}

impl Register {
    /// Reads a register from a file.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let read = || Self::parse(File::open(path)?);
        // A URL that lacks its scheme is taken for a file's name.
        let name = path.display().to_string();
        let name = if path.exists() { name } else { gridsum_protocol::quoted::shown_url(&name) };
        read().with_context(|| format!("cannot use the register {name}"))
    }

    /// Reads CSV with the roster's columns, and a column `status` that says `removed` of a meter that is gone. A
    /// meter's second line says `planned`, and gives the device that is to replace it. A column `also` gives a whole
    /// district a second name, for a renaming.
    ///
    /// One bad line spoils it all, since the lines after a fault cannot be trusted to mean what they say.
    pub fn parse(csv: impl Read) -> anyhow::Result<Self> {
        let (mut entries, mut districts, mut keyless) = (Vec::new(), BTreeMap::new(), 0);
        let (mut planned, mut seconds) = (Vec::new(), BTreeMap::new());
        roster_csv::read_register(csv, |row: Row, status, also| {
            let entry = match row.resolve(None) {
                _ if status == Status::Removed => Entry::Removed,
                Ok((district, enrolment)) => {
                    ensure!(
                        districts.len() <= 2 * DISTRICTS_MAX,
                        "it has far more districts than a roster can"
                    );
                    let number = districts.get(district).copied().unwrap_or_else(|| {
                        // A roster's names have composed accents, unless it is an old one that spells them as this does.
                        let next = districts.len() as u32;
                        let number = *districts.entry(composed(district).into_owned()).or_insert(next);
                        *districts.entry(district.to_owned()).or_insert(number)
                    });
                    let (_, second) =
                        seconds.entry(number).or_insert_with(|| (district.to_owned(), also.to_owned()));
                    ensure!(second == also, "the lines of {} differ in the column `also`", Quoted(district));
                    ensure!(also.len() <= DISTRICT_NAME_MAX, "a name has at most {DISTRICT_NAME_MAX} bytes");
                    Entry::Installed(number, enrolment.class, keys(&SALT, &enrolment))
                }
                Err(_) => Entry::Incomplete,
            };
            keyless += usize::from(!matches!(entry, Entry::Installed(..)));
            ensure!(
                keyless <= KEYLESS_LINES_MAX,
                "over {KEYLESS_LINES_MAX} of its meters are removed or incomplete; leave out those that the roster no longer has"
            );
            if status == Status::Planned { &mut planned } else { &mut entries }.push((row.meter, entry));
            Ok(())
        })?;
        ensure!(!entries.is_empty(), "it names no meter");
        for entries in [&mut entries, &mut planned] {
            entries.shrink_to_fit();
            entries.sort_unstable_by_key(|(meter, _)| *meter);
            if let Some(pair) = entries.windows(2).find(|pair| pair[0].0 == pair[1].0) {
                bail!("it names meter {} twice", Label(pair[0].0));
            }
        }
        let (spellings, mut second_names) =
            (|name: &str| [composed(name).into_owned(), name.to_owned()], BTreeMap::new());
        for (number, (first, second)) in
            seconds.iter().filter(|(_, (_, it))| !it.is_empty() && !is_no_value(it))
        {
            for name in spellings(second).into_iter().filter(|_| composed(first) != composed(second)) {
                ensure!(
                    *districts.entry(name.clone()).or_insert(*number) == *number,
                    "{} is the name of two districts; to swap names, go by way of a third",
                    Quoted(&name)
                );
                second_names.insert(name, spellings(first));
            }
        }
        Ok(Self { salt: *SALT, entries, planned, districts, second_names })
    }

    /// Whether this is the device that is to replace a meter which is installed in the same district. It is still in
    /// somebody's van, so it is disowned until the register says that it is installed.
    pub(crate) fn plans(&self, district: &str, row: &Enrolment) -> bool {
        find(&self.planned, row.meter).is_some_and(|planned| self.gives(planned, district, row))
            && matches!(self.entry(row.meter), Some(Entry::Installed(home, ..)) if self.districts.get(district) == Some(home))
    }

    /// Whether it plans a device with these keys for the meter, in whatever district and class.
    pub(crate) fn plans_device(&self, row: &Enrolment) -> bool {
        matches!(find(&self.planned, row.meter), Some(Entry::Installed(.., known)) if *known == keys(&self.salt, row))
    }

    /// Whether an entry has just this district, class and pair of keys.
    fn gives(&self, entry: &Entry, district: &str, row: &Enrolment) -> bool {
        let number = self.districts.get(district);
        number.is_some_and(|number| *entry == Entry::Installed(*number, row.class, keys(&self.salt, row)))
    }

    /// Whether it says that a meter is removed, has other keys, or is not in `district` if one is given. Whoever has
    /// this row's keys then measures no home there.
    pub(crate) fn disowns(&self, district: Option<&str>, row: &Enrolment) -> bool {
        match self.entry(row.meter) {
            Some(Entry::Removed) => true,
            Some(Entry::Installed(number, _, known)) => {
                *known != keys(&self.salt, row)
                    || district.is_some_and(|name| self.districts.get(name) != Some(number))
            }
            Some(Entry::Incomplete) | None => false,
        }
    }

    /// The same, in a roster whose districts have these `sizes`. A second name counts for nothing beside the first, since the
    /// utility could otherwise choose which meters go by which.
    pub(crate) fn disowns_among(&self, sizes: &Sizes, district: &str, row: &Enrolment) -> bool {
        let mut first = self.second_names.get(district).into_iter().flatten();
        self.disowns(Some(district), row)
            || (first.any(|name| sizes.contains_key(&**name))
                && matches!(self.entry(row.meter), Some(Entry::Installed(..))))
    }

    /// The same, but that these meters, which an earlier reading disowned, are removed unless a whole line speaks of them. A
    /// file that was cut short must acquit none. Returns nothing if that changes nothing.
    pub fn still_disowning(&self, disowned: impl Iterator<Item = MeterId>) -> Option<Self> {
        let is_silent = |meter: &MeterId| self.entry(*meter).is_none_or(|it| *it == Entry::Incomplete);
        let silent = Some(BTreeSet::from_iter(disowned.filter(is_silent))).filter(|it| !it.is_empty())?;
        let mut register = self.clone();
        register.entries.retain(|(meter, _)| !silent.contains(meter));
        register.entries.reserve_exact(silent.len());
        register.entries.extend(silent.into_iter().map(|meter| (meter, Entry::Removed)));
        register.entries.sort_unstable_by_key(|(meter, _)| *meter);
        Some(register)
    }

    /// The two names of each district that has them.
    pub(crate) fn pairs(&self) -> impl Iterator<Item = [&str; 2]> {
        self.second_names
            .iter()
            .flat_map(|(second, first)| first.iter().map(move |first| [first.as_str(), second]))
    }

    /// The meters that it gives in full, or says are removed.
    pub(crate) fn known_meters(&self) -> impl Iterator<Item = MeterId> {
        self.entries.iter().filter(|(_, entry)| *entry != Entry::Incomplete).map(|(meter, _)| *meter)
    }

    fn entry(&self, meter: MeterId) -> Option<&Entry> {
        find(&self.entries, meter)
    }

    /// Whether it confirms a row. It must say that a meter is removed, since a file that was cut short omits meters too.
    pub fn confirms(&self, row: RowChange) -> Result<(), Objection> {
        match (row, self.entry(row.meter()).ok_or(Objection::Unregistered)?) {
            (RowChange::Remove(_), Entry::Removed) => Ok(()),
            (RowChange::Remove(_), _) => Err(Objection::StillRegistered),
            (RowChange::Enrol(district, row), entry) if self.gives(entry, district, row) => Ok(()),
            (RowChange::Enrol(district, row), _) if self.plans(district, row) => Ok(()),
            (RowChange::Enrol(..), _) => Err(Objection::NotAsRegistered),
        }
    }
}

fn keys(salt: &[u8; 16], row: &Enrolment) -> Keys {
    let digest =
        gridsum_crypto::hash("gridsum/1 registered keys", &[salt, &row.signing_key.0, &row.exchange_key.0]);
    std::array::from_fn(|at| digest.0[at])
}

fn find(entries: &[(MeterId, Entry)], meter: MeterId) -> Option<&Entry> {
    Some(&entries[entries.binary_search_by_key(&meter, |(meter, _)| *meter).ok()?].1)
}
