//! Four lanes, with AVX2. It multiplies only 32-bit numbers, so each limb is split into 26 and 25 bits.
//!
//! Every operation leaves each of the ten short limbs less than 2^16 above its width's limit. A [`Loose`] limb
//! may be three times that limit.

// Indices name columns here, and iterator adaptors are not reliably inlined.
#![allow(clippy::needless_range_loop)]

use super::{Field, Lanes, Loose, Mask, Serial};
use core::arch::x86_64::__m256i as Vector;
use core::hint::black_box;
use core::ops::{Add, Mul, Sub};
use pulp::bytemuck::cast;

const EVEN_MASK: u64 = (1 << 26) - 1;
const ODD_MASK: u64 = (1 << 25) - 1;

/// Repeats the body for each index. Loops this long are not unrolled, and would then keep their branches.
macro_rules! unrolled {
    ($index:ident in [$($value:literal),*] $body:block) => { $({ let $index: usize = $value; $body })* };
}

pulp::simd_type! {
    pub(crate) struct FourLanes {
        avx: "avx",
        avx2: "avx2",
    }
}

impl FourLanes {
    pub fn detect() -> Option<Self> {
        // Without std, pulp asks the processor but not whether the system saves these registers.
        cpufeatures::new!(enabled, "avx2");
        Self::try_new().filter(|_| enabled::get())
    }

    #[inline(always)]
    fn all(self, number: u64) -> Vector {
        self.avx._mm256_set1_epi64x(number.cast_signed())
    }

    #[inline(always)]
    fn add(self, a: Vector, b: Vector) -> Vector {
        self.avx2._mm256_add_epi64(a, b)
    }

    /// Multiplies numbers below 2^32.
    #[inline(always)]
    fn mul(self, a: Vector, b: Vector) -> Vector {
        self.avx2._mm256_mul_epu32(a, b)
    }

    /// Adds `2p` first, so that short limb `i` does not go below zero.
    #[inline(always)]
    fn sub(self, a: Vector, b: Vector, i: usize) -> Vector {
        let p = if i == 0 { EVEN_MASK - 18 } else { [EVEN_MASK, ODD_MASK][i % 2] };
        self.avx2._mm256_sub_epi64(self.add(a, self.all(2 * p)), b)
    }

    /// What fits in short limb `i`, and the rest.
    #[inline(always)]
    fn split(self, limb: Vector, i: usize) -> (Vector, Vector) {
        let avx2 = self.avx2;
        if i.is_multiple_of(2) {
            (avx2._mm256_and_si256(limb, self.all(EVEN_MASK)), avx2._mm256_srli_epi64::<26>(limb))
        } else {
            (avx2._mm256_and_si256(limb, self.all(ODD_MASK)), avx2._mm256_srli_epi64::<25>(limb))
        }
    }

    /// Takes the columns of a product, or less, in two interleaved chains. Limbs 1 and 5 keep a last carry below 2^16.
    #[inline(always)]
    fn carry(self, mut limbs: [Vector; 10]) -> Quad {
        unrolled!(i in [0, 4, 1, 5, 2, 6, 3, 7, 4, 8, 9, 0] {
            let (kept, mut carry) = self.split(limbs[i], i);
            if i == 9 {
                carry = self.add(self.avx2._mm256_slli_epi64::<4>(carry), self.add(carry, self.add(carry, carry)));
            }
            limbs[i] = kept;
            limbs[(i + 1) % 10] = self.add(limbs[(i + 1) % 10], carry);
        });
        Quad { cpu: self, limbs }
    }

    /// Not inlined, so that an addition of points fits the processor's cache of decoded instructions.
    #[inline(never)]
    fn multiply(self, a: &[Vector; 10], b: &[Vector; 10]) -> Quad {
        self.enter(
            #[inline(always)]
            move || self.product::<false, 9>(a, black_box(b)),
        )
    }

