//! Every flat type in every nesting, with stretches that hold no items, into a file and back.

use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::datatypes::{DataType, Field};
use rand::prelude::*;
use rebundle_columnar::{conform, target_schema};

use crate::random::Random;
use crate::reader::stock_read;
use crate::support::{Watched, import, own_file, read_all, write_options};

#[derive(Clone, Copy, Debug)]
enum Nest {
    List,
    Struct,
    MapKey,
    MapValue,
}

#[derive(Clone, Copy, Debug)]
enum Fill {
    Empty,
    Null,
    /// Empty or null, but for the last few rows.
    Late,
    Mixed,
}

const NESTS: [Nest; 4] = [Nest::List, Nest::Struct, Nest::MapKey, Nest::MapValue];
const FILLS: [Fill; 4] = [Fill::Empty, Fill::Null, Fill::Late, Fill::Mixed];

/// The outermost level comes first.
fn nested(random: &mut Random, levels: &[(Nest, Fill)], leaf: &DataType, rows: usize) -> ArrayRef {
    let [(nest, fill), inner @ ..] = levels else { return random.array(leaf, rows) };
    let length = |row: usize| match fill {
        Fill::Empty => Some(0),
        Fill::Null => None,
        Fill::Late if row + 3 < rows => random.pick(&[None, Some(0)]),
        Fill::Late | Fill::Mixed => random.pick(&[None, Some(0), Some(1), Some(3)]),
    };
    let lengths: Vec<_> = (0..rows).map(length).collect();
    let nulls = Some(lengths.iter().map(Option::is_some).collect::<NullBuffer>());
    let offsets = OffsetBuffer::from_lengths(lengths.iter().map(|it| it.unwrap_or(0)));
    let items = if matches!(nest, Nest::Struct) { rows } else { offsets[rows] as usize };
    let child = nested(random, inner, leaf, items);
    let field = |name, of: &ArrayRef| Field::new(name, of.data_type().clone(), name != "key");
    let numbers: ArrayRef = Arc::new(Int32Array::from_iter_values(0..items as i32));
    let (keys, values) = match nest {
        Nest::List => {
            return Arc::new(ListArray::new(field("item", &child).into(), offsets, child, nulls));
        }
        Nest::Struct => {
            return Arc::new(StructArray::new(vec![field("a", &child)].into(), vec![child], nulls));
        }
        // A key may not be null, but its fields may.
        Nest::MapKey if child.logical_null_count() > 0 => {
            let key = StructArray::new(vec![field("a", &child)].into(), vec![child], None);
            (Arc::new(key) as ArrayRef, numbers)
        }
        Nest::MapKey => (child, numbers),
        Nest::MapValue => (numbers, child),
    };
    let parts = vec![field("key", &keys), field("value", &values)];
    let pairs = StructArray::new(parts.into(), vec![keys, values], None);
    let entries = Field::new("entries", pairs.data_type().clone(), false);
    Arc::new(MapArray::new(entries.into(), offsets, pairs, nulls, false))
}

#[tokio::test]
async fn nested_columns_read_back_equal_through_both_readers() {
    let levels = || NESTS.into_iter().flat_map(|nest| FILLS.map(|fill| (nest, fill)));
    let pairs = levels().flat_map(|inner| NESTS.map(|outer| vec![(outer, Fill::Mixed), inner]));
    let hollow = levels().map(|outer| vec![outer, (Nest::List, Fill::Mixed), outer]);
    for (seed, levels) in (0..).zip(levels().map(|it| vec![it]).chain(pairs).chain(hollow)) {
        let mut random = Random::new(seed);
        let rows = random.pick(&[1, 40, 1100, 2100]);
        let block = ("block".to_owned(), Arc::new(Int64Array::from(vec![7; rows])) as ArrayRef);
        let leaves = Random::flat_types().into_iter().enumerate();
        let columns =
            leaves.map(|(at, leaf)| (format!("c{at}"), nested(&mut random, &levels, &leaf, rows)));
        let batch = RecordBatch::try_from_iter(columns.chain([block])).unwrap();
        let options = write_options(&batch, random.pick(&[2 << 20, 24 << 20]));

        let cut = random.0.random_range(0..=rows);
        let pieces = [batch.slice(0, cut), batch.slice(cut, rows - cut)];
        let file = own_file(&pieces, &options).await;
        let schema = target_schema(&options.columns);
        let (input, scan) = import(Arc::new(Watched::default()), "file", file.clone()).await;
        for read in [stock_read(file), read_all(vec![input], scan).await.unwrap()] {
            assert!(conform(&read, &schema) == conform(&batch, &schema), "{levels:?}");
        }
    }
}
