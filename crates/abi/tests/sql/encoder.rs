//! The decoder against independent encoders: alloy's on random values, and ethers' vectors.

use alloy_dyn_abi::{DynSolType, DynSolValue};
use alloy_primitives::{Address, B256, I256, U256};
use arrow::array::{Array, AsArray};
use arrow::datatypes::{DataType, Int32Type, Int64Type};
use const_hex::encode_prefixed as hex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;

use crate::real::real_data;
use crate::support::*;

/// Reads a decoded value back as alloy's.
fn read(ty: &DynSolType, array: &dyn Array, row: usize) -> DynSolValue {
    assert!(array.is_valid(row), "a {ty} is null");
    let bytes = || array.as_binary_view().value(row);
    let integer = || match array.data_type() {
        DataType::Int32 => I256::unchecked_from(array.as_primitive::<Int32Type>().value(row)),
        DataType::Int64 => I256::unchecked_from(array.as_primitive::<Int64Type>().value(row)),
        _ => I256::from_be_bytes::<32>(bytes().try_into().unwrap()),
    };
    let items = |item| {
        let items = array.as_list::<i32>().value(row);
        (0..items.len()).map(|index| read(item, &items, index)).collect()
    };
    match ty {
        DynSolType::Bool => array.as_boolean().value(row).into(),
        DynSolType::Address => Address::from_slice(bytes()).into(),
        DynSolType::Uint(bits) => DynSolValue::Uint(integer().into_raw(), *bits),
        DynSolType::Int(bits) => DynSolValue::Int(integer(), *bits),
        DynSolType::FixedBytes(_) => {
            DynSolValue::FixedBytes(B256::right_padding_from(bytes()), bytes().len())
        }
        DynSolType::Function => DynSolValue::Function(bytes().try_into().unwrap()),
        DynSolType::Bytes => DynSolValue::Bytes(bytes().into()),
        DynSolType::String => DynSolValue::String(array.as_string_view().value(row).into()),
        DynSolType::Array(item) => DynSolValue::Array(items(item)),
        DynSolType::FixedArray(item, _) => DynSolValue::FixedArray(items(item)),
        DynSolType::Tuple(types) => {
            let members = types.iter().zip(array.as_struct().columns());
            DynSolValue::Tuple(members.map(|(ty, column)| read(ty, column, row)).collect())
        }
    }
}

fn random_type(rng: &mut ChaCha8Rng, depth: u32) -> DynSolType {
    let size = rng.random_range(1..=32);
    match rng.random_range(0..if depth == 0 { 8 } else { 12 }) {
        0 => DynSolType::Bool,
        1 => DynSolType::Address,
        2 => DynSolType::Uint(8 * size),
        3 => DynSolType::Int(8 * size),
        4 => DynSolType::FixedBytes(size),
        5 => DynSolType::Function,
        6 => DynSolType::Bytes,
        7 => DynSolType::String,
        8 | 9 => DynSolType::Array(random_type(rng, depth - 1).into()),
        10 => DynSolType::FixedArray(random_type(rng, depth - 1).into(), 1 + size % 3),
        _ => DynSolType::Tuple((0..=size % 3).map(|_| random_type(rng, depth - 1)).collect()),
    }
}

fn random_value(rng: &mut ChaCha8Rng, ty: &DynSolType) -> DynSolValue {
    let word: [u8; 32] = if rng.random_bool(0.2) { [0xff; 32] } else { rng.random() };
    let len = rng.random_range(0..70);
    let mut items = |item, count| (0..count).map(|_| random_value(rng, item)).collect();
    match ty {
        DynSolType::Bool => (len % 2 == 0).into(),
        DynSolType::Address => Address::from_slice(&word[..20]).into(),
        DynSolType::Uint(bits) => {
            DynSolValue::Uint(U256::from_be_bytes(word) >> (256 - bits), *bits)
        }
        DynSolType::Int(bits) => DynSolValue::Int(I256::from_be_bytes(word).asr(256 - bits), *bits),
        DynSolType::FixedBytes(size) => {
            DynSolValue::FixedBytes(B256::right_padding_from(&word[..*size]), *size)
        }
        DynSolType::Function => DynSolValue::Function(word[..24].try_into().unwrap()),
        DynSolType::Bytes => DynSolValue::Bytes(word.into_iter().cycle().take(len).collect()),
        DynSolType::String => {
            DynSolValue::String((0..len / 3).map(|_| rng.random::<char>()).collect())
        }
        DynSolType::Array(item) => DynSolValue::Array(items(item, len % 4)),
        DynSolType::FixedArray(item, count) => DynSolValue::FixedArray(items(item, *count)),
        DynSolType::Tuple(types) => {
            DynSolValue::Tuple(types.iter().map(|ty| random_value(rng, ty)).collect())
        }
    }
}

