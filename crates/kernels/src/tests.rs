//! Each kernel against the library call that it stands for.

use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryArray, FixedSizeBinaryArray, StringArray, UInt32Array};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use super::*;

fn seeds(count: u64) -> impl Iterator<Item = (u64, ChaCha8Rng)> {
    (0..count).map(|seed| (seed, ChaCha8Rng::seed_from_u64(seed)))
}

/// Half of them have one byte of any kind.
fn spoilt(rng: &mut ChaCha8Rng, mut bytes: Vec<u8>) -> Vec<u8> {
    if let Some(byte) = bytes.choose_mut(rng).filter(|_| rng.random()) {
        *byte = rng.random();
    }
    bytes
}

#[test]
fn any_text_is_parsed_as_the_library_does() {
    for (seed, ref mut rng) in seeds(300_000) {
        let mut text = ["", "0x", "0X", "0x0x"].choose(rng).unwrap().as_bytes().to_vec();
        text.extend(
            (0..rng.random_range(0..200)).map(|_| b"0123456789abcdefABCDEF".choose(rng).unwrap()),
        );
        let (text, mut out) = (spoilt(rng, text), [0; 110]);
        let ([b'0', b'x' | b'X', digits @ ..] | digits) = &text[..];
        let wanted =
            const_hex::decode(digits).ok().filter(|_| digits.iter().all(u8::is_ascii_hexdigit));
        assert_eq!(hex::parse(&text, &mut out).map(|it| out[..it].to_vec()), wanted, "seed {seed}");
    }
}

#[test]
fn hex_is_written_and_recognised_in_lower_case() {
    fn check<const BYTES: usize, const TEXT: usize>(rng: &mut ChaCha8Rng) {
        let values: Vec<[u8; BYTES]> = (0..rng.random_range(0..12)).map(|_| rng.random()).collect();
        let texts = hex::prefixed::<BYTES, TEXT>(&values);
        assert_eq!(
            texts,
            String::from_iter(values.iter().map(const_hex::encode_prefixed)).as_bytes()
        );
        let texts = spoilt(rng, texts);
        let is_lower = |text: &[u8]| {
            text.starts_with(b"0x") && text[2..].iter().all(|it| b"0123456789abcdef".contains(it))
        };
        assert_eq!(hex::are_lower(&texts, TEXT), texts.chunks(TEXT).all(is_lower));
    }
    for (_, ref mut rng) in seeds(20_000) {
        check::<20, 42>(rng);
        check::<32, 66>(rng);
    }
}

#[test]
fn values_that_differ_in_any_byte_are_not_the_same() {
    for length in 0..100 {
        let value = vec![7; length];
        assert!(same(&value, &value.clone()) && !same(&value, &[7; 100]));
        for at in 0..length {
            let mut other = value.clone();
            other[at] = 8;
            assert!(!same(&value, &other), "{at} of {length}");
        }
    }
}

#[test]
fn rows_are_taken_as_arrow_takes_them() {
    for (seed, ref mut rng) in seeds(5000) {
        let width = *[0, 1, 20, 32, 42, 66, 130, 700].choose(rng).unwrap();
        let [is_even, has_nulls, takes_nulls, is_ascii]: [bool; 4] = rng.random();
        let value = |_| {
            let length = if is_even { width } else { rng.random_range(0..=width) };
            let last = if is_ascii { 'z' } else { 'é' };
            let text = String::from_iter((0..length).map(|_| rng.random_range('a'..last)));
            (!has_nulls || rng.random()).then_some(text)
        };
        let texts = StringArray::from_iter((0..20).map(value));
        let mut columns: Vec<ArrayRef> = vec![Arc::new(BinaryArray::from(texts.clone()))];
        if is_even && is_ascii {
            let fixed = FixedSizeBinaryArray::try_from_sparse_iter_with_size(texts.iter(), width);
            columns.push(Arc::new(fixed.unwrap()));
        }
        columns.push(Arc::new(texts));
        let columns = Vec::from_iter(columns.iter().map(|it| it.slice(3, 17)));
        let rows = (0..rng.random_range(0..80))
            .map(|_| (!takes_nulls || rng.random()).then(|| rng.random_range(0..17)));
        let rows = UInt32Array::from_iter(rows);
        let wanted = columns.iter().map(|it| arrow::compute::take(it, &rows, None).unwrap());
        let taken =
            take(&columns, &Vec::from_iter(rows.iter().map(|it| it.unwrap_or(NULL)))).unwrap();
        taken.iter().for_each(|it| it.to_data().validate_full().unwrap());
        assert_eq!(taken, Vec::from_iter(wanted), "seed {seed}");
    }
}
