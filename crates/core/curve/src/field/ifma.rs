//! Eight lanes, with AVX-512 IFMA. Each vector holds the same limb of eight elements.
//!
//! IFMA multiplies 52-bit numbers and adds the low or the high 52 bits of the product to a 64-bit sum. Limbs
//! are 51 bits apart, so a high half counts double in the next column.

// Indices name columns here, and iterator adaptors are not reliably inlined.
#![allow(clippy::needless_range_loop)]

use super::{Field, LIMB_MASK, Lanes, Mask, Serial, TWICE_P};
use core::arch::x86_64::__m512i as Vector;
use core::ops::{Add, Mul, Sub};
use pulp::bytemuck::cast;

pulp::simd_type! {
    pub(crate) struct EightLanes {
        f: "avx512f",
        ifma: "avx512ifma",
    }
}

impl EightLanes {
    pub fn detect() -> Option<Self> {
        // Without std, pulp asks the processor but not whether the system saves these registers.
        cpufeatures::new!(enabled, "avx512f", "avx512ifma");
        Self::try_new().filter(|_| enabled::get())
    }

    #[inline(always)]
    fn all(self, number: u64) -> Vector {
        self.f._mm512_set1_epi64(number.cast_signed())
    }

    #[inline(always)]
    fn add(self, a: Vector, b: Vector) -> Vector {
        self.f._mm512_add_epi64(a, b)
    }

    #[inline(always)]
    fn add_low(self, sum: Vector, a: Vector, b: Vector) -> Vector {
        self.ifma._mm512_madd52lo_epu64(sum, a, b)
    }

    #[inline(always)]
    fn add_high(self, sum: Vector, a: Vector, b: Vector) -> Vector {
        self.ifma._mm512_madd52hi_epu64(sum, a, b)
    }

    /// The low 51 bits, and the rest.
    #[inline(always)]
    fn split(self, limb: Vector) -> (Vector, Vector) {
        (self.f._mm512_and_si512(limb, self.all(LIMB_MASK)), self.f._mm512_srli_epi64::<51>(limb))
    }

    /// Transposes two 4 by 4 matrices, whose rows are the lower and the upper halves of these vectors.
    #[inline(always)]
    fn transpose(self, [a, b, c, d]: [Vector; 4]) -> [Vector; 4] {
        let first = cast([0u64, 1, 8, 9, 4, 5, 12, 13]);
        let second = cast([2u64, 3, 10, 11, 6, 7, 14, 15]);
        let (even_ab, even_cd) = (self.f._mm512_unpacklo_epi64(a, b), self.f._mm512_unpacklo_epi64(c, d));
        let (odd_ab, odd_cd) = (self.f._mm512_unpackhi_epi64(a, b), self.f._mm512_unpackhi_epi64(c, d));
        [
            self.f._mm512_permutex2var_epi64(even_ab, first, even_cd),
            self.f._mm512_permutex2var_epi64(odd_ab, first, odd_cd),
            self.f._mm512_permutex2var_epi64(even_ab, second, even_cd),
            self.f._mm512_permutex2var_epi64(odd_ab, second, odd_cd),
        ]
    }

    /// Folds the ten columns of a product, each below 2^56, into five below 2^61, as `2^255 = 19`.
    #[inline(always)]
    fn fold(self, columns: [Vector; 10]) -> Wide {
        let mut limbs = [self.all(0); 5];
        for i in 0..5 {
            let upper = columns[i + 5];
            // Rotations, as the compiler would turn shifts back into a slow 64-bit multiplication.
            let times_18 = self.add(self.f._mm512_rol_epi64::<4>(upper), self.f._mm512_rol_epi64::<1>(upper));
            limbs[i] = self.add(self.add(columns[i], upper), times_18);
        }
        self.carry(limbs)
    }

    /// Takes limbs below 2^61. Each carry is below 2^10, and 19 times that is below 2^15.
    #[inline(always)]
    fn carry(self, loose: [Vector; 5]) -> Wide {
        let mut limbs = loose;
        limbs[0] = self.add_low(self.split(loose[0]).0, self.split(loose[4]).1, self.all(19));
        for i in 1..5 {
            limbs[i] = self.add(self.split(loose[i]).0, self.split(loose[i - 1]).1);
        }
        Wide { cpu: self, limbs }
    }
}

impl Lanes for EightLanes {
    const COUNT: usize = 8;
    type Field = Wide;

    #[inline(always)]
    fn enter<T>(self, work: impl FnOnce() -> T) -> T {
        self.vectorize(work)
    }

    #[inline(always)]
    fn splat(self, value: &Serial) -> Wide {
        let [a, b, c, d, e] = value.0;
        Wide { cpu: self, limbs: [self.all(a), self.all(b), self.all(c), self.all(d), self.all(e)] }
    }

