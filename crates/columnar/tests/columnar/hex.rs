//! Hex text that the scan parses and tests gives what reading the text and parsing it would.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, RecordBatch, StringArray, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{concat_batches, filter_record_batch};
use arrow::datatypes::{DataType, Field, Schema};
use rebundle_columnar::{ColumnPredicate, Route, ScanOptions};

use crate::random::Random;
use crate::reader::{lot, properties};
use crate::routes::read_routes;
use crate::support::{Watched, import, stock_file};

/// Shares no code with the scan.
fn bytes_of(text: &str) -> Vec<u8> {
    let digits = text.strip_prefix("0x").or(text.strip_prefix("0X")).unwrap_or(text);
    let digits: Option<Vec<_>> = digits.chars().map(|digit| digit.to_digit(16)).collect();
    let pairs = digits.filter(|digits| digits.len() % 2 == 0);
    pairs.map_or(vec![0], |all| all.chunks(2).map(|it| (16 * it[0] + it[1]) as u8).collect())
}

fn text(random: &mut Random, widths: &[usize], spoilt_one_in: usize) -> String {
    let width = random.pick(widths);
    let mut text = const_hex::encode_prefixed(random.bytes(width));
    if random.up_to(spoilt_one_in - 1) > 0 {
        return text;
    }
    let at = random.up_to(text.len() - 1);
    match random.up_to(5) {
        0 => text = text.to_uppercase(),
        1 => text = text[2..].to_owned(),
        2 => text.truncate(at),
        3 => text = random.pick(&["0x00", "00", "0x0x", "0x0xab", "0xzz", "0X", ""]).to_owned(),
        _ => {
            text.replace_range(at..=at, random.pick(&["g", "A", "G", "/", ":", "@", "`", "é", " "]))
        }
    }
    text
}

#[tokio::test]
async fn parsed_columns_and_their_tests_equal_those_of_the_text() {
    for seed in 0..300 {
        let mut random = Random::new(seed);
        let widths = random.pick(&[&[20][..], &[32], &[0, 1, 4, 15, 16, 17, 32, 33, 68, 160]]);
        let spoilt_one_in = random.pick(&[2, 100, usize::MAX >> 1]);
        let entries: Vec<_> = (0..600).map(|_| text(&mut random, widths, spoilt_one_in)).collect();
        let (rows, reach) = (random.pick(&[1, 100, 2500]), random.pick(&[5, 599, 700]));
        let texts: StringArray = (0..rows).map(|_| entries.get(random.up_to(reach))).collect();
        let parsed: BinaryArray = texts.iter().map(|text| text.map(bytes_of)).collect();
        let blocks: ArrayRef = Arc::new(UInt32Array::from_iter_values(0..rows as u32));
        let (text, bytes): (ArrayRef, ArrayRef) = (Arc::new(texts.clone()), Arc::new(parsed));
        let stored =
            RecordBatch::try_from_iter([("block", blocks.clone()), ("word", text.clone())]);
        let stored = stored.unwrap();
        let file = stock_file(&stored, properties(&mut random, &stored.schema()));
        let (input, options) = import(Arc::new(Watched::default()), "file", file).await;

        let fields = [DataType::Binary, DataType::Utf8].map(|ty| Field::new("word", ty, true));
        let schema = Arc::new(Schema::new(fields.to_vec()));
        let all = RecordBatch::try_new(schema.clone(), vec![bytes.clone(), text.clone()]).unwrap();
        let each = |passes: &dyn Fn(usize) -> bool| BooleanBuffer::collect_bool(rows, passes);
        let (by_bytes, by_text) = (lot(&bytes, 2), lot(&text, 3));
        let draw = |one_in| move |values| Ok(lot(&values, one_in));
        let length = |row| bytes.as_binary::<i32>().value_length(row) as usize;
        let [block, word] = &options.schema.fields()[..] else { panic!() };
        let tests = [
            (ColumnPredicate::new(block.clone(), draw(2)), lot(&blocks, 2)),
            (ColumnPredicate::new(block.clone(), draw(5)), lot(&blocks, 5)),
            (ColumnPredicate::parsed("word", draw(2)), by_bytes.clone()),
            (ColumnPredicate::new(word.clone(), draw(3)), by_text),
            (
                ColumnPredicate::parsed("word", draw(2)).passing_null(),
                each(&|row| texts.is_null(row) || by_bytes.value(row)),
            ),
            (ColumnPredicate::length(word, 0), each(&|row| length(row) == 0)),
            (ColumnPredicate::length(word, 32), each(&|row| length(row) == 32)),
        ];
        let tests: Vec<_> = (0..=random.up_to(4)).map(|_| random.pick(&tests)).collect();
        let route = |(test, _): &(ColumnPredicate, _)| Route {
            schema: schema.clone(),
            predicates: vec![test.clone()],
        };
        let options = ScanOptions {
            routes: tests.iter().map(route).collect(),
            memory: random.pick(&[1000, 100_000, 64 << 20]),
            ..options
        };
        let (routes, _) = read_routes(&input, options).await.unwrap();
        for ((_, passed), batches) in tests.into_iter().zip(routes) {
            let expected = filter_record_batch(&all, &passed.into()).unwrap();
            assert!(concat_batches(&schema, &batches).unwrap() == expected, "seed {seed}");
        }
    }
}

#[tokio::test]
async fn text_that_is_not_utf8_is_refused_though_only_its_bytes_are_wanted() {
    let text: ArrayRef = Arc::new(StringArray::from(vec!["0xabcd"]));
    let batch = RecordBatch::try_from_iter([("word", text)]).unwrap();
    let mut file = stock_file(&batch, Default::default()).to_vec();
    let at = file.windows(6).position(|bytes| bytes == b"0xabcd").unwrap();
    file[at + 3] = 0xff;
    let (input, options) = import(Arc::new(Watched::default()), "file", file.into()).await;
    let schema = Arc::new(Schema::new(vec![Field::new("word", DataType::Binary, true)]));
    let routes = vec![Route { schema, predicates: Vec::new() }];
    let error = read_routes(&input, ScanOptions { routes, ..options }).await.unwrap_err();
    assert!(error.to_string().contains("UTF-8"), "{error}");
}
