//! A query first runs on all cores, with joins that cannot spill. If memory runs out, it starts again.

use datafusion::error::{DataFusionError, Result};
use datafusion::execution::SendableRecordBatchStream;
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::{StreamExt, stream};
use rebundle_model::Problem;
use rebundle_sql::any_node;

/// Rows that have been given cannot be taken back, and one thread may give some while another still
/// builds its join. So this many wait.
const HELD_ROWS: usize = 1 << 16;
const HELD_BYTES: usize = 256 << 20;

/// Whether it has operators that hold rows.
pub fn may_outgrow(plan: &LogicalPlan) -> bool {
    use LogicalPlan::{Aggregate, AsOfJoin, Join, Sort, Window};
    any_node(plan, |it| matches!(it, Aggregate(_) | AsOfJoin(_) | Join(_) | Sort(_) | Window(_)))
}

/// The rows of the `first` try, or those of the `second` if that runs out of memory before it has many.
pub async fn or_else<F: Future<Output = Result<SendableRecordBatchStream>>>(
    mut first: SendableRecordBatchStream,
    second: impl FnOnce() -> F,
) -> Result<SendableRecordBatchStream> {
    let (schema, mut held, mut rows, mut bytes) = (first.schema(), Vec::new(), 0, 0);
    while rows < HELD_ROWS && bytes < HELD_BYTES {
        match first.next().await {
            Some(Ok(batch)) => {
                (rows, bytes) = (rows + batch.num_rows(), bytes + batch.get_array_memory_size());
                held.push(Ok(batch));
            }
            Some(Err(error)) if is_for_memory(&error) => {
                drop((first, held));
                return second().await;
            }
            ended => {
                held.extend(ended);
                return Ok(Box::pin(RecordBatchStreamAdapter::new(schema, stream::iter(held))));
            }
        }
    }
    Ok(Box::pin(RecordBatchStreamAdapter::new(schema, stream::iter(held).chain(first))))
}

fn is_for_memory(error: &DataFusionError) -> bool {
    matches!(error.find_root(), DataFusionError::ResourcesExhausted(_))
}

pub fn problem(error: DataFusionError) -> Problem {
    if let DataFusionError::IoError(error) = error.find_root() {
        let folder = std::env::temp_dir();
        return Problem::invalid(format!(
            "the query cannot spill to {}: {error}",
            folder.display()
        ))
        .hint("set TMPDIR to a folder with more room, or ask for fewer blocks at a time");
    }
    if !is_for_memory(&error) {
        return rebundle_sql::problem(error);
    }
    let (memory, detail) = (super::QUERY_MEMORY_BYTES >> 30, error.find_root().message());
    Problem::invalid(format!("the query needs more than its {memory} GiB of memory: {detail}"))
        .hint("ask for fewer blocks at a time, or write its rows into a table with a run")
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Int64Array, RecordBatch};
    use datafusion::common::resources_err;
    use futures::TryStreamExt;

    use super::*;

    /// So many `rows`, after which memory may run out.
    fn try_of(rows: usize, runs_out: bool) -> SendableRecordBatchStream {
        let values: ArrayRef = Arc::new(Int64Array::from_value(1, rows));
        let batch = RecordBatch::try_from_iter([("n", values)]).unwrap();
        let (schema, end) = (batch.schema(), runs_out.then(|| resources_err!("a join is full")));
        let batches = stream::iter([Ok(batch)].into_iter().chain(end));
        Box::pin(RecordBatchStreamAdapter::new(schema, batches))
    }

    async fn rows(first: SendableRecordBatchStream) -> Result<usize> {
        let rows = or_else(first, || async { Ok(try_of(7, false)) }).await?;
        rows.try_fold(0, async |all, batch| Ok(all + batch.num_rows())).await
    }

    #[test]
    fn a_full_disk_is_not_blamed_on_the_sql() {
        let full = problem(std::io::Error::from(std::io::ErrorKind::StorageFull).into());
        assert!(full.message.contains("cannot spill") && full.hint.unwrap().contains("TMPDIR"));
    }

    #[tokio::test]
    async fn a_query_starts_again_only_if_it_has_given_no_row() {
        assert_eq!(rows(try_of(3, false)).await.unwrap(), 3);
        assert_eq!(rows(try_of(HELD_ROWS, false)).await.unwrap(), HELD_ROWS);
        assert_eq!(rows(try_of(3, true)).await.unwrap(), 7);
        let late = problem(rows(try_of(HELD_ROWS, true)).await.unwrap_err());
        assert!(late.message.contains("4 GiB of memory: a join is full") && late.hint.is_some());
    }
}
