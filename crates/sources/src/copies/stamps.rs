//! Knows the time of an extraction by its values, whatever its column's name and type.
//!
//! A time of the data lies within its block's, in all files. Two extractions each have a clock of their own.

use std::collections::HashMap;
use std::ops::Range;
use std::slice::from_ref;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type, Int64Type, TimeUnit};
use arrow::error::ArrowError;
use itertools::Itertools;
use rebundle_model::BlockSet;
use rebundle_model::schema::SourceColumn;

use super::Comparison;
use crate::passes::{Entries, Tally};

/// From Ethereum's first year to 2100, in seconds since 1970 and as `yyyymmdd`.
const SECONDS: Range<f64> = 1.42e9..4.1e9;
const DAYS: Range<f64> = 2015e4..2100e4;

impl Comparison<'_> {
    /// The content, less each time that a file's rows of one block share and that does not follow the blocks.
    pub(super) async fn without_stamps(
        &self,
        blocks: &BlockSet,
    ) -> anyhow::Result<Vec<SourceColumn>> {
        let mut rest = Vec::new();
        for column in self.content() {
            let may_be_time = column.name != self.version.block_column
                && column
                    .ty
                    .parse()
                    .is_ok_and(|it| is_time(&it) || it.is_numeric() || it.is_string());
            if !(may_be_time && self.is_stamp(blocks, &column).await?) {
                rest.push(column);
            }
        }
        Ok(rest)
    }

    async fn is_stamp(&self, blocks: &BlockSet, column: &SourceColumn) -> anyhow::Result<bool> {
        let (mut are_times, mut before, mut latest) = (true, None, HashMap::new());
        // How often each is false, and how often true.
        let [mut varies, mut is_apart, mut rises] = [[0_u64; 2]; 3];
        let count = |entries: &Entries<usize, Span>| {
            for (block, files) in &entries.iter().chunk_by(|((block, _), _)| *block) {
                let spans = files.map(|((_, file), it)| {
                    varies[usize::from(it.first < it.last)] += 1;
                    if let Some(was) = latest.insert(*file, it.first).filter(|was| *was != it.first)
                    {
                        rises[usize::from(was < it.first)] += 1;
                    }
                    *it
                });
                let all = spans.reduce(Times::merge).expect("a chunk has an entry");
                are_times &= all.are_times;
                let pace = before.replace((block, all.first));
                let pace = pace.map_or(0.0, |(at, time)| (all.first - time) / (block - at) as f64);
                is_apart[usize::from(all.last - all.first > pace)] += 1;
            }
            Ok(())
        };
        let columns = self.to_read(from_ref(column));
        self.passes().run(blocks, &columns, Times(column.name.clone()), count).await?;
        // Amounts may be as large as times, but go up and down.
        let is_amount = column.ty.parse().is_ok_and(|it: DataType| it.is_numeric())
            && 3 * rises[0].min(rises[1]) > rises[0].max(rises[1]);
        // An extractor's clock moves on in the middle of some blocks.
        Ok(are_times && !is_amount && varies[1] <= varies[0] && is_apart[1] > is_apart[0])
    }
}

/// Each file's earliest and latest value of this column.
#[derive(Clone)]
struct Times(String);

#[derive(Clone, Copy)]
struct Span {
    first: f64,
    last: f64,
    are_times: bool,
}

impl Tally for Times {
    type Key = usize;
    type Value = Span;

    fn entries(&self, file: usize, batch: &RecordBatch) -> Result<Vec<(usize, Span)>, ArrowError> {
        let column = &batch[&self.0];
        let entry = |(row, time): (usize, Option<f64>)| {
            // An extraction may have left its stamp out.
            let (are_times, at) = (time.is_some() || column.is_null(row), time.unwrap_or(0.0));
            (file, Span { first: at, last: at, are_times })
        };
        Ok(times(column)?.into_iter().enumerate().map(entry).collect())
    }

    fn merge(a: Span, b: Span) -> Span {
        let are_times = a.are_times && b.are_times;
        Span { first: a.first.min(b.first), last: a.last.max(b.last), are_times }
    }
}

fn is_time(ty: &DataType) -> bool {
    matches!(ty, DataType::Timestamp(..) | DataType::Date32 | DataType::Date64)
}

/// The values that read as times, in any unit that keeps their order.
fn times(column: &ArrayRef) -> Result<Vec<Option<f64>>, ArrowError> {
    let numbers = |it: &ArrayRef| -> Result<Vec<_>, ArrowError> {
        Ok(cast(it, &DataType::Float64)?.as_primitive::<Float64Type>().iter().collect())
    };
    let ticks = |it: &ArrayRef| -> Result<Vec<_>, ArrowError> {
        let ticks = cast(it, &DataType::Int64)?;
        Ok(ticks.as_primitive::<Int64Type>().iter().map(|it| Some(it? as f64)).collect())
    };
    if is_time(column.data_type()) {
        return ticks(column);
    }
    let is_recent = |it: &f64| {
        [1.0, 1e3, 1e6, 1e9].iter().any(|unit| SECONDS.contains(&(it / unit)))
            || [1.0, 1e6].iter().any(|unit| DAYS.contains(&(it / unit)))
    };
    let recent = numbers(column)?.into_iter().map(|it| it.filter(is_recent));
    if !column.data_type().is_string() {
        return Ok(recent.collect());
    }
    let parsed = ticks(&cast(column, &DataType::Timestamp(TimeUnit::Microsecond, None))?)?;
    Ok(recent.zip(parsed).map(|(number, time)| number.or(time)).collect())
}
