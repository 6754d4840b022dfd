//! Every operation, on every engine that this processor has, against `curve25519-dalek`.

#![allow(clippy::unwrap_used)]

use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{RistrettoPoint, Scalar};
use gridsum_curve::{Bases, Element, Engine, Factor, Multiples, ShortSum};
use rand_chacha::ChaCha20Rng;
use rand_core::{Rng, SeedableRng};

fn random<const N: usize>(seed: u64) -> impl Iterator<Item = [u8; N]> {
    let mut rng = ChaCha20Rng::seed_from_u64(seed);
    std::iter::repeat_with(move || std::array::from_fn(|_| rng.next_u32() as u8))
}

/// Random points, with the identity, a repeat and an opposite among the first.
fn points(count: usize) -> Vec<RistrettoPoint> {
    let mut random = random(1).map(|bytes| RistrettoPoint::from_uniform_bytes(&bytes));
    let first = random.next().unwrap();
    [first, RistrettoPoint::default(), first, -first].into_iter().chain(random).take(count).collect()
}

/// Runs of the bytes that make digits extreme or carry, at every length.
fn awkward_scalars() -> Vec<Scalar> {
    let run = |byte, length| {
        Scalar::from_bytes_mod_order(std::array::from_fn(|i| if i < length { byte } else { 0 }))
    };
    let runs =
        (0..=32).flat_map(|length| [0x01, 0x3f, 0x40, 0x77, 0x7f, 0x80, 0x88, 0xff].map(|b| run(b, length)));
    runs.flat_map(|scalar| [scalar, -scalar]).collect()
}

fn random_scalars() -> impl Iterator<Item = Scalar> {
    random(2).map(|bytes| Scalar::from_bytes_mod_order_wide(&bytes))
}

fn factor(scalar: &Scalar) -> Factor {
    Factor::decode(scalar.as_bytes()).unwrap()
}

fn elements(points: &[RistrettoPoint]) -> Vec<Element> {
    let encodings: Vec<_> = points.iter().map(|point| point.compress().0).collect();
    Engine::PORTABLE.decode(&encodings).into_iter().map(Option::unwrap).collect()
}

fn assert_same(engine: Engine, ours: &[Element], theirs: &[RistrettoPoint]) {
    assert_eq!(engine.encode(ours), theirs.iter().map(|point| point.compress().0).collect::<Vec<_>>());
    assert_eq!(ours, elements(theirs));
}

#[test]
fn decoding_accepts_exactly_what_dalek_does() {
    let ending = |low: u8, fill: u8, high: u8| {
        std::array::from_fn(|i| [low, fill, high][i.div_ceil(30).min(1) + i / 31])
    };
    // Small numbers, and those around p and 2^255, with and without the spare bit.
    let edges = (0..=255)
        .flat_map(|low| [(0, 0), (0, 0x80), (0xff, 0x7f), (0xff, 0xff)].map(|(f, h)| ending(low, f, h)));
    let even = random::<32>(3).map(|bytes| std::array::from_fn(|i| bytes[i] & ending(0xfe, 0xff, 0x7f)[i]));
    let encodings: Vec<[u8; 32]> = edges.chain(even.take(20_000)).chain(random(4).take(1001)).collect();
    for engine in Engine::available() {
        let decoded = engine.decode(&encodings);
        let valid = encodings.iter().map(|bytes| CompressedRistretto(*bytes).decompress().map(|_| *bytes));
        assert!(decoded.iter().map(Option::is_some).eq(valid.clone().map(|bytes| bytes.is_some())));
        let elements: Vec<_> = decoded.into_iter().flatten().collect();
        assert_eq!(engine.encode(&elements), valid.flatten().collect::<Vec<_>>());
    }
}

#[test]
fn single_elements_add_double_and_compare() {
    let points = points(20);
    let pairs = || points.iter().zip(elements(&points));
    for ((p, a), (q, b)) in pairs().flat_map(|left| pairs().map(move |right| (left, right))) {
        let ours = [a + b, a - b, a.doubled(2), a.select(&b, 0), a.select(&b, 1)];
        assert_same(Engine::fastest(), &ours, &[p + q, p - q, p + p + p + p, *p, *q]);
        assert_eq!((a == b, (a - b).is_identity()), (p == q, p == q));
    }
}

