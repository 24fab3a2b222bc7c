//! `import --follow`: imports what appears in a folder, until it is stopped or refused.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use rebundle_client::Client;
use rebundle_model::api::refresh::{RefreshRequest, TableState};
use rebundle_model::api::revisions::CHANGED_MEANWHILE;
use rebundle_model::api::runs::RunState;
use rebundle_model::table::TableVersion;
use rebundle_model::{RunId, TableName, list_ranges};
use rebundle_tables::{Follower, ImportOptions, Imported};
use tokio::time::sleep;

use super::files::Bar;
use super::submit::new_id;
use crate::exit::{self, Code};
use crate::global::Global;
use crate::output::{counted, note, printable};

/// After a refresh that has failed, unless an import comes sooner.
const REFRESH_AGAIN_AFTER: Duration = Duration::from_mins(1);

#[derive(clap::Args)]
pub struct FollowingArgs {
    /// Stay, and import the files that are or appear there, reorgs included. They need block hashes
    #[arg(long, conflicts_with_all = ["lookup", "append", "replace", "from_block", "blocks"])]
    pub follow: bool,
    /// How often to look for files
    #[arg(long, value_name = "TIME", default_value = "10s", requires = "follow", value_parser = humantime::parse_duration)]
    every: Duration,
    /// Refresh all that is made from the source, at the start and after each import
    #[arg(long, requires = "follow")]
    refresh: bool,
}

pub async fn follow(
    global: &Global,
    table: TableName,
    options: ImportOptions,
    args: FollowingArgs,
) -> anyhow::Result<()> {
    let (mut follower, mut below) =
        (Follower::new(table.clone(), options.clone()), Below::default());
    note(format_args!("Following {} into {table}", options.location));
    let (mut said, mut last_failure, first) = (BTreeSet::new(), None, global.client()?);
    loop {
        let round = async {
            // A local cluster that comes back has other addresses.
            let client =
                global.client().unwrap_or_else(|_| first.clone()).with_live_store().await?;
            let mut look = follower.look(&client, &Bar::new()).await?;
            if let Some(imported) = &look.imported {
                global.show(imported, |it| describe(&table, it))?;
            }
            let version =
                look.imported.as_ref().map(|it| it.table.pin.version).or(follower.version());
            if let Some(version) = version.filter(|_| args.refresh) {
                below.keep_fresh(&client, (&table, version)).await?;
                look.remarks.extend(below.blocked.clone());
            }
            anyhow::Ok(look)
        };
        let (remarks, is_done) = match round.await {
            Ok(look) => {
                last_failure = None;
                (look.remarks, !look.has_more)
            }
            Err(error) => {
                let failure = Some((format!("{error:#}"), follower.version()));
                // A file or the source may have changed under it, so a refusal counts only when it comes again.
                let is_lost_race = error.to_string().contains(CHANGED_MEANWHILE);
                if exit::code_of(&error) == Code::Invalid
                    && failure == last_failure
                    && !is_lost_race
                {
                    return Err(error);
                }
                let remark = format!("Trying again: {error:#}");
                last_failure = failure;
                (said.iter().cloned().chain([remark]).collect(), true)
            }
        };
        remarks.difference(&said).for_each(|it| note(printable(it)));
        said = remarks;
        if is_done {
            sleep(args.every).await;
        }
    }
}

fn describe(table: &TableName, imported: &Imported) -> String {
    let reorg = match imported.retracted.is_empty() {
        true => String::new(),
        false => format!(", after a reorg of blocks {}", list_ranges(imported.retracted.ranges())),
    };
    format!("Imported {table}: {}{reorg}", counted(imported.table.rows, "row"))
}

/// The refreshes of the tables below a source.
#[derive(Default)]
struct Below {
    unfinished: Option<RunId>,
    /// The source's, when the last one began.
    version: Option<TableVersion>,
    failed_at: Option<Instant>,
    blocked: Vec<String>,
}

impl Below {
    async fn keep_fresh(
        &mut self,
        client: &Client,
        (table, version): (&TableName, TableVersion),
    ) -> anyhow::Result<()> {
        let is_behind = self.version != Some(version);
        if let Some(id) = self.unfinished.take() {
            let status = client.refresh_status(&id, 0).await?;
            let tables = &status.progress.tables;
            if status.state.has_ended() {
                let causes = tables.iter().filter_map(|it| {
                    Some(format!("{} is blocked: {}", it.table, it.blocked_by.as_ref()?))
                });
                self.blocked = causes
                    .chain(status.error.map(|it| format!("A refresh has failed: {it}")))
                    .collect();
                self.failed_at = (status.state != RunState::Done).then(Instant::now);
            } else if is_behind
                && !tables.is_empty()
                && tables.iter().all(|it| it.state != TableState::Running)
            {
                // It waits for somebody's run in one table, which must not keep the new blocks from the others.
                client.cancel_refresh(&id).await?;
            } else {
                self.unfinished = Some(id);
                return Ok(());
            }
        }
        if is_behind || self.failed_at.is_some_and(|it| it.elapsed() > REFRESH_AGAIN_AFTER) {
            let id = new_id(&format!("follow-{}", table.name()));
            let request = RefreshRequest {
                tables: vec![table.clone()],
                downstream: true,
                ..RefreshRequest::default()
            };
            client.refresh(&id, &request).await?;
            (self.unfinished, self.version, self.failed_at) = (Some(id), Some(version), None);
        }
        Ok(())
    }
}
