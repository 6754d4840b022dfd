//! The curve under ristretto255, `-x^2 + y^2 = 1 + d x^2 y^2`, with the formulas of RFC 8032, section 5.1.4.
//!
//! They are complete: no pair of points is a special case, so nothing branches.

use crate::constants::{ONE, TWICE_D, ZERO};
use crate::exchange::Wiped;
use crate::field::{Field, LANES_MAX, Lanes, Mask, OneLane, Serial};
use crate::ristretto::power_p_minus_5_over_8;
use alloc::vec::Vec;
use core::ops::Mul;

/// A point in each lane: `(x / z, y / z)`, with `t = x y / z`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Point<F> {
    pub x: F,
    pub y: F,
    pub z: F,
    pub t: F,
}

impl Point<Serial> {
    pub const IDENTITY: Self = Self { x: ZERO, y: ONE, z: ONE, t: ZERO };

    #[inline(always)]
    pub fn splat<L: Lanes>(&self, lanes: L) -> Point<L::Field> {
        Point {
            x: lanes.splat(&self.x),
            y: lanes.splat(&self.y),
            z: lanes.splat(&self.z),
            t: lanes.splat(&self.t),
        }
    }

    #[inline(always)]
    pub fn gather<'a, L: Lanes>(lanes: L, lane: impl Fn(usize) -> &'a Self) -> Point<L::Field> {
        Point {
            x: lanes.gather(|index| &lane(index).x),
            y: lanes.gather(|index| &lane(index).y),
            z: lanes.gather(|index| &lane(index).z),
            t: lanes.gather(|index| &lane(index).t),
        }
    }
}

impl<F: Field> Point<F> {
    /// Writes each lane to `points[place(lane)]`.
    #[inline(always)]
    pub fn scatter(&self, points: &mut [Point<Serial>], place: impl Fn(usize) -> usize) {
        self.x.scatter(|lane, x| points[place(lane)].x = x);
        self.y.scatter(|lane, y| points[place(lane)].y = y);
        self.z.scatter(|lane, z| points[place(lane)].z = z);
        self.t.scatter(|lane, t| points[place(lane)].t = t);
    }

    #[inline(always)]
    pub fn addend(&self, lanes: impl Lanes<Field = F>) -> Addend<F> {
        let Self { x, y, z, t } = *self;
        Addend { sum: y + x, difference: y - x, twice_z: z + z, twice_dt: t * lanes.splat(&TWICE_D) }
    }

    /// Adds `other`, but subtracts it in the lanes of `negate`.
    #[inline(always)]
    pub fn add(&self, other: &Addend<F>, negate: Mask) -> Self {
        self.add_parts([&other.sum, &other.difference, &other.twice_dt], self.z.times(&other.twice_z), negate)
    }

    /// As [`Self::add`], with one product fewer.
    #[inline(always)]
    pub fn add_affine(&self, Affine([sum, difference, twice_dt]): &Affine<F>, negate: Mask) -> Self {
        self.add_parts([sum, difference, twice_dt], self.z + self.z, negate)
    }

    /// `d` is twice the product of the two points' `z`.
    #[inline(always)]
    fn add_parts(&self, [sum, difference, twice_dt]: [&F; 3], d: F, negate: Mask) -> Self {
        // Negating a point swaps its sum and difference and changes the sign of `c`, which swaps `f` and `g`.
        let (own_sum, own_difference) = self.y.plus_minus(self.x);
        let a = own_difference.times(&difference.select(*sum, negate));
        let b = own_sum.times(&sum.select(*difference, negate));
        let ((h, e), (g, f)) = (b.plus_minus(a), d.plus_minus(self.t.times(twice_dt)));
        Self::complete(&e, &f.select(g, negate), &g.select(f, negate), &h)
    }

    /// Multiplies by `2^count`.
    #[inline(always)]
    pub fn doubled(mut self, count: usize) -> Self {
        for _ in 0..count {
            let (a, b, zz) = (self.x.square(), self.y.square(), self.z.square());
            let (g, h) = (a - b, a + b);
            self = Self::complete(h - (self.x + self.y).square(), zz + zz + g, g, h);
        }
        self
    }

    #[inline(always)]
    pub fn select(&self, other: &Self, mask: Mask) -> Self {
        Self {
            x: self.x.select(other.x, mask),
            y: self.y.select(other.y, mask),
            z: self.z.select(other.z, mask),
            t: self.t.select(other.t, mask),
        }
    }

    /// Returns `1 P_1 + 2 P_2 + ... + count P_count`, as a running sum of running sums.
    #[inline(always)]
    pub fn ranked_sum(lanes: impl Lanes<Field = F>, count: usize, point: impl Fn(usize) -> Self) -> Self {
        let mut tail = point(count);
        let mut total = tail;
        for rank in (1..count).rev() {
            tail = tail.add(&point(rank).addend(lanes), 0);
            total = total.add(&tail.addend(lanes), 0);
        }
        total
    }

    #[inline(always)]
    fn complete<T: Copy + Mul<Output = F>>(e: T, f: T, g: T, h: T) -> Self {
        Self { x: e * f, y: g * h, z: f * g, t: e * h }
    }
}

