//! A network in which energy is conserved: whatever enters a node leaves it.
//!
//! Each edge has bounds, and always a flow within them. A flow changes only around a cycle, so no step can make or
//! lose energy. Bounds only ever narrow, so no step undoes an earlier one.

use std::collections::{BTreeMap, VecDeque};

/// More than any meter moves.
pub(super) const UNBOUNDED: i64 = i64::MAX / 4;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Node {
    /// Where energy comes from, and where it goes once it is billed or cut.
    World,
    Statement(usize),
    Row(usize),
}

#[derive(Clone, Copy)]
pub(super) struct Edge(usize);

#[derive(Clone)]
struct Flow {
    ends: [Node; 2],
    least: i64,
    kwh: i64,
    most: i64,
}

#[derive(Clone, Default)]
pub(super) struct Network {
    flows: Vec<Flow>,
    /// The flows at each node, and whether they leave it.
    incident: BTreeMap<Node, Vec<(usize, bool)>>,
}

impl Flow {
    fn room(&self, is_forward: bool) -> i64 {
        if is_forward { self.most - self.kwh } else { self.kwh - self.least }
    }
}

impl Network {
    /// It starts with no flow, which its bounds must allow.
    pub fn add(&mut self, from: Node, to: Node, least: i64, most: i64) -> Edge {
        let at = self.flows.len();
        self.flows.push(Flow { ends: [from, to], least, kwh: 0, most });
        self.incident.entry(from).or_default().push((at, true));
        self.incident.entry(to).or_default().push((at, false));
        Edge(at)
    }

    pub fn kwh(&self, edge: Edge) -> i64 {
        self.flows[edge.0].kwh
    }

    /// Holds an edge within these bounds, or as near to them as all others allow. Returns by how much it misses them.
    pub fn narrow(&mut self, edge: Edge, least: i64, most: i64) -> i64 {
        self.steer(edge, self.kwh(edge).clamp(least, most));
        let flow = &mut self.flows[edge.0];
        flow.least = flow.least.max(least.min(flow.kwh));
        flow.most = flow.most.min(most.max(flow.kwh));
        flow.kwh - flow.kwh.clamp(least, most)
    }

    /// Holds an edge at the nearest flow that all others allow, and returns that.
    pub fn fix(&mut self, edge: Edge, kwh: i64) -> i64 {
        let kwh = self.steer(edge, kwh);
        self.narrow(edge, kwh, kwh);
        kwh
    }

    /// Holds an edge at 0 if all others allow it, and else leaves it free.
    pub fn close_if_possible(&mut self, edge: Edge) {
        if self.steer(edge, 0) == 0 {
            self.fix(edge, 0);
        }
    }

    /// Whether the bounds leave an edge more than one flow.
    pub fn is_free(&mut self, edge: Edge) -> bool {
        let kwh = self.kwh(edge);
        self.steer(edge, kwh + 1) != kwh || self.steer(edge, kwh - 1) != kwh
    }

    /// Edmonds and Karp's method. The result depends on the bounds alone, and not on the paths that it finds.
    fn steer(&mut self, edge: Edge, wanted: i64) -> i64 {
        let Flow { ends: [from, to], least, most, .. } = self.flows[edge.0];
        loop {
            let lack = wanted.clamp(least, most) - self.kwh(edge);
            let back = match lack {
                0 => None,
                1.. => self.path(to, from, edge),
                _ => self.path(from, to, edge),
            };
            let Some(back) = back else { return self.kwh(edge) };
            let kwh = back
                .iter()
                .map(|&(at, is_forward)| self.flows[at].room(is_forward))
                .fold(lack.abs(), i64::min);
            for (at, is_forward) in back.into_iter().chain([(edge.0, lack > 0)]) {
                self.flows[at].kwh += if is_forward { kwh } else { -kwh };
            }
        }
    }

    /// A shortest one that has room, and does not use this edge.
    fn path(&self, from: Node, to: Node, without: Edge) -> Option<Vec<(usize, bool)>> {
        let (mut paths, mut queue) = (BTreeMap::from([(from, Vec::new())]), VecDeque::from([from]));
        while !paths.contains_key(&to) {
            let node = queue.pop_front()?;
            for &(at, is_forward) in &self.incident[&node] {
                let (flow, next) = (&self.flows[at], self.flows[at].ends[usize::from(is_forward)]);
                if at != without.0 && flow.room(is_forward) > 0 && !paths.contains_key(&next) {
                    paths.insert(next, [&paths[&node][..], &[(at, is_forward)]].concat());
                    queue.push_back(next);
                }
            }
        }
        paths.remove(&to)
    }
}
