//! `query`: a quick look at tables from the terminal.

use std::io::{self, Read};
use std::path::{Path, PathBuf};

use rebundle_model::Problem;
use rebundle_model::plan::{Dialect, Function, Language};

use crate::global::Global;
use crate::output::{self, note};
use crate::text_file::{dialect, read_abis};

/// The most rows that are shown as a table.
const ROWS_SHOWN: usize = 100;
const MAX_SQL_BYTES: u64 = 64 << 20;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  rebundle query 'select * from swaps where block_number = 18000000'
  rebundle query 'select pool, count(*) as swaps from swaps group by pool' --csv > pools.csv
  rebundle query 'select * from swaps where amount0 > 0' --out buys.parquet")]
pub struct QueryArgs {
    /// One SELECT over whole tables, or `-` to read it from standard input. It runs on this machine
    #[arg(allow_hyphen_values = true)]
    sql: String,
    /// An ABI JSON file, which SQL refers to by its name without the extension; repeat for several
    #[arg(long, value_name = "FILE")]
    abi: Vec<PathBuf>,
    /// Whose rules the SQL follows: default, or trino with Dune's additions
    #[arg(long, value_name = "NAME", default_value_t, value_parser = dialect)]
    dialect: Dialect,
    /// Print every row as CSV
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    /// Write every row to this Parquet file, replacing it
    #[arg(long, value_name = "FILE.parquet", conflicts_with = "csv")]
    out: Option<PathBuf>,
    /// Join or group the rows of tables although they are on different forks
    #[arg(long)]
    allow_other_chain: bool,
}

pub async fn query(global: &Global, mut args: QueryArgs) -> anyhow::Result<()> {
    if args.sql == "-" {
        args.sql = read_sql()?;
    } else if Path::new(&args.sql).is_file() {
        let hint = format!("write `rebundle query \"$(cat {})\"`", shlex::try_quote(&args.sql)?);
        return Err(Problem::invalid("`query` takes SQL, not a file's name").hint(hint).into());
    }
    let is_parquet =
        |path: &&PathBuf| path.extension().is_some_and(|it| it.eq_ignore_ascii_case("parquet"));
    if let Some(path) = args.out.as_ref().filter(|path| !is_parquet(path)) {
        let problem = Problem::invalid(format!("`--out` writes Parquet, not {}", path.display()));
        return Err(problem.hint("end the name in `.parquet`, or write `--csv > FILE`").into());
    }
    let now = rebundle_node::now().wall;
    let (abis, dialect) = (read_abis(&args.abi)?, args.dialect);
    let query = Function { abis, dialect, ..Function::new(Language::Sql, args.sql) };
    let client = global.client()?.with_live_store().await?;
    let answer = rebundle_tables::query(
        &client,
        &query,
        now,
        args.allow_other_chain,
        rebundle_engine::run_frugally,
    )
    .await?;
    if let Some(path) = &args.out {
        let rows = answer.write_parquet(path).await?;
        if global.json {
            return output::print_json(&serde_json::json!({ "rows": rows }));
        }
        note(format_args!("Wrote {} to {}", output::counted(rows, "row"), path.display()));
        return Ok(());
    }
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

fn read_sql() -> Result<String, Problem> {
    let sql = io::read_to_string(io::stdin().take(MAX_SQL_BYTES + 1))
        .map_err(|error| Problem::invalid(format!("cannot read the query: {error}")))?;
    if sql.len() as u64 > MAX_SQL_BYTES {
        let limit = output::size(MAX_SQL_BYTES);
        return Err(Problem::invalid(format!("the query is larger than the limit of {limit}")));
    }
    Ok(sql)
}
