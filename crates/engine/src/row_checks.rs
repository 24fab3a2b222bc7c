//! Tries a table's [checks](rebundle_model::checks) on rows, in a task or in an inspection.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{RecordBatch, new_null_array};
use arrow::datatypes::{FieldRef, SchemaRef};
use itertools::Itertools;
use rebundle_columnar::{conform_keeping_layouts, scan_schema};
use rebundle_digest::RowHasher;
use rebundle_model::Problem;
use rebundle_model::checks::{DROP_HINT, TableChecks};
use rebundle_model::digest::DigestKey;
use rebundle_model::layout::Digest;
use rebundle_model::schema::{Column, Columns};
use rebundle_model::worker_link::Failure;
use uuid::Uuid;

use crate::Fault;
use crate::batches::assemble;
use crate::check::cells;
use crate::fault::failure;
use crate::sql::Condition;

pub type Fingerprints<T> = HashSet<T, foldhash::fast::RandomState>;

/// What [`KeyProof`] takes for a row of one key: in a list that doubles, and then in a set.
const PROOF_BYTES: usize = 32;

pub struct RowChecks {
    /// Each with the cause of its failures.
    conditions: Vec<(Condition, String)>,
    pub keys: Vec<Key>,
}

/// Some columns, whose values are hashed together.
pub struct Key {
    pub schema: SchemaRef,
    pub hasher: RowHasher,
}

impl RowChecks {
    pub fn new(table: &TableChecks) -> Result<Self, Problem> {
        let TableChecks { checks, columns, block_column, now } = table;
        let keys = checks.unique.iter().map(|names| Key::named(names, columns)).try_collect()?;
        let own =
            checks.check.iter().map(|it| (it.clone(), format!("a row fails the check `{it}`")));
        let hashes = checks.hash_keys(block_column).map(|key| {
            let (hash, key) = (&key[0], key.join(","));
            let cause = format!(
                "`{hash}` is null in a row, so the key `{key}` needs `{block_column}` to be checked \
                 across bundles"
            );
            (format!("\"{}\" IS NOT NULL", hash.replace('"', "\"\"")), cause)
        });
        let plan = |(text, cause): (String, String)| match Condition::plan(&text, columns, *now) {
            Ok(condition) => Ok((condition, cause)),
            Err(Problem { message, hint, .. }) => {
                Err(Problem::invalid(format!("the check `{text}` cannot be used: {message}"))
                    .hint(hint.unwrap_or_else(|| "write a condition such as `amount > 0`".into())))
            }
        };
        Ok(Self { conditions: own.chain(hashes).map(plan).try_collect()?, keys })
    }

    /// The columns that its conditions read, some perhaps twice.
    pub fn tested(&self) -> impl Iterator<Item = &FieldRef> {
        self.conditions.iter().flat_map(|(it, _)| it.reads().fields())
    }

    /// The first condition that is not true of one of these rows.
    pub async fn test(&self, rows: &RecordBatch) -> Result<Option<Failure>, Fault> {
        for (condition, cause) in &self.conditions {
            let detail = match condition.first_untrue(select(rows, condition.reads())?).await {
                Ok(None) => continue,
                Ok(Some(row)) => show(rows, row)?,
                Err(error @ Fault::Failed(_)) => error.to_string(),
                Err(fault) => return Err(fault),
            };
            return Ok(Some(failure(cause, &detail)));
        }
        Ok(None)
    }
}

impl Key {
    fn named(names: &[String], columns: &[Column]) -> Result<Self, Problem> {
        let key = names.join(",");
        let column = |name: &String| {
            columns.iter().find(|it| it.name == *name).cloned().ok_or_else(|| {
                Problem::invalid(format!(
                    "the key `{key}` cannot be used: there is no column `{name}`"
                ))
                .hint(format!("name columns of the output; {DROP_HINT}"))
                .suggest(name, columns.iter().map(|it| it.name.clone()))
            })
        };
        if names.is_empty() {
            return Err(Problem::invalid("a key of `unique` has no columns"));
        }
        Self::of(names.iter().unique().map(column).try_collect()?)
    }

