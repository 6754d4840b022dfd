//! Shares a meter's energy out over its ledger, as a flow through a [`Network`].
//!
//! A statement supplies just what it states: to its cells, to the time that was cut from it, or across a gap to its
//! neighbour. A row takes its cells and its unstated intervals, and passes on what its display moved, within rounding.
//! Rows are used if such a flow exists. What that leaves open is then guessed, in order of trust.

use super::ledger::{Ledger, Stated, StayKey};
use super::network::{Edge, Network, Node, UNBOUNDED};
use super::{Displayed, Settled, Unstated};
use crate::settlement::accounts::kwh_max;
use crate::settlement::apportion::by_weight;

/// The import or the export of a ledger, of which some rows are used.
struct Flow<'a> {
    ledger: &'a Ledger,
    register: usize,
    network: Network,
    rows: Vec<RowEdges>,
    /// For each of the ledger's statements.
    stated: Vec<StatedEdges>,
    /// The shortest first.
    gaps: Vec<Edge>,
}

struct RowEdges {
    row: usize,
    shown: Edge,
    unstated: Edge,
    /// For the hours between its opening move and a change of key.
    spare: Edge,
}

struct StatedEdges {
    cells: Vec<Claim>,
    cut: Claim,
    /// The gaps at its start and at its end. Both flow to the later statement.
    gaps: [Option<Edge>; 2],
}

/// An edge that shares energy with others, by its intervals.
#[derive(Clone, Copy)]
struct Claim {
    edge: Edge,
    intervals: u64,
    /// The used row to which it leads.
    row: Option<usize>,
}

impl Ledger {
    /// What becomes of each row, and what they settle in one period.
    pub fn settle(&self, period: i64) -> (Vec<Displayed>, Settled) {
        let mut verdicts = Vec::from_iter(
            self.rows.iter().map(|it| it.reach.as_ref().err().copied().unwrap_or(Displayed::Settled)),
        );
        let mut used =
            Vec::from_iter((0..self.rows.len()).filter(|&row| verdicts[row] == Displayed::Settled));
        if self.flows(&used, true).is_err() {
            // Of two rows that contradict each other, one that agrees with the statements as they stand is believed.
            let mut left = std::mem::take(&mut used);
            for has_gaps in [false, true] {
                left.retain(|&row| {
                    verdicts[row] = self
                        .flows(&[&used[..], &[row]].concat(), has_gaps)
                        .err()
                        .unwrap_or(Displayed::Settled);
                    used.extend((verdicts[row] == Displayed::Settled).then_some(row));
                    verdicts[row] != Displayed::Settled
                });
            }
            used.sort_unstable();
        }
        let mut settled = Settled::default();
        if let Ok(mut flows) = self.flows(&used, true) {
            flows.iter_mut().for_each(Flow::guess);
            settled.enter_unstated(&flows, period);
            (0..self.stated.len()).for_each(|at| settled.enter_parts(&flows, at, period));
        }
        (verdicts, settled)
    }

    /// Fails with the reason why the first row that does not fit those before it cannot be used.
    fn flows(&self, used: &[usize], has_gaps: bool) -> Result<[Flow<'_>; 2], Displayed> {
        Ok([Flow::new(self, 0, used, has_gaps)?, Flow::new(self, 1, used, has_gaps)?])
    }

    /// By how much rounding can put a row off, in these registers' figures. Its own two may each be cut short.
    fn rounding(&self, row: usize, registers: &[usize]) -> i64 {
        let own = self.stated.iter().filter(|it| it.cells.iter().any(|cell| cell.row == Some(row)));
        let figures: u64 = own.flat_map(|it| registers.iter().map(|&register| it.figures[register])).sum();
        figures.div_ceil(2) as i64 + 1
    }

    fn kwh_max(&self, intervals: u64) -> i64 {
        kwh_max(intervals, self.class) as i64
    }
}

