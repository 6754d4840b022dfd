//! The proposed meter. Times are milliseconds from the close. A set of operators is a `u8`.

use crate::tables::knob;
use rand::{RngExt, SeedableRng, rngs::SmallRng};

/// A tag's level is the seconds that its operator expects its ack to take, or this.
pub const CUT_OFF: u8 = 255;
/// The last copy leaves this long before the cutoff.
const MARGIN_MS: u64 = 1_500;
/// The longest mean gap between two requests on a wide link.
const SLOW_MS: u64 = 18_000;

/// What a meter on a wide link does once operators have shown that they hold its report.
#[derive(Clone, Copy, PartialEq, Debug)]
pub enum Held {
    /// It asks for no note, and goes through its budget until the receipt comes.
    NoNotes,
    /// With five tags it sends nothing before the cutoff.
    Silent,
    /// With three tags it asks again after a fixed time.
    Fixed,
    /// With three tags it asks again after the backlog that the third highest of them states.
    Levels,
}

/// When a meter on a thin link stops.
#[derive(Clone, Copy, PartialEq, Debug)]
pub enum Stop {
    Three,
    Five,
    /// Five tags. Or, once the rounds are too short for everyone, three that say that their operators are cut off.
    FiveOrCutOff,
}

#[derive(Clone, Copy, PartialEq, Debug)]
pub enum Memory {
    None,
    /// The last two relays that brought no quorum go last.
    Shun,
    /// The last relay that brought one goes first.
    Stick,
}

#[derive(Clone, Copy, Debug)]
pub struct Rules {
    pub held: Held,
    pub stop: Stop,
    pub memory: Memory,
    /// The most envelopes before the cutoff, on a wide and on a thin link.
    pub copies: u64,
    pub thin_copies: u64,
    pub turn_ms: u64,
    pub fixed_ms: u64,
    /// The gaps after the first, the second and each later copy on a wide link.
    pub gaps_ms: [u64; 3],
    /// The wait for each second of a stated backlog.
    pub second_ms: u64,
    /// The most that fewer than three operators' word can make it wait, and the most of the time left that any gap takes.
    pub lone_ms: u64,
    pub gap_share: f64,
    /// On a thin link: the first round's length in paces, and the most that each later one takes of the rest.
    pub first_round: f64,
    pub share: f64,
    /// Without rounds, first copies fill the window, and later ones follow a turn apart.
    pub has_rounds: bool,
    /// Whether the first copy on a wide link waits for a random moment of the window.
    pub spreads: bool,
    /// Probes, the cap of M2, the last resort, and the rule for a return.
    pub is_repaired: bool,
    /// The last resort's copies by 3 s before the cutoff, and in all.
    pub last_copies: (u64, u64),
    /// If it is not 0, every request after the third is an envelope, so long after the last.
    pub later_ms: u64,
}

#[derive(Clone, Copy, PartialEq, Debug)]
pub enum Kind {
    Envelope,
    Probe,
    Poll,
    Time,
}

pub const REPAIRED: Rules = Rules { is_repaired: true, ..CHOSEN };

pub const CHOSEN: Rules = Rules {
    held: Held::Levels,
    stop: Stop::FiveOrCutOff,
    memory: Memory::None,
    copies: 10,
    thin_copies: 6,
    turn_ms: 4_000,
    fixed_ms: 10_000,
    gaps_ms: [4_000, 4_000, 16_000],
    second_ms: 1_500,
    lone_ms: 0,
    gap_share: 0.4,
    first_round: 1.0,
    share: 5.0 / 7.0,
    has_rounds: true,
    spreads: false,
    is_repaired: false,
    last_copies: (10, 17),
    later_ms: 16_000,
};

#[derive(Clone, Copy, Default)]
pub struct Remembered {
    pub shunned: [Option<u8>; 2],
    pub favourite: Option<u8>,
}