/// Some argument types, as a tuple and as a signature lists them, and 20 values of them.
fn random_case(seed: u64) -> (ChaCha8Rng, DynSolType, String, Vec<DynSolValue>) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let types: Vec<_> = (0..=seed % 4).map(|_| random_type(&mut rng, 3)).collect();
    // Alloy prints a tuple of one as `(bool,)`, which is not how selectors spell it.
    let list =
        types.iter().map(ToString::to_string).collect::<Vec<_>>().join(",").replace(",)", ")");
    let tuple = DynSolType::Tuple(types);
    let values = (0..20).map(|_| random_value(&mut rng, &tuple)).collect();
    (rng, tuple, list, values)
}

#[tokio::test]
async fn what_alloy_encodes_comes_back_from_values_calls_and_events() {
    for seed in 0..300 {
        let (_, tuple, list, values) = random_case(seed);
        let selector = topic(&format!("f({list})"));
        let logs: Vec<_> =
            values.iter().map(|v| (vec![selector.clone()], v.abi_encode_params())).collect();
        let sql = format!(
            "SELECT decode_abi('{list}', data), decode_event('f({list})', {LOG}),
                    decode_call('f({list})', '{}' || substr(hex(data), 3)) FROM logs",
            hex(&selector[..4])
        );
        for column in query(&with_logs(&logs), &sql).await.columns() {
            let decoded: Vec<_> = (0..column.len()).map(|row| read(&tuple, column, row)).collect();
            assert_eq!(decoded, values, "seed {seed}");
        }
    }
}

#[tokio::test]
async fn damaged_encodings_give_null_or_what_alloy_reads() {
    let (mut agreed, mut rejected) = (0, 0);
    for seed in 0..300 {
        let (mut rng, tuple, list, values) = random_case(seed);
        let mut damage = |mut data: Vec<u8>| {
            let at = rng.random_range(0..data.len());
            match rng.random_range(0..3) {
                0 => data.truncate(at),
                1 => data[at] = rng.random(),
                _ => data[at | 31] = 32 * rng.random_range(0..8),
            }
            data
        };
        let damaged: Vec<_> =
            values.iter().map(|value| damage(value.abi_encode_params())).collect();
        let sql = format!("SELECT decode_abi('{list}', data) FROM t");
        let decoded = query(&with_data(&damaged), &sql).await.column(0).clone();
        for (row, data) in damaged.iter().enumerate() {
            if decoded.is_null(row) {
                rejected += 1;
            } else if let Ok(theirs) = tuple.abi_decode_params(&[data, &[0; 32][..]].concat()) {
                assert_eq!(read(&tuple, &decoded, row), theirs, "seed {seed}, row {row}");
                agreed += 1;
            }
        }
    }
    assert!(agreed > 1000 && rejected > 1000, "{agreed} agreed and {rejected} were rejected");
}

fn to_json(value: &DynSolValue) -> Value {
    match value {
        DynSolValue::Bool(value) => (*value).into(),
        DynSolValue::Address(address) => address.to_checksum(None).into(),
        DynSolValue::Uint(value, _) => value.to_string().into(),
        DynSolValue::Int(value, _) => value.to_string().into(),
        DynSolValue::FixedBytes(word, size) => hex(&word[..*size]).into(),
        DynSolValue::Function(bytes) => hex(bytes).into(),
        DynSolValue::Bytes(bytes) => hex(bytes).into(),
        DynSolValue::String(text) => text.as_str().into(),
        DynSolValue::Array(items) | DynSolValue::FixedArray(items) | DynSolValue::Tuple(items) => {
            items.iter().map(to_json).collect()
        }
    }
}

#[tokio::test]
async fn all_512_vectors_of_the_real_data_decode_to_their_values() {
    let real = real_data();
    let vectors = std::fs::read_to_string(real.join("abi/abi_vectors.jsonl")).unwrap();
    assert_eq!(vectors.lines().count(), 512);
    let session = session();
    for line in vectors.lines() {
        let vector: Value = serde_json::from_str(line).unwrap();
        let [ty, encoded] = ["type", "encoded"].map(|key| vector[key].as_str().unwrap());
        let decoded =
            query(&session, &format!("SELECT decode_abi('{ty} v', '{encoded}')['v']")).await;
        assert_eq!(
            to_json(&read(&ty.parse().unwrap(), decoded.column(0), 0)),
            vector["value"],
            "{ty}"
        );
    }
}
