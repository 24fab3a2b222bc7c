//! What an alert needs to know of each table: its last block, and how its last refresh has ended.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use rebundle_model::{Problem, TableName};
use rebundle_node::{Node, State};
use rebundle_scheduler_core::refresh::outcomes::{self, Outcome};

use crate::submit::Submitter;

const EVERY: Duration = Duration::from_secs(10);

type ByTable = Family<[(&'static str, String); 1], Gauge>;

#[derive(Clone, Default)]
struct Metrics {
    last_block: ByTable,
    blocked: ByTable,
    last_refresh: ByTable,
}

pub async fn keep_current(node: Node, state: State, submitter: Arc<Submitter>) {
    let metrics = Metrics::default();
    node.metrics(|registry| {
        let Metrics { last_block, blocked, last_refresh } = metrics.clone();
        registry.register("table_last_block", "The last block that a table has", last_block);
        registry.register(
            "table_blocked",
            "1 if the last refresh to end found it blocked",
            blocked,
        );
        let help = "When a refresh last left it fresh, in Unix time";
        registry.register("table_last_refresh_seconds", help, last_refresh);
    });
    let mut shown = Vec::new();
    loop {
        tokio::time::sleep(EVERY).await;
        match metrics.update(&state, &submitter, &shown).await {
            Ok(now) => shown = now,
            Err(problem) => tracing::debug!(%problem, "the tables' metrics stay as they were"),
        }
    }
}

impl Metrics {
    /// Takes the tables that are `shown`, and gives those that are now.
    async fn update(
        &self,
        state: &State,
        submitter: &Submitter,
        shown: &[TableName],
    ) -> Result<Vec<TableName>, Problem> {
        let ends = BTreeMap::from_iter(submitter.ends_of_tables().await?);
        let records = state.scan(outcomes::ALL).await?;
        let label = |table: &TableName| [("table", table.to_string())];
        for gone in shown.iter().filter(|it| !ends.contains_key(it)) {
            [&self.last_block, &self.blocked, &self.last_refresh]
                .iter()
                .for_each(|it| _ = it.remove(&label(gone)));
        }
        for (table, end) in ends.iter().filter(|it| *it.1 > 0) {
            self.last_block.get_or_create(&label(table)).set(*end as i64 - 1);
        }
        let known = records.iter().filter_map(|it| Outcome::decode(it).ok());
        // A table's last blocked end sorts before its last fresh one.
        let mut blocked_at = BTreeMap::new();
        for Outcome { table, is_blocked, at, .. } in known.filter(|it| ends.contains_key(&it.table))
        {
            let is_last = blocked_at.get(&table).is_none_or(|it| *it <= at);
            self.blocked.get_or_create(&label(&table)).set(i64::from(is_blocked || !is_last));
            if is_blocked {
                blocked_at.insert(table, at);
            } else {
                self.last_refresh.get_or_create(&label(&table)).set((at.0 / 1000) as i64);
            }
        }
        Ok(ends.into_keys().collect())
    }
}