pub struct Plan {
    rules: Rules,
    cutoff: u64,
    /// On a thin link, the time that it takes to carry a byte for each of its meters.
    byte_ms: Option<f64>,
    /// There, when each copy is to leave.
    rounds: Vec<u64>,
    /// How many of the rounds have room for every meter.
    full_rounds: u64,
    order: [u8; 7],
    position: usize,
    rng: SmallRng,
    /// The random part of the present gap, from 0 to 1.
    draw: f64,
    last: u64,
    copies: u64,
    polls: u64,
    /// The requests since it had three tags.
    slow_requests: u32,
    tags: u8,
    levels: [u8; 7],
    /// What three tags first said of the backlog. No later note changes it, so a replay gains nothing.
    wait_ms: Option<u64>,
    /// What the latest relay has said for itself.
    lone_ms: u64,
    server: Option<u8>,
    failed: Vec<u8>,
    pub is_done: bool,
    first: u64,
    /// Requests before the cutoff, those in a row that had no answer, and the operators that have had one.
    requests: u64,
    silences: u64,
    asked: u8,
    last_kind: Kind,
    /// The operator whose answer to the latest probe was that it lacks the report, and when.
    invited: Option<(u8, u64)>,
    last_copies: u64,
    probes: u64,
    is_returning: bool,
    lacks_time: bool,
    time_requests: u64,
}

impl Plan {
    pub fn new(rules: Rules, now: u64, (window, cutoff): (u64, u64), byte_ms: Option<f64>, past: Remembered, seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let ranks: [u32; 7] = rng.random();
        let mut order = [0, 1, 2, 3, 4, 5, 6];
        order.sort_by_key(|&it| match rules.memory {
            Memory::Shun if past.shunned.contains(&Some(it)) => (2, ranks[it as usize]),
            Memory::Stick if past.favourite == Some(it) && seed % 16 != 0 => (0, 0),
            _ => (1, ranks[it as usize]),
        });
        let (mut rounds, phase, end) = (Vec::new(), rng.random::<f64>(), (cutoff - MARGIN_MS) as f64);
        let mut full_rounds = 1;
        if let Some(byte_ms) = byte_ms {
            let mut from = 0.0;
            for round in 0..rules.thin_copies {
                let length = match round {
                    0 if !rules.has_rounds => window as f64,
                    _ if !rules.has_rounds => 0.0,
                    0 => (514.0 * rules.first_round * byte_ms).min(end),
                    _ => ((end - from) * rules.share).min(514.0 * byte_ms),
                };
                full_rounds += u64::from(round > 0 && length >= 514.0 * byte_ms);
                rounds.push(if round > 0 && !rules.has_rounds { 0 } else { (from + phase * length) as u64 });
                from += length;
            }
        }
        let first = rounds.first().copied().unwrap_or(if rules.spreads { (phase * window as f64) as u64 } else { 0 });
        Self {
            rules, cutoff, byte_ms, rounds, full_rounds, order, position: 6, rng, draw: phase, last: now.max(first), copies: 0, polls: 0,
            slow_requests: 0, tags: 0, levels: [0; 7], wait_ms: None, lone_ms: 0, server: None, failed: Vec::new(), is_done: false,
            first: now.max(first), requests: 0, silences: 0, asked: 0, last_kind: Kind::Envelope, invited: None, last_copies: 0, probes: 0,
            is_returning: false, lacks_time: false, time_requests: 0,
        }
    }

    pub fn is_thin(&self) -> bool {
        self.byte_ms.is_some()
    }

    pub fn wants_notes(&self) -> bool {
        self.rules.held != Held::NoNotes
    }