impl<'a> Flow<'a> {
    fn new(ledger: &'a Ledger, register: usize, used: &[usize], has_gaps: bool) -> Result<Self, Displayed> {
        let mut network = Network::default();
        let rows = Vec::from_iter(used.iter().map(|&row| {
            let most = |count: fn(&Unstated) -> u64| {
                ledger.rows[row].unstated.iter().map(|it| ledger.kwh_max(count(it))).sum()
            };
            RowEdges {
                row,
                shown: network.add(Node::Row(row), Node::World, 0, UNBOUNDED),
                unstated: network.add(Node::World, Node::Row(row), 0, most(|it| it.weight)),
                spare: network.add(Node::World, Node::Row(row), 0, most(|it| it.spare)),
            }
        }));
        let (mut gaps, mut ends) = (Vec::new(), vec![[None; 2]; ledger.stated.len()]);
        for gap in ledger.gaps.iter().filter(|it| has_gaps && it.rows.iter().any(|row| used.contains(row))) {
            let node = |at: usize| {
                if ledger.stated[at].cells.is_empty() { Node::World } else { Node::Statement(at) }
            };
            let ([earlier, later], most) = (gap.between, ledger.kwh_max(gap.intervals));
            let edge = network.add(node(earlier), node(later), -most, most);
            (ends[earlier][1], ends[later][0]) = (Some(edge), Some(edge));
            gaps.push(edge);
        }
        let mut this = Self { ledger, register, network, rows, stated: Vec::new(), gaps };
        ends.into_iter().enumerate().for_each(|(at, gaps)| this.add_statement(at, gaps, used));
        for &RowEdges { row, shown, .. } in &this.rows {
            let (kwh, rounding) = (ledger.rows[row].kwh[register] as i64, ledger.rounding(row, &[0, 1]));
            match this.network.narrow(shown, kwh - rounding, kwh + rounding) {
                0 => {}
                1.. => return Err(Displayed::BelowStatements),
                _ if ledger.rows[row].unstated.iter().any(|it| it.weight > 0) => {
                    return Err(Displayed::BeyondClass);
                }
                _ => return Err(Displayed::AboveStatements),
            }
        }
        Ok(this)
    }

    fn add_statement(&mut self, at: usize, gaps: [Option<Edge>; 2], used: &[usize]) {
        let (stated, node) = (&self.ledger.stated[at], Node::Statement(at));
        let (kwh, mut cut) = (stated.kwh[self.register] as i64, stated.cut);
        let keyed = stated.cells.iter().map(|it| it.keyed).sum();
        let cells = Vec::from_iter(stated.cells.iter().map(|cell| {
            let row = cell.row.filter(|row| used.contains(row));
            let distances = [cell.stay.start - stated.stay.start, stated.stay.end - cell.stay.end];
            let is_near_gap = (0..2).any(|end| gaps[end].is_some() && distances[end] < stated.spread);
            let is_put_off = cell.is_put_off && row.is_some();
            cut += if is_put_off { cell.metered } else { 0 };
            let most = if is_put_off {
                0
            } else if is_near_gap {
                UNBOUNDED
            } else {
                kwh
            };
            // No row pushes another household beyond its class.
            let usual = (stated.billed[self.register] * cell.keyed).div_ceil(keyed) as i64;
            let most =
                if row.is_some() { most } else { most.min(self.ledger.kwh_max(cell.keyed).max(usual)) };
            Claim {
                edge: self.network.add(node, row.map_or(Node::World, Node::Row), 0, most),
                intervals: cell.metered,
                row,
            }
        }));
        let most = self.ledger.kwh_max(cut).max(self.usual_cut(stated));
        let cut = Claim { edge: self.network.add(node, Node::World, 0, most), intervals: cut, row: None };
        let supply = self.network.add(Node::World, node, 0, kwh);
        self.network.fix(supply, kwh);
        self.stated.push(StatedEdges { cells, cut, gaps });
    }

    /// What is cut from a statement without a display.
    fn usual_cut(&self, stated: &Stated) -> i64 {
        stated.kwh[self.register].saturating_sub(stated.billed[self.register]) as i64
    }

    /// Fixes every edge. Each guess gives way to all before it, and none can spoil a row.
    fn guess(&mut self) {
        let rounding =
            Vec::from_iter(self.rows.iter().map(|it| self.ledger.rounding(it.row, &[self.register])));
        let hold_rounding = |this: &mut Self, most: i64| {
            for (it, own) in this.rows.iter().zip(&rounding) {
                let kwh = this.ledger.rows[it.row].kwh[this.register] as i64;
                this.network.narrow(it.shown, kwh - most.min(*own), kwh + most.min(*own));
            }
        };
        // Nothing crosses a gap, or goes to the hours before a change of key, for what rounding explains.
        hold_rounding(self, UNBOUNDED);
        let doubtful = Vec::from_iter(self.gaps.iter().copied().chain(self.rows.iter().map(|it| it.spare)));
        doubtful.iter().for_each(|&edge| self.network.close_if_possible(edge));
        // Rows that share statements share their rounding evenly.
        (0..rounding.iter().copied().max().unwrap_or(0)).rev().for_each(|most| hold_rounding(self, most));
        for edge in doubtful {
            self.network.fix(edge, 0);
        }
        for (edges, stated) in self.stated.iter().zip(&self.ledger.stated) {
            if edges.cells.iter().all(|it| it.row.is_some()) {
                self.network.fix(edges.cut.edge, self.usual_cut(stated));
            }
        }
        for &RowEdges { row, unstated: edge, .. } in &self.rows {
            let cells = self.stated.iter().flat_map(|it| &it.cells).filter(|it| it.row == Some(row));
            let intervals = self.ledger.rows[row].unstated.iter().map(|it| it.weight).sum();
            share(
                &mut self.network,
                cells.copied().chain([Claim { edge, intervals, row: None }]).map(|it| (it, 0)),
            );
        }
        for edges in &self.stated {
            // What has crossed a gap is for the household beside it.
            let ([first, last], count) = (self.gained(edges), edges.cells.len());
            let extra = |at: usize| i64::from(at == 0) * first + i64::from(at + 1 == count) * last;
            let cells = edges.cells.iter().enumerate().map(|(at, &it)| (it, extra(at)));
            share(&mut self.network, cells.chain([(edges.cut, 0)]));
        }
    }

