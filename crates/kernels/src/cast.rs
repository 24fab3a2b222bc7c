//! The casts that models make of every row, for values that need no thought. Arrow makes all others.

use std::iter::zip;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowPrimitiveType, AsArray, BinaryArray, BinaryViewArray, PrimitiveArray,
    StringViewArray, make_array, make_view,
};
use arrow::datatypes::{
    DataType, Decimal128Type, Decimal256Type, Float64Type, Int32Type, Int64Type, UInt32Type,
    UInt64Type, i256,
};

use crate::{even_offsets, even_width};

/// A view holds a value of up to this length itself.
const INLINE_BYTES: usize = 12;
/// Of which a `u128` holds any number.
const MAX_DIGITS: usize = 38;

/// What Arrow's cast gives, or else None.
pub fn quick_cast(array: &dyn Array, to: &DataType) -> Option<ArrayRef> {
    use DataType::*;
    match (array.data_type(), to) {
        (Binary, BinaryView) => Some(Arc::new(views(array.as_binary()))),
        (Utf8, Utf8View) => Some(Arc::new(text_views(array.as_string()))),
        (FixedSizeBinary(width), Binary | BinaryView) if array.null_count() == 0 => {
            let bytes = array.as_fixed_size_binary().values().clone();
            i32::try_from(bytes.len()).ok()?;
            let dense = BinaryArray::new(even_offsets(*width as usize, array.len()), bytes, None);
            Some(if *to == Binary { Arc::new(dense) } else { Arc::new(views(&dense)) })
        }
        // Arrow works out each one's date, to find the zone's offset on that day.
        (Timestamp(unit, None), Timestamp(_, Some(zone)))
            if matches!(&**zone, "UTC" | "+00:00") =>
        {
            let zoned =
                array.to_data().into_builder().data_type(Timestamp(*unit, Some(zone.clone())));
            let cast = arrow::compute::cast(&make_array(zoned.build().ok()?), to).ok()?;
            (cast.null_count() == array.null_count()).then_some(cast)
        }
        (Int32, _) => from_integers(array.as_primitive::<Int32Type>(), to),
        (UInt32, _) => from_integers(array.as_primitive::<UInt32Type>(), to),
        (Int64, _) => from_integers(array.as_primitive::<Int64Type>(), to),
        (UInt64, _) => from_integers(array.as_primitive::<UInt64Type>(), to),
        (Decimal128(digits, scale), Decimal256(more, same)) if scale == same && more >= digits => {
            each::<_, Decimal256Type>(array.as_primitive::<Decimal128Type>(), to, |it| {
                (i256::from_i128(it), it.unsigned_abs() < limit(*digits))
            })
        }
        (Decimal256(_, scale), Decimal128(digits, same)) if scale == same => {
            each::<_, Decimal128Type>(array.as_primitive::<Decimal256Type>(), to, |it| {
                (it.as_i128(), it.to_i128().is_some_and(|it| it.unsigned_abs() < limit(*digits)))
            })
        }
        (Decimal128(_, 0), Int64 | UInt64) => {
            from_integers(array.as_primitive::<Decimal128Type>(), to)
        }
        (Utf8, _) => {
            let texts = array.as_string::<i32>();
            from_digits(array, |row| texts.value(row), to)
        }
        (Utf8View, _) => {
            let texts = array.as_string_view();
            from_digits(array, |row| texts.value(row), to)
        }
        _ => None,
    }
}

/// The least number that has more than so many digits.
#[inline(always)]
fn limit(digits: u8) -> u128 {
    const LIMITS: [u128; MAX_DIGITS + 1] = {
        let (mut all, mut at) = ([1; MAX_DIGITS + 1], 1);
        while at <= MAX_DIGITS {
            (all[at], at) = (10 * all[at - 1], at + 1);
        }
        all
    };
    LIMITS[MAX_DIGITS.min(digits.into())]
}

fn from_integers<T: ArrowPrimitiveType<Native: Into<i128>>>(
    array: &PrimitiveArray<T>,
    to: &DataType,
) -> Option<ArrayRef> {
    let wide = |it: T::Native| -> i128 { it.into() };
    match to {
        DataType::Int64 => {
            each::<_, Int64Type>(array, to, |it| (wide(it) as i64, i64::try_from(wide(it)).is_ok()))
        }
        DataType::UInt64 => each::<_, UInt64Type>(array, to, |it| {
            (wide(it) as u64, u64::try_from(wide(it)).is_ok())
        }),
        DataType::Float64 => each::<_, Float64Type>(array, to, |it| {
            (wide(it) as i64 as f64, i64::try_from(wide(it)).is_ok())
        }),
        DataType::Decimal128(digits, 0) => {
            let limit = limit(*digits);
            each::<_, Decimal128Type>(array, to, |it| (wide(it), wide(it).unsigned_abs() < limit))
        }
        _ => None,
    }
}

