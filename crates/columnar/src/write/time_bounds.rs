//! The bounds of a file's times and dates, from the statistics of its row groups.

use parquet::basic::LogicalType;
use parquet::file::metadata::ParquetMetaData;
use parquet::file::statistics::Statistics;
use parquet::schema::types::ColumnDescPtr;
use rebundle_model::job::TimeBounds;

/// Every commit and every record of a file carries them.
const MAX_COLUMNS: usize = 4;

pub(super) fn of(metadata: &ParquetMetaData) -> Vec<TimeBounds> {
    let is_time = |(_, leaf): &(usize, &ColumnDescPtr)| {
        leaf.path().parts().len() == 1
            && matches!(
                leaf.logical_type_ref(),
                Some(LogicalType::Date | LogicalType::Timestamp(_))
            )
    };
    let bounds = |(place, leaf): (usize, &ColumnDescPtr)| {
        let (mut values, mut nulls) = (Vec::new(), 0);
        for group in metadata.row_groups() {
            let statistics = group.column(place).statistics()?;
            nulls += statistics.null_count_opt()?;
            values.extend(match statistics {
                Statistics::Int32(it) => {
                    [it.min_opt(), it.max_opt()].map(|it| it.copied().map(i64::from))
                }
                Statistics::Int64(it) => [it.min_opt().copied(), it.max_opt().copied()],
                _ => return None,
            });
        }
        let (lower, upper) = (*values.iter().flatten().min()?, *values.iter().flatten().max()?);
        Some(TimeBounds { column: leaf.self_type().get_basic_info().id(), lower, upper, nulls })
    };
    let leaves = metadata.file_metadata().schema_descr().columns().iter().enumerate();
    leaves.filter(is_time).take(MAX_COLUMNS).filter_map(bounds).collect()
}