    pub fn of(columns: Vec<Column>) -> Result<Self, Problem> {
        let hasher = RowHasher::new(DigestKey(Digest(Uuid::new_v4().as_u128())), &columns);
        Ok(Self { hasher, schema: scan_schema(&Columns::Target(columns))? })
    }

    /// They are equal where `GROUP BY` would put the rows together.
    pub fn hashes(&self, rows: &RecordBatch) -> Result<Vec<u128>, Fault> {
        let (_, columns, _) = select(rows, &self.schema)?.into_parts();
        let columns: Vec<_> = columns.into_iter().map(rebundle_sql::canonical).try_collect()?;
        Ok(self.hasher.hash(&columns))
    }

    pub fn repeated(&self, rows: &RecordBatch, row: usize) -> Result<Failure, Fault> {
        let key = self.schema.fields().iter().map(|it| it.name()).join(",");
        let cause = format!("two rows have the same unique key `{key}`");
        Ok(failure(&cause, &show(rows, row)?))
    }
}

/// Shows cheaply that the rows of one result repeat no key, or leaves that for an inspection to decide.
pub struct KeyProof {
    checks: Arc<RowChecks>,
    /// For each key, 64 bits of each row's hash. None once there are too many rows.
    seen: Option<Vec<Vec<u64>>>,
    most_rows: usize,
}

impl KeyProof {
    /// None if there is no key.
    pub fn new(checks: &Arc<RowChecks>, memory: usize) -> Option<Self> {
        let most_rows = (memory / PROOF_BYTES).checked_div(checks.keys.len())?;
        let seen = Some(vec![Vec::new(); checks.keys.len()]);
        Some(Self { checks: Arc::clone(checks), seen, most_rows })
    }

    pub fn add(&mut self, rows: &RecordBatch) -> Result<(), Fault> {
        self.seen.take_if(|seen| seen[0].len() + rows.num_rows() > self.most_rows);
        for (seen, key) in self.seen.iter_mut().flatten().zip(&self.checks.keys) {
            seen.extend(key.hashes(rows)?.into_iter().map(|it| (it >> 64) as u64 ^ it as u64));
        }
        Ok(())
    }

    /// Whether the keys that were added since the last call surely differ.
    pub fn take(&mut self) -> bool {
        let differ = |seen: Vec<u64>| {
            let mut set = Fingerprints::with_capacity_and_hasher(seen.len(), Default::default());
            seen.into_iter().all(|it| set.insert(it))
        };
        let seen = self.seen.replace(vec![Vec::new(); self.checks.keys.len()]);
        seen.is_some_and(|seen| seen.into_iter().all(differ))
    }
}

/// The `wanted` columns, with bytes and text laid out as they are. One that the rows lack is null.
fn select(rows: &RecordBatch, wanted: &SchemaRef) -> Result<RecordBatch, Fault> {
    if wanted.fields().is_empty() {
        return Ok(assemble(wanted, Vec::new(), rows.num_rows())?);
    }
    let column = |field: &FieldRef| {
        let nulls = || new_null_array(field.data_type(), rows.num_rows());
        (
            field.name().clone(),
            rows.column_by_name(field.name()).map_or_else(nulls, Arc::clone),
            true,
        )
    };
    let found = RecordBatch::try_from_iter_with_nullable(wanted.fields().iter().map(column))?;
    Ok(conform_keeping_layouts(&found, wanted)?)
}

fn show(rows: &RecordBatch, row: usize) -> Result<String, Fault> {
    let cells = rows.schema_ref().fields().iter().zip(cells(rows, row)?);
    let mut cells =
        cells.map(|(field, it)| format!("{} = {}", field.name(), it.as_deref().unwrap_or("null")));
    Ok(cells.join(", "))
}