    /// The schoolbook product. For a square, only half of the pairs are taken, twice each. The last `WRAPPED`
    /// limbs of `b` are in pairs that lie beyond `2^255`.
    ///
    /// A pair counts double if both limbs are odd, as their places are each rounded up by half a bit, and 19
    /// times if it lies beyond `2^255`. Even with loose limbs no factor reaches 2^32, and no column 2^63.
    #[inline(always)]
    fn product<const SQUARE: bool, const WRAPPED: usize>(self, a: &[Vector; 10], b: &[Vector; 10]) -> Quad {
        let mut wrapped = [self.all(0); WRAPPED];
        for j in 10 - WRAPPED..10 {
            wrapped[j + WRAPPED - 10] = self.mul(b[j], self.all(19));
        }
        let wrapped = black_box(&wrapped);
        let (a, mut columns) = (*a, [self.all(0); 10]);
        // There are 16 registers. Column by column, `a` stays in ten of them, if `b` is read anew for each.
        unrolled!(k in [9, 7, 5, 3, 1, 8, 6, 2, 4, 0] {
            if !SQUARE {
                black_box(());
            }
            unrolled!(i in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] {
                let (j, twice) = ((10 + k - i) % 10, self.add(a[i], a[i]));
                if !SQUARE || i <= j {
                    let left = [a[i], twice, self.add(twice, twice)][(i & j & 1) + usize::from(SQUARE && i != j)];
                    let right = if i <= k { b[j] } else { wrapped[j + WRAPPED - 10] };
                    columns[k] = self.add(columns[k], self.mul(left, right));
                }
            });
        });
        self.carry(columns)
    }
}

impl Lanes for FourLanes {
    const COUNT: usize = 4;
    type Field = Quad;

    #[inline(always)]
    fn enter<T>(self, work: impl FnOnce() -> T) -> T {
        self.vectorize(work)
    }

    #[inline(always)]
    fn splat(self, value: &Serial) -> Quad {
        self.gather(|_| value)
    }

    #[inline(always)]
    fn gather<'a>(self, lane: impl Fn(usize) -> &'a Serial) -> Quad {
        let mut limbs = [self.all(0); 10];
        for i in 0..5 {
            let long = cast([lane(0).0[i], lane(1).0[i], lane(2).0[i], lane(3).0[i]]);
            (limbs[2 * i], limbs[2 * i + 1]) = self.split(long, 0);
        }
        Quad { cpu: self, limbs }
    }

    /// Each quarter by itself.
    #[inline(always)]
    fn transpose_words(self, rows: &[[u32; 16]; 16]) -> [[u32; 16]; 16] {
        let (avx2, rows): (_, [[Vector; 2]; 16]) = (self.avx2, cast(*rows));
        let mut columns = rows;
        for (down, across) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
            let mut fours = [[rows[0][0]; 4]; 2];
            for half in 0..2 {
                let (first, four) = (8 * down + 4 * half, &mut fours[half]);
                let [a, b, c, d] = [
                    rows[first][across],
                    rows[first + 1][across],
                    rows[first + 2][across],
                    rows[first + 3][across],
                ];
                let (low, high) = (avx2._mm256_unpacklo_epi32(a, c), avx2._mm256_unpackhi_epi32(a, c));
                let (next_low, next_high) =
                    (avx2._mm256_unpacklo_epi32(b, d), avx2._mm256_unpackhi_epi32(b, d));
                (four[0], four[1]) =
                    (avx2._mm256_unpacklo_epi32(low, next_low), avx2._mm256_unpackhi_epi32(low, next_low));
                (four[2], four[3]) = (
                    avx2._mm256_unpacklo_epi32(high, next_high),
                    avx2._mm256_unpackhi_epi32(high, next_high),
                );
            }
            for i in 0..4 {
                columns[8 * across + i][down] =
                    avx2._mm256_permute2x128_si256::<0x20>(fours[0][i], fours[1][i]);
                columns[8 * across + 4 + i][down] =
                    avx2._mm256_permute2x128_si256::<0x31>(fours[0][i], fours[1][i]);
            }
        }
        cast(columns)
    }
}

