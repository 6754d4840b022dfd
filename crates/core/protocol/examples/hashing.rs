//! Prints what each hash on a report's way through a node costs, one at a time and side by side.
//!
//! Run it with `--release`, and again with `--features gridsum-curve/no-avx512`.

use gridsum_meter::{Dealer, MeterSecret, Recipient};
use gridsum_protocol::answer::Group;
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::report::{Report, Stub};
use gridsum_protocol::roster::Class;
use gridsum_protocol::ticket::TicketKey;
use gridsum_protocol::{Hash, Threshold};
use std::hint::black_box;
use std::time::Instant;

/// About a forward's.
const REPORTS: usize = 128;
const GROUP: usize = 16;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let rng = &mut <rand_chacha::ChaCha20Rng as rand_core::SeedableRng>::seed_from_u64(1);
    let terms = Rehearsal::new(Threshold::new(7)?, 1, Hash::default(), |_, _| Default::default(), rng).terms;
    let meter = Dealer::new(1, Class::Household, MeterSecret::from_bytes([1; 32]), &Recipient::new(&terms)?);
    let reports: Vec<_> = (0..REPORTS as i64).map(|wh| meter.report(1, wh)).collect::<Result<_, _>>()?;
    let (ids, key) = (Vec::from_iter(reports.iter().map(Report::id)), meter.ticket_keys()[0]);
    let bytes = || reports.iter().map(|report| report.bytes().clone());

    println!("ns for each report, with the engine {}", gridsum_crypto::Engine::fastest().name());
    time("ids, one at a time", || Vec::from_iter(bytes().map(Report::decode)));
    time("ids, side by side", || Report::decode_all(bytes()));
    time("stubs, side by side", || Stub::of_encoded(reports.iter().map(|report| &report.bytes()[..])));
    time("tickets, one at a time", || Vec::from_iter(ids.iter().map(|id| key.short_ticket(id))));
    time("tickets, side by side", || TicketKey::short_tickets(ids.iter().map(|id| (&key, id))));
    let group = |ids: &[_]| Group::new(1, &Vec::from_iter(ids.iter().map(|id| Group::leaf(1, id))));
    time("groups, one at a time", || Vec::from_iter(ids.chunks(GROUP).map(group)));
    let leaves = || Group::leaves(ids.iter().map(|id| (1, *id)));
    time("groups, side by side", || Group::all(1, leaves(), &[GROUP; REPORTS / GROUP]));
    Ok(())
}

fn time<T>(name: &str, work: impl Fn() -> T) {
    const TURNS: usize = 5_000;
    let start = Instant::now();
    (0..TURNS).for_each(|_| drop(black_box(work())));
    println!("{:6} {name}", start.elapsed().as_nanos() as usize / (TURNS * REPORTS));
}
