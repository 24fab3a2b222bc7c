//! One row of a v2 manifest, in the order of its Avro schema.
//!
//! The `iceberg` crate turns each entry into a tree of values and resolves that against the schema,
//! which was most of the time of a load. These rows go straight to the Avro encoder.

use iceberg::spec::{PrimitiveType, Schema};
use rebundle_model::job::{DataFile, TimeBounds};
use serde::{Serialize, Serializer};

const EXISTING: i32 = 0;
const DATA: i32 = 0;

/// An optional field that is always null.
type Unset = Option<i64>;
/// A statistic by field ID. Only the block column, timestamps and dates have any.
type ByColumn<T> = Option<Vec<Statistic<T>>>;

#[derive(Serialize)]
pub struct Entry {
    status: i32,
    snapshot_id: Option<i64>,
    sequence_number: Option<i64>,
    file_sequence_number: Option<i64>,
    data_file: File,
}

#[derive(Serialize)]
struct File {
    content: i32,
    file_path: String,
    file_format: &'static str,
    partition: Partition,
    record_count: i64,
    file_size_in_bytes: i64,
    /// Empty, since pyiceberg cannot take a null.
    column_sizes: ByColumn<i64>,
    value_counts: ByColumn<i64>,
    null_value_counts: ByColumn<i64>,
    nan_value_counts: Unset,
    lower_bounds: ByColumn<Bound>,
    upper_bounds: ByColumn<Bound>,
    key_metadata: Unset,
    split_offsets: Unset,
    equality_ids: Unset,
    sort_order_id: Unset,
    first_row_id: Unset,
    referenced_data_file: Unset,
    content_offset: Unset,
    content_size_in_bytes: Unset,
}

/// Its field is [`rebundle_model::schema::PARTITION_FIELD`].
#[derive(Serialize)]
#[serde(untagged)]
enum Partition {
    Bundle { rebundle_first_block: Option<i64> },
    WholeTable {},
}

#[derive(Serialize)]
struct Statistic<T> {
    key: i32,
    value: T,
}

/// An integer in Iceberg's binary form.
struct Bound(Vec<u8>);

impl Serialize for Bound {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

/// The block column: its field ID, and the bytes in one of its values.
#[derive(Clone, Copy)]
pub struct BlockColumn {
    pub id: i32,
    pub width: usize,
}

impl BlockColumn {
    pub fn bound(self, block: u64) -> Vec<u8> {
        block.to_le_bytes()[..self.width].to_vec()
    }
}

/// What is known of one column of a file.
struct Metrics {
    id: i32,
    /// The bytes in one of its values.
    width: usize,
    lower: i64,
    upper: i64,
    nulls: u64,
}

impl Metrics {
    fn of(file: &DataFile, block: Option<BlockColumn>, schema: &Schema) -> Vec<Self> {
        let (lower, upper) = (file.blocks.start.cast_signed(), (file.blocks.end - 1).cast_signed());
        let block =
            block.map(|BlockColumn { id, width }| Self { id, width, lower, upper, nulls: 0 });
        let times =
            file.times.iter().filter_map(|&TimeBounds { column: id, lower, upper, nulls }| {
                // An undo may have taken the column back.
                let ty = schema.field_by_id(id)?.field_type.as_primitive_type()?;
                Some(Self {
                    id,
                    width: if *ty == PrimitiveType::Date { 4 } else { 8 },
                    lower,
                    upper,
                    nulls,
                })
            });
        block.into_iter().chain(times).collect()
    }

    fn bound(&self, value: i64) -> Bound {
        Bound(value.to_le_bytes()[..self.width].to_vec())
    }
}

fn statistic<T>(columns: &[Metrics], value: impl Fn(&Metrics) -> T) -> ByColumn<T> {
    Some(columns.iter().map(|it| Statistic { key: it.id, value: value(it) }).collect())
}

impl Entry {
    /// A file that the snapshot `added_by` brought, at `sequence`.
    pub fn new(
        url: String,
        file: &DataFile,
        block: Option<BlockColumn>,
        schema: &Schema,
        added_by: i64,
        sequence: i64,
    ) -> Self {
        let first_block = rebundle_model::BundleId::of_block(file.blocks.start).first_block();
        let columns = &Metrics::of(file, block, schema);
        let data_file = File {
            content: DATA,
            file_path: url,
            file_format: "PARQUET",
            partition: block.map_or(Partition::WholeTable {}, |_| Partition::Bundle {
                rebundle_first_block: Some(first_block.cast_signed()),
            }),
            record_count: file.rows.cast_signed(),
            file_size_in_bytes: file.bytes.cast_signed(),
            column_sizes: Some(Vec::new()),
            value_counts: statistic(columns, |_| file.rows.cast_signed()),
            null_value_counts: statistic(columns, |it| it.nulls.cast_signed()),
            nan_value_counts: None,
            lower_bounds: statistic(columns, |it| it.bound(it.lower)),
            upper_bounds: statistic(columns, |it| it.bound(it.upper)),
            key_metadata: None,
            split_offsets: None,
            equality_ids: None,
            sort_order_id: None,
            first_row_id: None,
            referenced_data_file: None,
            content_offset: None,
            content_size_in_bytes: None,
        };
        Self {
            status: EXISTING,
            snapshot_id: Some(added_by),
            sequence_number: Some(sequence),
            file_sequence_number: Some(sequence),
            data_file,
        }
    }
}