/// `cast` also says whether its result is right. What lies under a null may only cost the quick way.
#[inline(always)]
fn each<From: ArrowPrimitiveType, To: ArrowPrimitiveType>(
    array: &PrimitiveArray<From>,
    to: &DataType,
    cast: impl Fn(From::Native) -> (To::Native, bool),
) -> Option<ArrayRef> {
    let fit = array.values().iter().fold(true, |all, it| all & cast(*it).1);
    fit.then(|| Arc::new(array.unary::<_, To>(|it| cast(it).0).with_data_type(to.clone())) as _)
}

/// Amounts of ether are stored as their digits.
fn from_digits<'a>(
    array: &dyn Array,
    text: impl Fn(usize) -> &'a str,
    to: &DataType,
) -> Option<ArrayRef> {
    let most = match to {
        DataType::Decimal128(digits, 0) => MAX_DIGITS.min((*digits).into()),
        DataType::Float64 => MAX_DIGITS,
        _ => return None,
    };
    let (mut numbers, nulls) = (vec![0; array.len()], array.nulls().cloned());
    for (row, number) in numbers.iter_mut().enumerate() {
        if nulls.as_ref().is_none_or(|it| it.is_valid(row)) {
            *number =
                parse(Some(text(row).as_bytes()).filter(|it| (1..=most).contains(&it.len()))?)?;
        }
    }
    let numbers = PrimitiveArray::<Decimal128Type>::new(numbers.into(), nulls);
    Some(match to {
        DataType::Float64 => Arc::new(numbers.unary::<_, Float64Type>(|it| it as f64)),
        _ => Arc::new(numbers.with_data_type(to.clone())),
    })
}

/// Eight digits at a time.
#[inline(always)]
fn parse(digits: &[u8]) -> Option<i128> {
    const ZEROS: u64 = u64::from_le_bytes([b'0'; 8]);
    let (first, eights) = digits.as_rchunks::<8>();
    let head = match digits.first_chunk() {
        _ if first.is_empty() => ZEROS,
        Some(word) => {
            u64::from_le_bytes(*word) << (64 - 8 * first.len()) | ZEROS >> (8 * first.len())
        }
        None => first.iter().fold(ZEROS, |all, it| all >> 8 | u64::from(*it) << 56),
    };
    let mut number = 0;
    for word in [head].into_iter().chain(eights.iter().map(|it| u64::from_le_bytes(*it))) {
        let ones = word.wrapping_sub(ZEROS);
        if (ones | word.wrapping_add(0x4646_4646_4646_4646)) & 0x8080_8080_8080_8080 != 0 {
            return None;
        }
        let twos = (ones * 10 + (ones >> 8)) & 0x00ff_00ff_00ff_00ff;
        let fours = (twos * 100 + (twos >> 16)) & 0x0000_ffff_0000_ffff;
        number = number * 100_000_000 + i128::from((fours * 10_000 + (fours >> 32)) as u32);
    }
    Some(number)
}

/// They point into the array's own bytes.
#[expect(unsafe_code, reason = "validating the views would read every value a second time")]
fn views(array: &BinaryArray) -> BinaryViewArray {
    let (bytes, offsets) = (array.value_data(), &array.offsets()[..]);
    let long = |start: usize, length: usize, prefix: u32| {
        length as u128 | u128::from(prefix) << 32 | (start as u128) << 96
    };
    let views: Vec<u128> = match even_width(offsets) {
        Some(width) if width > INLINE_BYTES => {
            let values = bytes[offsets[0] as usize..].chunks_exact(width);
            let prefix = |value: &[u8]| u32::from_le_bytes(value.as_chunks().0[0]);
            zip(&offsets[..array.len()], values)
                .map(|(at, it)| long(*at as usize, width, prefix(it)))
                .collect()
        }
        _ => {
            let view = |[start, end]: &[i32; 2]| {
                let (start, length) = (*start as usize, (end - start) as usize);
                let Some(word) = bytes[start..].first_chunk() else {
                    return make_view(&bytes[start..start + length], 0, start as u32);
                };
                // Short and long values come in no order.
                let word = u128::from_le_bytes(*word);
                let inline = (word & ((1 << (8 * length.min(INLINE_BYTES))) - 1)) << 32;
                std::hint::select_unpredictable(
                    length <= INLINE_BYTES,
                    length as u128 | inline,
                    long(start, length, word as u32),
                )
            };
            offsets.array_windows().map(view).collect()
        }
    };
    let (buffers, nulls) = (vec![array.values().clone()], array.nulls().cloned());
    // SAFETY: each view has one of the array's values, padded with zeros, or its start and place in that buffer.
    unsafe { BinaryViewArray::new_unchecked(views.into(), buffers.into(), nulls) }
}