    /// What a statement has gained across the gap at its start, and that at its end.
    fn gained(&self, edges: &StatedEdges) -> [i64; 2] {
        let [first, last] = edges.gaps.map(|gap| gap.map_or(0, |it| self.network.kwh(it)));
        [first, -last]
    }

    /// Each part of a statement, with its share of that, and what it has gained across gaps on top.
    fn parts(&self, at: usize) -> Vec<(StayKey, i64, i64)> {
        let cells = Vec::from_iter(self.ledger.stated[at].cells.iter().zip(&self.stated[at].cells));
        let part = |cells: &[(&super::ledger::Cell, &Claim)]| {
            (cells[0].0.part, cells.iter().map(|it| self.network.kwh(it.1.edge)).sum::<i64>(), 0)
        };
        let mut parts = Vec::from_iter(cells.chunk_by(|one, next| one.0.part == next.0.part).map(part));
        // Losses come first, since a part may have passed on what it gained.
        let mut ends = [0, 1].map(|end| (self.gained(&self.stated[at])[end], end));
        ends.sort_unstable();
        for (mut left, end) in ends {
            for step in 0..parts.len() {
                let nearest = if end == 0 { step } else { parts.len() - 1 - step };
                let (_, share, gained) = &mut parts[nearest];
                let kwh = left.min(*share);
                (*share, *gained, left) = (*share - kwh, *gained + kwh, left - kwh);
            }
        }
        parts
    }
}

/// Shares the energy of the edges that are still free by their intervals, after giving each so much extra.
fn share(network: &mut Network, claims: impl Iterator<Item = (Claim, i64)>) {
    let mut free = Vec::from_iter(claims.filter(|it| network.is_free(it.0.edge)));
    free.sort_by_key(|it| it.1 == 0);
    for (at, (claim, extra)) in free.iter().enumerate() {
        let left: i64 = free[at..].iter().map(|(it, extra)| network.kwh(it.edge) - extra).sum();
        let due = by_weight(left.max(0) as u64, free[at..].iter().map(|it| it.0.intervals))[0];
        network.fix(claim.edge, due as i64 + extra);
    }
}

impl Settled {
    fn enter_unstated(&mut self, flows: &[Flow; 2], period: i64) {
        for (at, RowEdges { row, .. }) in flows[0].rows.iter().enumerate() {
            let mut all = flows[0].ledger.rows[*row].unstated.clone();
            for Flow { network, rows, register, .. } in flows {
                let usual = by_weight(network.kwh(rows[at].unstated) as u64, all.iter().map(|it| it.weight));
                let spare = by_weight(network.kwh(rows[at].spare) as u64, all.iter().map(|it| it.spare));
                all.iter_mut()
                    .zip(usual)
                    .zip(spare)
                    .for_each(|((it, usual), spare)| it.kwh[*register] = usual + spare);
            }
            self.unstated.extend(all.into_iter().filter(|it| it.period == period));
        }
    }

    fn enter_parts(&mut self, flows: &[Flow; 2], at: usize, period: i64) {
        let (StatedEdges { cells, cut, .. }, stated) = (&flows[0].stated[at], &flows[0].ledger.stated[at]);
        let is_touched = cells.iter().any(|it| it.row.is_some())
            || flows.iter().any(|it| it.gained(&it.stated[at]) != [0; 2]);
        let is_shared_out = is_touched && (cells.len() > 1 || cut.intervals > 0);
        let own = flows[0].parts(at).into_iter().zip(flows[1].parts(at)).filter(|it| it.0.0.0 == period);
        for ((part @ (_, day), import, import_gained), (_, export, export_gained)) in own {
            if is_shared_out {
                let is_read = cells
                    .iter()
                    .zip(&stated.cells)
                    .any(|(claim, cell)| cell.part == part && claim.row.is_some());
                (if is_read { &mut self.parts } else { &mut self.rests })
                    .insert(day, [import as u64, export as u64]);
            }
            self.shifts.extend(Some((day, [import_gained, export_gained])).filter(|it| it.1 != [0; 2]));
        }
    }
}
