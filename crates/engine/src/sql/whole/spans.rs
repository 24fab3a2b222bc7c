//! A table that is too large to index is compared by its files: those whose times a bundle reaches.

use std::sync::Arc;

use datafusion::logical_expr::Expr;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use parquet::file::metadata::RowGroupMetaData;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

use super::table::WholeTable;
use super::witness::fingerprint;
use crate::Fault;

const FOOTERS_AT_ONCE: usize = 32;

/// The first and the last.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Grains(pub i64, pub i64);

impl Grains {
    pub const ALL: Self = Self(i64::MIN, i64::MAX);

    pub fn hull(self, other: Self) -> Self {
        Self(self.0.min(other.0), self.1.max(other.1))
    }
}

pub type GroupGrains = Arc<dyn Fn(&RowGroupMetaData) -> Grains + Send + Sync>;

pub struct Spanned {
    /// The key of its join's side that the grains are of.
    pub key: Expr,
    table: WholeTable,
    grains: GroupGrains,
    /// Each one's fingerprint and grains.
    files: OnceCell<Vec<(u128, Grains)>>,
}

impl Spanned {
    pub fn new(key: Expr, table: WholeTable, grains: GroupGrains) -> Self {
        Self { key, table, grains, files: OnceCell::new() }
    }

    pub async fn digest(&self, wanted: Option<Grains>) -> Result<u128, Fault> {
        let Some(Grains(first, last)) = wanted else { return Ok(0) };
        let each = stream::iter(0..self.table.files().count()).map(|at| self.file(at));
        let files =
            self.files.get_or_try_init(|| each.buffered(FOOTERS_AT_ONCE).try_collect()).await?;
        let reached = files.iter().filter(|(_, its)| its.0 <= last && first <= its.1);
        Ok(reached.map(|it| it.0).fold(0, u128::wrapping_add))
    }

    async fn file(&self, at: usize) -> Result<(u128, Grains), Fault> {
        let (all, grains) = (Arc::new(Mutex::new(Vec::new())), Arc::clone(&self.grains));
        let seen = Arc::clone(&all);
        self.table.visit_groups(at, move |group| seen.lock().push(grains(group))).await?;
        let hull = all.lock().iter().copied().reduce(Grains::hull);
        Ok((fingerprint(&self.table.files().nth(at)), hull.unwrap_or(Grains::ALL)))
    }
}