    /// Takes a note's good tags.
    pub fn take_note(&mut self, relay: u8, tags: u8, levels: [u8; 7]) {
        for it in (0..7).filter(|it| (tags & !self.tags) >> it & 1 == 1) {
            self.levels[it] = levels[it];
        }
        if self.rules.is_repaired && self.tags.count_ones() < 5 && (self.tags | tags).count_ones() >= 5 {
            self.wait_ms = None;
        }
        self.tags |= tags;
        self.silences = 0;
        if relay == self.order[self.position] && self.rules.held == Held::Levels {
            self.lone_ms = (u64::from(levels[relay as usize]) * 1_000).min(self.rules.lone_ms);
        }
        if tags.count_ones() >= 5 {
            self.server.get_or_insert(relay);
        }
        if self.wait_ms.is_none() && self.tags.count_ones() >= 3 {
            let mut levels = self.levels;
            levels.sort_unstable();
            self.wait_ms = Some(match self.rules.held {
                Held::Levels if levels[4] != CUT_OFF => self.rules.turn_ms + self.rules.second_ms * u64::from(levels[4]),
                _ => self.rules.fixed_ms,
            });
        }
    }

    pub fn take_receipt(&mut self, relay: u8) {
        self.server.get_or_insert(relay);
        self.is_done = true;
    }

    fn is_held(&self) -> bool {
        let cut_off = self.levels.iter().filter(|&&it| it == CUT_OFF).count();
        self.tags.count_ones() >= if self.is_thin() && self.rules.stop == Stop::Three { 3 } else { 5 }
            || (self.is_thin() && self.rules.stop == Stop::FiveOrCutOff && cut_off >= 3 && self.copies >= self.full_rounds)
    }

    /// It has come back after its own moment. It draws a new one, and takes a note.
    pub fn returning(mut self, lacks_time: bool) -> Self {
        self.lacks_time = lacks_time;
        if self.rules.is_repaired {
            let span = (self.cutoff.saturating_sub(self.last + 6_000)) as f64 * knob("RETURN_SHARE", 0.5);
            self.last += (self.draw * span) as u64;
            (self.first, self.is_returning) = (self.last, true);
        }
        self
    }

    pub fn takes_note_only(&self) -> bool {
        self.is_thin() || self.is_returning
    }

    pub fn take_time(&mut self, now: u64) {
        if std::mem::take(&mut self.lacks_time) {
            (self.last, self.first) = (now, now);
        }
    }

    pub fn take_missing(&mut self, now: u64, from: u8) {
        self.silences = 0;
        if self.rules.is_repaired && self.last_kind == Kind::Probe && from == self.order[self.position] && now <= self.cutoff {
            self.invited = Some((from, now));
        }
    }

    /// When the last resort sends its next copy: five by 3 s before the cutoff, and the rest by 1 s before it.
    fn last_resort(&self) -> Option<u64> {
        let (early, late, n) = (self.cutoff - 3_000, self.cutoff - 1_000, self.last_copies);
        let (by_early, all) = if self.is_returning { (5, 7) } else { self.rules.last_copies };
        let from = self.cutoff - if self.is_returning { 4_500 } else { 8_000 };
        match n {
            _ if self.tags.count_ones() >= 3 || n >= all || self.last > self.cutoff => None,
            0 if self.last < from => Some(from + (self.draw * 500.0) as u64),
            _ if n < by_early => Some(self.last + early.saturating_sub(self.last) / (by_early - n)),
            _ => (self.last < late).then(|| self.last + (late - self.last) / (all - n)),
        }
    }