/// Four field elements.
#[derive(Clone, Copy)]
pub(crate) struct Quad {
    cpu: FourLanes,
    limbs: [Vector; 10],
}

impl Quad {
    /// The limbs of the least residue.
    #[inline(always)]
    fn least(self) -> [Vector; 10] {
        let Self { cpu, mut limbs } = self;
        // The value is below 2p, and is p or more exactly if adding 19 carries out of bit 255.
        let mut over = cpu.all(19);
        for i in 0..10 {
            over = cpu.split(cpu.add(limbs[i], over), i).1;
        }
        let mut carry = cpu.mul(over, cpu.all(19));
        for i in 0..10 {
            (limbs[i], carry) = cpu.split(cpu.add(limbs[i], carry), i);
        }
        limbs
    }
}

/// The lanes whose numbers pass the test.
#[inline(always)]
fn lanes_where(vector: Vector, test: impl Fn(u64) -> bool) -> Mask {
    let (numbers, mut mask): ([u64; 4], _) = (cast(vector), 0);
    for lane in 0..4 {
        mask |= Mask::from(test(numbers[lane])) << lane;
    }
    mask
}

impl Field for Quad {
    #[inline(always)]
    fn square(&self) -> Self {
        // If the compiler can see that limbs fit in 32 bits, it forgets again later and multiplies all 64.
        let limbs = black_box(&self.limbs);
        self.cpu.product::<true, 5>(limbs, limbs)
    }

    #[inline(always)]
    fn times(&self, other: &Self) -> Self {
        self.cpu.multiply(&self.limbs, &other.limbs)
    }

    #[inline(always)]
    fn select(mut self, other: Self, mask: Mask) -> Self {
        let (avx2, bits) = (self.cpu.avx2, cast([1u64, 2, 4, 8]));
        let mask = avx2._mm256_cmpeq_epi64(avx2._mm256_and_si256(self.cpu.all(mask.into()), bits), bits);
        for i in 0..10 {
            self.limbs[i] = avx2._mm256_blendv_epi8(self.limbs[i], other.limbs[i], mask);
        }
        self
    }

    #[inline(always)]
    fn is_zero(self) -> Mask {
        let mut sum = self.cpu.all(0);
        for limb in self.least() {
            sum = self.cpu.add(sum, limb);
        }
        lanes_where(sum, |sum| sum == 0)
    }

    #[inline(always)]
    fn is_negative(self) -> Mask {
        lanes_where(self.least()[0], |limb| limb & 1 == 1)
    }

    #[inline(always)]
    fn scatter(self, mut put: impl FnMut(usize, Serial)) {
        let Self { cpu, limbs } = self;
        let mut long = [[0u64; 4]; 5];
        for i in 0..5 {
            long[i] = cast(cpu.add(limbs[2 * i], cpu.avx2._mm256_slli_epi64::<26>(limbs[2 * i + 1])));
        }
        let [a, b, c, d, e] = long;
        for lane in 0..4 {
            put(lane, Serial::carry([a[lane], b[lane], c[lane], d[lane], e[lane]]));
        }
    }

    #[inline(always)]
    fn plus_minus(self, other: Self) -> (Loose<Self>, Loose<Self>) {
        let (mut sum, mut difference) = (self, self);
        for i in 0..10 {
            sum.limbs[i] = self.cpu.add(self.limbs[i], other.limbs[i]);
            difference.limbs[i] = self.cpu.sub(self.limbs[i], other.limbs[i], i);
        }
        (Loose(sum), Loose(difference))
    }
}

impl Add for Quad {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        let Self { cpu, mut limbs } = self;
        for i in 0..10 {
            limbs[i] = cpu.add(limbs[i], other.limbs[i]);
        }
        cpu.carry(limbs)
    }
}

impl Sub for Quad {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        let Self { cpu, mut limbs } = self;
        for i in 0..10 {
            limbs[i] = cpu.sub(limbs[i], other.limbs[i], i);
        }
        cpu.carry(limbs)
    }
}

impl Mul for Quad {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        self.times(&other)
    }
}

#[cfg(test)]
mod tests;