/// A point in each lane, made ready to be added to others.
#[derive(Clone, Copy)]
pub(crate) struct Addend<F> {
    sum: F,
    difference: F,
    twice_z: F,
    twice_dt: F,
}

impl Addend<Serial> {
    #[inline(always)]
    pub fn gather<'a, L: Lanes>(lanes: L, lane: impl Fn(usize) -> &'a Self) -> Addend<L::Field> {
        Addend {
            sum: lanes.gather(|index| &lane(index).sum),
            difference: lanes.gather(|index| &lane(index).difference),
            twice_z: lanes.gather(|index| &lane(index).twice_z),
            twice_dt: lanes.gather(|index| &lane(index).twice_dt),
        }
    }

    #[inline(always)]
    pub fn splat<L: Lanes>(&self, lanes: L) -> Addend<L::Field> {
        Addend {
            sum: lanes.splat(&self.sum),
            difference: lanes.splat(&self.difference),
            twice_z: lanes.splat(&self.twice_z),
            twice_dt: lanes.splat(&self.twice_dt),
        }
    }
}

impl<F: Field> Addend<F> {
    /// Writes each lane to `addends[place(lane)]`.
    #[inline(always)]
    pub fn scatter(&self, addends: &mut [Addend<Serial>], place: impl Fn(usize) -> usize) {
        self.sum.scatter(|lane, it| addends[place(lane)].sum = it);
        self.difference.scatter(|lane, it| addends[place(lane)].difference = it);
        self.twice_z.scatter(|lane, it| addends[place(lane)].twice_z = it);
        self.twice_dt.scatter(|lane, it| addends[place(lane)].twice_dt = it);
    }

    #[inline(always)]
    pub fn select(&self, other: &Self, mask: Mask) -> Self {
        Self {
            sum: self.sum.select(other.sum, mask),
            difference: self.difference.select(other.difference, mask),
            twice_z: self.twice_z.select(other.twice_z, mask),
            twice_dt: self.twice_dt.select(other.twice_dt, mask),
        }
    }
}

/// An [`Addend`] whose `z` is 1: the sum, the difference and `2 d t`.
pub(crate) struct Affine<F = Serial>(pub [F; 3]);

impl Affine {
    /// Takes a point whose `z` is 1.
    pub fn new(&Point { x, y, t, .. }: &Point<Serial>) -> Self {
        Self([y + x, y - x, t * TWICE_D])
    }

    /// Takes any points, which share one inversion.
    pub fn all(points: &[&Point<Serial>]) -> Vec<Self> {
        Self::all_in(OneLane, points)
    }

    /// The same in lanes. There is no inversion if every `z` is already 1, as it is after decoding.
    #[inline(always)]
    pub fn all_in<L: Lanes>(lanes: L, points: &[&Point<Serial>]) -> Vec<Self> {
        let mut inverses = Vec::with_capacity(points.len().div_ceil(L::COUNT));
        if points.iter().any(|point| point.z.0 != ONE.0) {
            for points in points.chunks(L::COUNT) {
                inverses.push(lanes.gather(|lane| &points[lane.min(points.len() - 1)].z));
            }
            invert_lanes(lanes, &mut inverses);
        }
        let mut all = Vec::with_capacity(points.len());
        for (index, points) in points.chunks(L::COUNT).enumerate() {
            let Point { mut x, mut y, mut t, .. } =
                Point::gather(lanes, |lane| points[lane.min(points.len() - 1)]);
            if let Some(inverse) = inverses.get(index) {
                (x, y, t) = (x.times(inverse), y.times(inverse), t.times(inverse));
            }
            let mut parts = [[ZERO; 3]; LANES_MAX];
            (y + x).scatter(|lane, it| parts[lane][0] = it);
            (y - x).scatter(|lane, it| parts[lane][1] = it);
            (t * lanes.splat(&TWICE_D)).scatter(|lane, it| parts[lane][2] = it);
            all.extend(parts[..points.len()].iter().copied().map(Self));
        }
        all
    }

    #[inline(always)]
    pub fn gather<'a, L: Lanes>(lanes: L, lane: impl Fn(usize) -> &'a Self) -> Affine<L::Field> {
        Affine([
            lanes.gather(|index| &lane(index).0[0]),
            lanes.gather(|index| &lane(index).0[1]),
            lanes.gather(|index| &lane(index).0[2]),
        ])
    }
}

/// Inverts all of them for the price of one. None may be zero, as no point's `z` is.
pub(crate) fn invert_all(values: &mut [Serial]) {
    invert_lanes(OneLane, values);
}

/// The same in each lane.
#[inline(always)]
pub(crate) fn invert_lanes<L: Lanes>(lanes: L, values: &mut [L::Field]) {
    if values.is_empty() {
        return;
    }
    let (mut product, mut before) = (lanes.splat(&ONE), Wiped(Vec::with_capacity(values.len())));
    for &value in values.iter() {
        before.0.push(product);
        product = product * value;
    }
    // `p - 2` is eight times `(p - 5) / 8`, and three.
    let [power] = power_p_minus_5_over_8(&[product]);
    let mut inverse = power.square().square().square() * product.square() * product;
    for (value, &before) in values.iter_mut().zip(&before.0).rev() {
        (*value, inverse) = (inverse * before, inverse * *value);
    }
}