    /// The next request while it has under three tags, or under three operators have been asked.
    fn repaired_step(&self) -> Option<(u64, Kind)> {
        let (had, tags) = (self.cutoff.saturating_sub(self.first), self.tags.count_ones());
        if self.lacks_time {
            return Some((self.last + if self.time_requests == 0 { 0 } else { 1_200 + (self.draw * 1_200.0) as u64 }, Kind::Time));
        } else if !self.rules.is_repaired || tags >= 5 || self.last > self.cutoff || self.requests == 0 {
            return None;
        }
        let cap = if self.asked.count_ones() < 3 { self.first + had * u64::from(self.asked.count_ones()) / 4 } else { u64::MAX };
        if self.is_thin() {
            let wanted = self.probes < 2 && self.invited.is_none() && (tags < 3 || cap < u64::MAX) && !self.is_held();
            let due = (self.last + 3_000).max(self.last + (self.draw * (cap.min(self.cutoff).saturating_sub(self.last)) as f64 / 2.0) as u64);
            let step = (wanted || cap < u64::MAX).then_some((due.min(cap).max(self.last + 250), Kind::Probe));
            return step.filter(|it| it.0 < self.planned_due());
        }
        let step = match self.invited {
            Some((_, at)) => (at, Kind::Envelope),
            None if tags >= 3 => (self.planned_due().min(cap.max(self.last)), Kind::Envelope),
            None if self.rules.later_ms > 0 && self.requests >= 3 && self.asked.count_ones() >= 3 => {
                (self.last + (self.rules.later_ms as f64 * (0.5 + self.draw)) as u64, Kind::Envelope)
            }
            None => {
                let gap = match self.requests {
                    1 => 2_600,
                    _ if self.silences < 3 && self.requests <= 6 => 1_000,
                    n => (1_000 << (n - 1).min(4)).min(8_000),
                };
                let kind = if self.probes >= 3 || (self.silences >= 3 && self.last_kind == Kind::Probe && self.requests > 4) { Kind::Envelope } else { Kind::Probe };
                ((self.last + gap + (self.draw * gap as f64 / 5.0) as u64).min(cap.max(self.last)), kind)
            }
        };
        let step = match self.last_resort() {
            Some(due) if due <= step.0 || self.last_copies > 0 => (due, Kind::Envelope),
            None if self.last_copies > 0 => return None,
            _ => step,
        };
        (step.0 <= self.cutoff).then_some(step)
    }

    pub fn due(&self) -> Option<u64> {
        (!self.is_done).then(|| self.repaired_step().map_or_else(|| self.planned_due(), |it| it.0))
    }

    fn planned_due(&self) -> u64 {
        match self.unrepaired_due().unwrap() {
            due if self.is_returning && self.tags.count_ones() >= 5 && self.last <= self.cutoff => due.max(self.cutoff + 1_000 + (self.draw * SLOW_MS as f64) as u64),
            due => due,
        }
    }

    /// Whom to ask now, and what.
    pub fn send(&mut self, now: u64) -> (u8, Kind) {
        let step = self.repaired_step().filter(|it| now <= self.cutoff || it.1 == Kind::Time).map(|it| it.1);
        if step == Some(Kind::Time) {
            (self.position, self.time_requests) = ((self.position + usize::from(self.time_requests > 0)) % 7, self.time_requests + 1);
            (self.last, self.draw) = (now, self.rng.random());
            return (self.order[self.position], Kind::Time);
        }
        let is_last = self.rules.is_repaired && !self.is_thin() && self.last_resort().is_some_and(|it| it <= now || self.requests == 0 && now + 8_000 >= self.cutoff && !self.is_returning);
        self.last_copies += u64::from(is_last);
        (self.requests, self.silences) = (self.requests + 1, self.silences + 1);
        let (to, kind) = if step == Some(Kind::Probe) {
            self.position = (1..=7).map(|it| (self.position + it) % 7).find(|&it| self.tags >> self.order[it] & 1 == 0).unwrap();
            (self.last, self.draw, self.probes) = (now, self.rng.random(), self.probes + 1);
            (self.order[self.position], Kind::Probe)
        } else {
            if self.invited.take().is_some() {
                self.position = (self.position + 6) % 7;
            }
            self.probes = 0;
            let (to, has_report) = self.unrepaired_send(now);
            (to, if has_report { Kind::Envelope } else { Kind::Poll })
        };
        (self.asked, self.last_kind) = (self.asked | 1 << to, kind);
        (to, kind)
    }