    #[inline(always)]
    fn gather<'a>(self, lane: impl Fn(usize) -> &'a Serial) -> Wide {
        let (mut rows, mut last) = ([self.all(0); 4], [0; 8]);
        for i in 0..4 {
            let ([lower @ .., lower_last], [upper @ .., upper_last]) = (lane(i).0, lane(i + 4).0);
            rows[i] = self.f._mm512_inserti64x4::<1>(self.f._mm512_castsi256_si512(cast(lower)), cast(upper));
            (last[i], last[i + 4]) = (lower_last, upper_last);
        }
        let [a, b, c, d] = self.transpose(rows);
        Wide { cpu: self, limbs: [a, b, c, d, cast(last)] }
    }

    /// Four perfect shuffles.
    #[inline(always)]
    fn transpose_words(self, rows: &[[u32; 16]; 16]) -> [[u32; 16]; 16] {
        let lower = cast([0u32, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23]);
        let upper = self.f._mm512_add_epi32(lower, cast([8u32; 16]));
        let mut rows: [Vector; 16] = cast(*rows);
        for _ in 0..4 {
            let before = rows;
            for i in 0..8 {
                rows[2 * i] = self.f._mm512_permutex2var_epi32(before[i], lower, before[i + 8]);
                rows[2 * i + 1] = self.f._mm512_permutex2var_epi32(before[i], upper, before[i + 8]);
            }
        }
        cast(rows)
    }
}

/// Eight field elements.
#[derive(Clone, Copy)]
pub(crate) struct Wide {
    cpu: EightLanes,
    limbs: [Vector; 5],
}

impl Wide {
    /// The limbs of the least residue.
    #[inline(always)]
    fn least(self) -> [Vector; 5] {
        let Self { cpu, mut limbs } = self;
        // The value is below 2p, and is p or more exactly if adding 19 carries out of bit 255.
        let mut over = cpu.all(19);
        for i in 0..5 {
            over = cpu.split(cpu.add(limbs[i], over)).1;
        }
        let mut carry = cpu.add_low(cpu.all(0), over, cpu.all(19));
        for i in 0..5 {
            (limbs[i], carry) = cpu.split(cpu.add(limbs[i], carry));
        }
        limbs
    }
}

impl Field for Wide {
    #[inline(always)]
    fn square(&self) -> Self {
        let &Self { cpu, limbs: a } = self;
        let mut columns = [cpu.all(0); 10];
        // Products of different limbs occur twice, so their halves count 4 and 2 times, and squares' 2 and 1.
        for i in 0..5 {
            for j in 0..i {
                columns[i + j + 1] = cpu.add_high(columns[i + j + 1], a[i], a[j]);
            }
        }
        for k in 0..10 {
            columns[k] = cpu.add(columns[k], columns[k]);
        }
        for i in 0..5 {
            for j in 0..i {
                columns[i + j] = cpu.add_low(columns[i + j], a[i], a[j]);
            }
            columns[2 * i + 1] = cpu.add_high(columns[2 * i + 1], a[i], a[i]);
        }
        for k in 0..10 {
            columns[k] = cpu.add(columns[k], columns[k]);
        }
        for i in 0..5 {
            columns[2 * i] = cpu.add_low(columns[2 * i], a[i], a[i]);
        }
        cpu.fold(columns)
    }

    #[inline(always)]
    fn select(mut self, other: Self, mask: Mask) -> Self {
        for i in 0..5 {
            self.limbs[i] = self.cpu.f._mm512_mask_blend_epi64(mask, self.limbs[i], other.limbs[i]);
        }
        self
    }

    #[inline(always)]
    fn is_zero(self) -> Mask {
        let mut mask = Mask::MAX;
        for limb in self.least() {
            mask &= self.cpu.f._mm512_testn_epi64_mask(limb, limb);
        }
        mask
    }

    #[inline(always)]
    fn is_negative(self) -> Mask {
        self.cpu.f._mm512_test_epi64_mask(self.least()[0], self.cpu.all(1))
    }

    #[inline(always)]
    fn scatter(self, mut put: impl FnMut(usize, Serial)) {
        let [first @ .., last] = self.limbs;
        let rows: [[[u64; 4]; 2]; 4] = cast(self.cpu.transpose(first));
        let last: [u64; 8] = cast(last);
        for lane in 0..8 {
            let [a, b, c, d] = rows[lane % 4][lane / 4];
            put(lane, Serial([a, b, c, d, last[lane]]));
        }
    }
}

impl Add for Wide {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        let Self { cpu, mut limbs } = self;
        for i in 0..5 {
            limbs[i] = cpu.add(limbs[i], other.limbs[i]);
        }
        cpu.carry(limbs)
    }
}

impl Sub for Wide {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        let Self { cpu, mut limbs } = self;
        for i in 0..5 {
            limbs[i] = cpu.f._mm512_sub_epi64(cpu.add(limbs[i], cpu.all(TWICE_P[i])), other.limbs[i]);
        }
        cpu.carry(limbs)
    }
}

impl Mul for Wide {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        let (cpu, a, b) = (self.cpu, self.limbs, other.limbs);
        let mut columns = [cpu.all(0); 10];
        for i in 0..5 {
            for j in 0..5 {
                columns[i + j + 1] = cpu.add_high(columns[i + j + 1], a[i], b[j]);
            }
        }
        for k in 0..10 {
            columns[k] = cpu.add(columns[k], columns[k]);
        }
        for i in 0..5 {
            for j in 0..5 {
                columns[i + j] = cpu.add_low(columns[i + j], a[i], b[j]);
            }
        }
        cpu.fold(columns)
    }
}