#[test]
fn public_sums_of_every_size() {
    let points = points(1500);
    let elements = elements(&points);
    let short = random(5).map(|bytes| Scalar::from(u128::from_le_bytes(bytes) >> 8)).take(1500).collect();
    let awkward = awkward_scalars().into_iter().cycle().take(1500).collect();
    let kinds: [Vec<_>; 3] = [random_scalars().take(1500).collect(), short, awkward];
    for engine in Engine::available() {
        for (scalars, count) in
            kinds.iter().flat_map(|k| [0, 1, 2, 9, 70, 150, 300, 600, 1500].map(|n| (k, n)))
        {
            let ours = engine.public_sum(scalars.iter().map(factor).zip(&elements).take(count));
            let theirs = RistrettoPoint::vartime_multiscalar_mul(&scalars[..count], &points[..count]);
            assert_same(engine, &[ours], &[theirs]);
        }
    }
}

/// Neighbouring sums differ in how many terms of each kind they have, and the last lanes stay empty.
#[test]
fn many_short_sums_with_own_and_shared_elements() {
    let points = points(24);
    let (elements, scalars) = (elements(&points), awkward_scalars());
    let scalars: Vec<_> = scalars.into_iter().chain(random_scalars().take(100)).collect();
    let factors: Vec<_> = scalars.iter().map(factor).collect();
    let own = |i: usize| i % 11..i % 11 + i % 5;
    let shared = |i: usize| i % 10;
    let count = scalars.len() - 9;
    let terms: Vec<Vec<_>> =
        (0..count).map(|i| factors[i..].iter().copied().zip(elements[own(i)].to_vec()).collect()).collect();
    let sum = |i: usize| ShortSum { own: &terms[i], shared: &factors[i..][..shared(i)] };
    let theirs = |i: usize| {
        RistrettoPoint::vartime_multiscalar_mul(&scalars[i..][..own(i).len()], &points[own(i)])
            + RistrettoPoint::vartime_multiscalar_mul(&scalars[i..][..shared(i)], &points[..shared(i)])
    };
    let (sums, theirs): (Vec<_>, Vec<_>) = (0..count).map(|i| (sum(i), theirs(i))).unzip();
    for engine in Engine::available() {
        assert_same(engine, &engine.public_sums(&engine.shared_bases(&elements[..9]), &sums), &theirs);
    }
}

/// A sum sorts its terms by digit, so these have every digit alike, or none, or one that stands out.
#[test]
fn public_sums_whose_digits_are_crowded_or_missing() {
    let points = points(900);
    let elements = elements(&points);
    let every_byte =
        |byte| Scalar::from_bytes_mod_order(std::array::from_fn(|i| if i < 31 { byte } else { 0 }));
    for (most, last) in [(0, 0), (0, 0x80), (1, 0), (0x80, 1), (0x7f, 0xff), (0x55, 0x55)] {
        let scalars = [vec![every_byte(most); 899], vec![every_byte(last)]].concat();
        let theirs = RistrettoPoint::vartime_multiscalar_mul(&scalars, &points);
        for engine in Engine::available() {
            assert_same(engine, &[engine.public_sum(scalars.iter().map(factor).zip(&elements))], &[theirs]);
        }
    }
}

#[test]
fn awkward_factors_alone_in_every_multiplication() {
    let (points, scalars) = (points(1), [awkward_scalars(), random_scalars().take(51).collect()].concat());
    let (elements, factors) = (elements(&points), scalars.iter().map(factor).collect::<Vec<_>>());
    let theirs: Vec<_> = scalars.iter().map(|scalar| points[0] * scalar).collect();
    for engine in Engine::available() {
        let bases = Bases::new(engine, &elements);
        let each =
            |multiply: &dyn Fn(Factor) -> Element| factors.iter().copied().map(multiply).collect::<Vec<_>>();
        assert_same(engine, &engine.multiples(&elements[0], &factors), &theirs);
        assert_same(engine, &each(&|factor| bases.sum(&[(0, factor)])), &theirs);
        assert_same(engine, &each(&|factor| engine.public_sum([(factor, &elements[0])])), &theirs);
    }
}