#[expect(unsafe_code, reason = "checking the text would read it all again")]
fn text_views(array: &arrow::array::StringArray) -> StringViewArray {
    // SAFETY: each value is one of the text's.
    unsafe { views(&array.clone().into()).to_string_view_unchecked() }
}

#[cfg(test)]
mod tests {
    use arrow::array::{Decimal256Array, StringArray};
    use arrow::compute::{CastOptions, cast, cast_with_options};
    use arrow::datatypes::TimeUnit;
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn texts(rng: &mut ChaCha8Rng) -> ArrayRef {
        let (longest, is_even) = (rng.random_range(1..45), rng.random_bool(0.3));
        let text = |_| {
            let length = if is_even { longest } else { rng.random_range(1..=longest) };
            let digit = |_| char::from(*b"0123456789999".choose(rng).unwrap());
            let mut text: String = (0..length).map(digit).collect();
            if rng.random_bool(0.03) {
                text.insert(
                    rng.random_range(0..length),
                    *[' ', '-', '.', '/', ':', 'é'].choose(rng)?,
                );
            }
            rng.random_bool(0.95).then_some(text)
        };
        Arc::new((0..6).map(text).collect::<StringArray>().slice(1, 5))
    }

    fn numbers(rng: &mut ChaCha8Rng) -> ArrayRef {
        let bits = *[7_u8, 31, 32, 53, 63, 64, 66, 126, 127, 130].choose(rng).unwrap();
        let number = |_| {
            let number: i256 = (i256::ONE << bits) - i256::from(rng.random_range(0..3_i64));
            rng.random_bool(0.9).then(|| if rng.random_bool(0.2) { -number } else { number })
        };
        Arc::new(
            (0..3)
                .map(number)
                .collect::<Decimal256Array>()
                .with_data_type(DataType::Decimal256(70, 0)),
        )
    }

    #[test]
    fn a_quick_cast_gives_what_arrows_does() {
        use DataType::*;
        let zoned = |unit| Timestamp(unit, Some("+00:00".into()));
        let mut types = vec![Utf8, Utf8View, Binary, BinaryView, FixedSizeBinary(20), Float64];
        types.extend([Int32, UInt32, Int64, UInt64, Decimal128(10, 0), Decimal128(20, 0)]);
        types.extend([Decimal128(38, 0), Decimal128(38, 2), Decimal256(48, 0), Decimal256(48, 2)]);
        types.extend([Timestamp(TimeUnit::Millisecond, None), zoned(TimeUnit::Second)]);
        types.push(zoned(TimeUnit::Microsecond));
        let (strict, mut served) = (CastOptions { safe: false, ..Default::default() }, Vec::new());
        for seed in 0..2000 {
            let rng = &mut ChaCha8Rng::seed_from_u64(seed);
            let values = if seed % 2 == 0 { texts(rng) } else { numbers(rng) };
            let by_way_of = |ty: &DataType| match ty {
                FixedSizeBinary(_) => cast(&cast(&values, &Binary)?, ty),
                Timestamp(..) => cast(&cast(&cast(&values, &Int32)?, &Int64)?, ty),
                _ => cast(&values, ty),
            };
            for (from, to) in
                types.iter().flat_map(by_way_of).flat_map(|it| zip(vec![it; 30], &types))
            {
                let Some(quick) = quick_cast(&from, to) else { continue };
                quick.to_data().validate_full().unwrap();
                assert_eq!(&quick, &cast_with_options(&from, to, &strict).unwrap(), "{from:?}");
                served.push(format!("{} {to}", from.data_type()));
            }
        }
        served.sort();
        served.dedup();
        assert!(served.len() > 45, "{served:?}");
    }
}
