//! Plans that would make a valid committee, but not one that anybody meant. Most of these can never be amended.

use crate::{Address, Card, Plan};
use gridsum_protocol::UnixMs;
use gridsum_protocol::quoted::Quoted;
use gridsum_protocol::roster::Roster;
use gridsum_protocol::row::utc;
use gridsum_protocol::schedule::Schedule;
use std::collections::BTreeMap;

/// A ceremony by files may overrun by this much. Beyond it, a wrong date is likelier.
const FIRST_CLOSE_AGE_MS_MAX: u64 = 24 * 3_600_000;
const NAME_BYTES_MAX: usize = 100;

/// What is wrong with a plan. Names are [`Quoted`], as a hostile card could otherwise redraw the screen.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    /// Empty, or too long.
    #[error("an operator's name must be 1 to {NAME_BYTES_MAX} bytes long")]
    BadName,
    /// Neither `HOST:PORT` nor a URL.
    #[error("{} gives {}, which is not an address", Quoted(.0), Quoted(.1))]
    BadAddress(String, String),
    /// In a roll call nobody could tell them apart.
    #[error("the operators {} and {} have the same name", Quoted(.0), Quoted(.1))]
    SameName(String, String),
    /// Only one can listen there.
    #[error(
        "{} and {} are both at {}; each URL and peer address needs a host or a port of its own",
        Quoted(.0), Quoted(.1), .2
    )]
    SameAddress(String, String, Address),
    /// One district would be published as two.
    #[error(
        "the districts {} and {} differ only by case or spaces; spell them alike in the meters' CSV",
        Quoted(.0), Quoted(.1)
    )]
    SameDistrict(String, String),
    /// The nodes would have to publish every interval since.
    #[error("the first close, {}, is more than a day ago; plan again with a later --first-close", utc(*.0))]
    LongPast(UnixMs),
    /// Intervals would not line up with meters' registers, or with the market's.
    #[error(
        "the first close is off the interval's grid; the closes around it are {} and {}. \
         If it is meant, add --allow-off-grid", utc(*.0), utc(*.1)
    )]
    OffGrid(UnixMs, UnixMs),
}

impl Flaw {
    /// Checks what every party checks for itself. Later epochs cannot change the first roster or the first close.
    pub fn check_plan(plan: &Plan, roster: &Roster, now: UnixMs) -> Result<(), Self> {
        Self::check_cards(&plan.cards)?;
        if plan.epoch > 0 {
            return Ok(());
        }
        if now.saturating_sub(plan.schedule.first_close_ms) > FIRST_CLOSE_AGE_MS_MAX {
            return Err(Self::LongPast(plan.schedule.first_close_ms));
        }
        let mut districts = BTreeMap::new();
        for name in roster.districts().iter().map(|district| &district.name) {
            if let Some(other) =
                districts.insert(String::from_iter(name.to_lowercase().split_whitespace()), name)
            {
                return Err(Self::SameDistrict(other.clone(), name.clone()));
            }
        }
        Ok(())
    }

    /// Checks that names and addresses are well formed, and that none is used twice.
    pub fn check_cards(cards: &[Card]) -> Result<(), Self> {
        let (mut names, mut addresses) = (BTreeMap::new(), BTreeMap::new());
        for card in cards {
            let name = &card.member.name;
            if name.trim().is_empty() || name.len() > NAME_BYTES_MAX {
                return Err(Self::BadName);
            }
            if let Some(other) = names.insert(card.file(), name) {
                return Err(Self::SameName(other.clone(), name.clone()));
            }
            for worker in &card.member.workers {
                let (url, peer, upload) = (&worker.url, &worker.peer_address, &worker.upload_url);
                for (text, address) in [
                    (url, Address::of_url(url)),
                    (peer, Address::parse(peer)),
                    (upload, Address::of_url(upload)),
                ] {
                    let address = address.ok_or_else(|| Self::BadAddress(name.clone(), text.clone()))?;
                    if let Some(other) = addresses.insert(address.clone(), name) {
                        return Err(Self::SameAddress(other.clone(), name.clone(), address));
                    }
                }
            }
        }
        Ok(())
    }

    /// Checks that closes fall on whole intervals of UTC. Hourly closes in India rightly do not, so the utility may insist.
    pub fn check_grid(schedule: &Schedule) -> Result<(), Self> {
        let offset_ms = schedule.first_close_ms.checked_rem(schedule.interval_ms).unwrap_or(0);
        let before = schedule.first_close_ms - offset_ms;
        if offset_ms == 0 {
            Ok(())
        } else {
            Err(Self::OffGrid(before, before.saturating_add(schedule.interval_ms)))
        }
    }
}
