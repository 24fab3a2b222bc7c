//! `query`: a quick look at tables from the terminal.

use std::io;
use std::path::Path;

use rebundle_model::Problem;

use crate::global::Global;
use crate::output::{self, note};

/// The most rows that are shown as a table.
const ROWS_SHOWN: usize = 100;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  rebundle query 'select * from swaps where block_number = 18000000'
  rebundle query 'select pool, count(*) as swaps from swaps group by pool' --csv > pools.csv")]
pub struct QueryArgs {
    /// One SELECT over whole tables. It runs on this machine
    #[arg(allow_hyphen_values = true)]
    sql: String,
    /// Print every row as CSV
    #[arg(long, conflicts_with = "json")]
    csv: bool,
}

pub async fn query(global: &Global, args: QueryArgs) -> anyhow::Result<()> {
    if Path::new(&args.sql).is_file() {
        let hint = format!("write `rebundle query \"$(cat {})\"`", shlex::try_quote(&args.sql)?);
        return Err(Problem::invalid("`query` takes SQL, not a file's name").hint(hint).into());
    }
    let now = rebundle_node::now().wall;
    let answer =
        rebundle_tables::query(&global.client()?.with_live_store().await?, &args.sql, now).await?;
    if args.csv {
        return output::quiet_on_closed_pipe(answer.write_csv(io::stdout()).await);
    }
    if global.json {
        return output::quiet_on_closed_pipe(answer.write_json(io::stdout()).await);
    }
    let preview = answer.preview(ROWS_SHOWN).await?;
    let row = |row: Vec<Option<String>>| row.into_iter().map(|cell| cell.unwrap_or("null".into()));
    output::print(output::table(preview.columns, preview.rows.into_iter().map(row)))?;
    if preview.has_more {
        note(format_args!("These are the first {ROWS_SHOWN} rows. `--csv` or `--json` gives all."));
    }
    Ok(())
}
