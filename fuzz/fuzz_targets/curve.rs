//! Every engine against `curve25519-dalek`, on encodings, clues and factors of the fuzzer's choosing.

#![no_main]

use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{RistrettoPoint, Scalar};
use gridsum_curve::{Bases, Engine, Factor};

libfuzzer_sys::fuzz_target!(|input: Vec<([u8; 32], [u8; 32])>| {
    let (encodings, numbers): (Vec<_>, Vec<_>) = input.into_iter().take(40).unzip();
    let decoded: Vec<_> = encodings.iter().map(|bytes| CompressedRistretto(*bytes).decompress()).collect();
    let points: Vec<_> = decoded.iter().flatten().collect();
    let scalars: Vec<_> = numbers.iter().copied().map(Scalar::from_bytes_mod_order).collect();
    let factors: Vec<_> = numbers.iter().map(Factor::reduce).collect();
    let sum: RistrettoPoint = points.iter().zip(&scalars).map(|(&point, scalar)| point * scalar).sum();
    // Longer sums have wider digits.
    let copies = numbers.last().map_or(0, |number| number[0] % 64);

    for engine in Engine::available() {
        let elements = engine.decode(&encodings);
        assert!(elements.iter().map(Option::is_some).eq(decoded.iter().map(Option::is_some)));
        for width in 2..=4 {
            let rows = &encodings[..encodings.len() / width * width];
            for clues in [engine.clues(rows, width), numbers[..rows.len() / width].to_vec()] {
                let (clued, are_points) =
                    engine.decode_rows(rows, width, &Vec::from_iter(clues.iter().map(Some)));
                assert!(
                    are_points.into_iter().eq(elements.chunks_exact(width).map(|row| !row.contains(&None)))
                );
                assert!(
                    clued.iter().zip(&elements).all(|(clued, plain)| plain.is_none_or(|it| it == *clued))
                );
            }
        }
        let elements: Vec<_> = elements.into_iter().flatten().collect();
        let terms: Vec<_> = factors.iter().copied().enumerate().take(elements.len()).collect();
        let public = engine.public_sum(factors.iter().copied().zip(&elements));
        assert_eq!(
            engine.encode(&[public, Bases::new(engine, &elements).sum(&terms)]),
            [sum.compress().0; 2]
        );
        let long = (0..copies).flat_map(|_| factors.iter().copied().zip(&elements));
        assert_eq!(engine.encode(&[engine.public_sum(long)]), [(sum * Scalar::from(copies)).compress().0]);
        if let (Some(element), Some(&point)) = (elements.first(), points.first()) {
            let multiples = engine.encode(&engine.multiples(element, &factors));
            assert!(multiples.into_iter().eq(scalars.iter().map(|scalar| (point * scalar).compress().0)));
        }
    }
});
