//! Runs the real bodies of ifma.rs and avx2.rs on symbolic vectors, and prints each instruction for `vectors.py`.
//!
//! `tracing.py` puts those files beside this one, with the types below in place of the processor's. Every traced
//! instruction treats all lanes alike, so one lane stands for them all.

#![allow(unused)]

mod avx2;
mod ifma;

use std::cell::Cell;
use std::ops::{Add, Mul, Sub};

// The constants and traits of the real mod.rs.
include!("common.rs");

fn main() {
    ifma::trace();
    avx2::trace();
}

/// Defines `trace` in a form's own module, where its private limbs can be seen.
#[macro_export]
macro_rules! trace {
    ($form:literal, $lanes:ident, $field:ident, $($operation:literal => $run:expr),*) => {
        pub fn trace() {$(
            println!("begin {} {}", $form, $operation);
            let input = |name| $field {
                cpu: $lanes::try_new().unwrap(),
                limbs: core::array::from_fn(|limb| $crate::emit(format!("input {name} {limb}"))),
            };
            let run: fn($field, $field) -> _ = $run;
            println!("end {}", run(input("a"), input("b")).map(|limb| limb.0.to_string()).join(" "));
        )*}
    };
}

/// Stands for the macro of that name in `pulp`.
#[macro_export]
macro_rules! simd_type {
    ($visibility:vis struct $name:ident { $($feature:ident: $_:literal,)* }) => {
        #[derive(Clone, Copy)]
        $visibility struct $name { $($feature: $crate::Processor),* }

        impl $name {
            fn try_new() -> Option<Self> { Some(Self { $($feature: $crate::Processor),* }) }
            fn vectorize<T>(self, work: impl FnOnce() -> T) -> T { work() }
        }
    };
}

/// The number of the instruction that made it.
#[derive(Clone, Copy)]
pub struct Vector(u32);

pub fn emit(instruction: String) -> Vector {
    thread_local!(static NEXT: Cell<u32> = const { Cell::new(0) });
    let number = NEXT.replace(NEXT.get() + 1);
    println!("{number} {instruction}");
    Vector(number)
}

#[derive(Clone, Copy)]
pub struct Processor;

macro_rules! traced {
    ($($intrinsic:ident($($operand:ident),*) => $name:literal;)*) => {$(
        pub fn $intrinsic(self, $($operand: Vector),*) -> Vector {
            emit([$name.to_string(), $($operand.0.to_string()),*].join(" "))
        }
    )*};
}

macro_rules! traced_shifts {
    ($($intrinsic:ident => $name:literal;)*) => {$(
        pub fn $intrinsic<const BITS: u32>(self, vector: Vector) -> Vector {
            emit(format!("{} {} {BITS}", $name, vector.0))
        }
    )*};
}

/// These move or test lanes. They must exist for the files to compile, but no traced operation may use them.
macro_rules! untraced {
    ($($intrinsic:ident$(<$constant:ident>)?($($operand:ty),*) -> $result:ty;)*) => {$(
        pub fn $intrinsic$(<const $constant: u32>)?(self, $(_: $operand),*) -> $result {
            unimplemented!()
        }
    )*};
}

impl Processor {
    pub fn _mm512_set1_epi64(self, number: i64) -> Vector {
        emit(format!("constant {}", number as u64))
    }

    pub fn _mm256_set1_epi64x(self, number: i64) -> Vector {
        self._mm512_set1_epi64(number)
    }

    traced! {
        _mm512_add_epi64(a, b) => "add";
        _mm256_add_epi64(a, b) => "add";
        _mm512_sub_epi64(a, b) => "subtract";
        _mm256_sub_epi64(a, b) => "subtract";
        _mm512_and_si512(a, b) => "mask";
        _mm256_and_si256(a, b) => "mask";
        _mm256_mul_epu32(a, b) => "multiply_32";
        _mm512_madd52lo_epu64(sum, a, b) => "add_low_52";
        _mm512_madd52hi_epu64(sum, a, b) => "add_high_52";
    }

    traced_shifts! {
        _mm512_srli_epi64 => "shift_right";
        _mm256_srli_epi64 => "shift_right";
        _mm256_slli_epi64 => "shift_left";
        // It is proved that no bit leaves the top, and then a rotation is a shift.
        _mm512_rol_epi64 => "shift_left";
    }

    untraced! {
        _mm512_unpacklo_epi64(Vector, Vector) -> Vector;
        _mm512_unpackhi_epi64(Vector, Vector) -> Vector;
        _mm512_permutex2var_epi64(Vector, Vector, Vector) -> Vector;
        _mm512_castsi256_si512(Vector) -> Vector;
        _mm512_inserti64x4<HALF>(Vector, Vector) -> Vector;
        _mm512_mask_blend_epi64(u8, Vector, Vector) -> Vector;
        _mm512_test_epi64_mask(Vector, Vector) -> u8;
        _mm512_testn_epi64_mask(Vector, Vector) -> u8;
        _mm256_cmpeq_epi64(Vector, Vector) -> Vector;
        _mm256_blendv_epi8(Vector, Vector, Vector) -> Vector;
    }
}

pub fn cast<From, To>(_: From) -> To {
    unimplemented!()
}

#[derive(Clone, Copy)]
pub struct Serial(pub [u64; 5]);

impl Serial {
    fn carry(limbs: [u64; 5]) -> Self {
        unimplemented!()
    }
}