    /// When the next request is due.
    fn unrepaired_due(&self) -> Option<u64> {
        if self.is_done {
            return None;
        } else if self.copies + self.polls == 0 {
            return Some(self.last);
        }
        let (rules, end) = (self.rules, self.cutoff - MARGIN_MS);
        let left = end.saturating_sub(self.last);
        let around = |ms: u64| (ms as f64 * (0.75 + self.draw / 2.0)) as u64;
        // Three copies leave in time however late it starts.
        let least = if self.copies < 3 { (left / (3 - self.copies)).clamp(250, 1_200) } else { 1_200 };
        if let Some(byte_ms) = self.byte_ms {
            let receipts_ms = (1_100.0 * byte_ms).max(SLOW_MS as f64);
            return Some(match self.rounds.get(self.copies as usize) {
                _ if self.polls > 0 => self.last + around((receipts_ms as u64 / 2).max(SLOW_MS)),
                Some(&round) if !self.is_held() && left >= least => round.max(self.last + (left / 2).clamp(least, 3_000)),
                _ => self.cutoff + 5_000 + (self.draw * receipts_ms) as u64,
            });
        }
        let (tags, copies_left) = (self.tags.count_ones(), rules.copies.saturating_sub(self.copies));
        let after_cutoff = self.cutoff + 1_000 + (self.draw * SLOW_MS as f64) as u64;
        let slow = self.wait_ms.map(|ms| match self.slow_requests {
            0 => ms,
            later => ((ms / 4).max(rules.turn_ms) << (later - 1).min(4)).min(SLOW_MS),
        });
        // A stated backlog is believed only up to the first poll after the cutoff, so three polls fit in the minute after it.
        let held_due = slow.map_or(0, |ms| (self.last + ms + (self.draw * ms as f64 / 4.0) as u64).min(after_cutoff));
        let gap = rules.gaps_ms[self.copies.clamp(1, 3) as usize - 1];
        let gap = slow.unwrap_or(gap.max(self.lone_ms));
        Some(match () {
            _ if self.last > self.cutoff => self.last + (SLOW_MS as f64 * (0.9 + self.draw / 5.0)) as u64,
            _ if tags >= 5 && rules.held == Held::Silent => after_cutoff,
            _ if tags >= 5 => held_due,
            _ if copies_left == 0 || left < least => after_cutoff,
            _ => self.last + around(gap.min((left as f64 * rules.gap_share) as u64)).clamp(least, left),
        })
    }

    /// Whom to ask now, and whether to send the report.
    fn unrepaired_send(&mut self, now: u64) -> (u8, bool) {
        let has_report = now <= self.cutoff && self.tags.count_ones() < 5;
        if has_report && self.copies > 0 {
            self.failed.push(self.order[self.position]);
        }
        let is_wanted = |it: u8| match (has_report, self.server) {
            (false, Some(server)) if self.polls == 0 && self.is_thin() => it == server,
            (true, _) if self.tags.count_ones() < 5 => self.tags >> it & 1 == 0,
            _ => self.tags.count_ones() < 5 || self.polls >= 5 || self.tags >> it & 1 == 1,
        };
        self.position = (1..=7).map(|it| (self.position + it) % 7).find(|&it| is_wanted(self.order[it])).unwrap();
        *if has_report { &mut self.copies } else { &mut self.polls } += 1;
        self.slow_requests += u32::from(self.wait_ms.is_some());
        (self.last, self.draw, self.lone_ms) = (now, self.rng.random(), 0);
        (self.order[self.position], has_report)
    }

    pub fn remember(&self, past: &mut Remembered) {
        for &relay in self.failed.iter().filter(|&&it| Some(it) != self.server) {
            if !past.shunned.contains(&Some(relay)) {
                past.shunned = [Some(relay), past.shunned[0]];
            }
        }
        past.favourite = self.server;
    }
}