/// The identity and the factor zero give products that have no inverse, and must spoil no other.
#[test]
fn doubles_of_products_in_every_lane() {
    let scalars = [awkward_scalars(), random_scalars().take(15).collect()].concat();
    let double = |point: &RistrettoPoint, scalar: &Scalar| (point * (scalar + scalar)).compress().0;
    for engine in Engine::available() {
        for (count, scalars) in
            (0..20).map(|count| (count, &scalars[scalars.len() - 3..])).chain([(3, &scalars[..])])
        {
            let (mut points, factors) = (points(count), Vec::from_iter(scalars.iter().map(factor)));
            points.reverse();
            let theirs = points.iter().flat_map(|point| scalars.iter().map(|it| double(point, it)));
            assert_eq!(*engine.secret_doubles(&elements(&points), &factors), Vec::from_iter(theirs));
        }
        let (point, factors) = (points(1), Vec::from_iter(scalars.iter().map(Scalar::to_bytes)));
        let ours = engine.public_doubles(&Multiples::of(elements(&point)[0]), &factors);
        assert_eq!(ours, Vec::from_iter(scalars.iter().map(|it| double(&point[0], it))));
    }
}

#[test]
fn secret_sums_of_fixed_bases() {
    let (points, scalars) = (points(34), random_scalars().take(34).collect::<Vec<_>>());
    for engine in Engine::available() {
        let bases = Bases::new(engine, &elements(&points));
        for start in [0, 5, 33, 34] {
            let terms: Vec<_> = scalars.iter().map(factor).enumerate().skip(start).collect();
            let theirs = RistrettoPoint::vartime_multiscalar_mul(&scalars[start..], &points[start..]);
            assert_same(engine, &[bases.sum(&terms)], &[theirs]);
        }
    }
}

#[test]
fn polynomials_of_mixed_lengths() {
    let points = points(20);
    let elements = elements(&points);
    let spans = || (0..13).map(|start| start..start + start % 5);
    let polynomials: Vec<_> = spans().map(|span| &elements[span]).collect();
    for x in (0..=10u8).chain([255]) {
        let at = |span: std::ops::Range<usize>| {
            points[span].iter().rfold(RistrettoPoint::default(), |sum, c| sum * Scalar::from(x) + c)
        };
        for engine in Engine::available() {
            assert_same(engine, &engine.evaluate(&polynomials, x), &spans().map(at).collect::<Vec<_>>());
        }
    }
}

#[test]
fn each_term_goes_to_its_own_sum_and_other_sums_stay() {
    let points = points(40);
    let elements = elements(&points);
    for (count, engine) in (0..=20).flat_map(|count| Engine::available().map(move |it| (count, it))) {
        let (mut sums, mut expected) = (elements[..20].to_vec(), points[..20].to_vec());
        engine.add_each(&mut Vec::from_iter(sums.iter_mut().zip(&elements[20..][..count])));
        expected.iter_mut().zip(&points[20..][..count]).for_each(|(sum, term)| *sum += term);
        assert_same(engine, &sums, &expected);
    }
}

#[test]
fn factors_are_scalars() {
    for bytes in random(6).take(500).chain([[0; 64], [0xff; 64]]) {
        assert_eq!(Factor::reduce(&bytes).to_bytes(), Scalar::from_bytes_mod_order_wide(&bytes).to_bytes());
    }
    let mut order = (-Scalar::ONE).to_bytes();
    order[0] += 1;
    assert!(Factor::decode(&order).is_none() && Factor::decode(&[0xff; 32]).is_none());
    for (x, y) in awkward_scalars().into_iter().zip(random_scalars()) {
        let (a, b) = (factor(&x), factor(&y));
        let ours =
            [a + b, a - b, a * b, -a, a.invert(), b.invert(), b.square().invert(), Factor::ONE.invert()];
        let theirs = [x + y, x - y, x * y, -x, x.invert(), y.invert(), (y * y).invert(), Scalar::ONE];
        assert_eq!(ours.map(Factor::to_bytes), theirs.map(|scalar| scalar.to_bytes()));
    }
}

/// Its callers take only the fastest engine, and the proof of the field leaves it out.
#[test]
fn every_engine_transposes_a_square_of_words() {
    let word = |row: usize, column: usize| (16 * row + column) as u32 * 0x0101_0101;
    for engine in Engine::available() {
        let mut columns = Vec::new();
        engine.transpose(|row| std::array::from_fn(|it| word(row, it)), |_, it| columns.push(*it));
        let expected = (0..16).map(|it| std::array::from_fn(|row| word(row, it)));
        assert_eq!(columns, Vec::<[u32; 16]>::from_iter(expected), "{}", engine.name());
    }
}
