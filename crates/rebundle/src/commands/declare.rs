//! The command by which a user says of an import what its files cannot show.

use itertools::Itertools;
use rebundle_model::TableName;
use rebundle_model::declarations::{Declarations, Declare};

use super::waiting::on_workers;
use crate::exit::Exit;
use crate::global::Global;
use crate::output;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  rebundle declare logs --complete
  rebundle declare logs_v2 --replaces logs
  rebundle declare prices --stamps extracted_at

A declaration lasts through later imports. `rebundle restore IMPORT` undoes the last one.")]
pub struct Args {
    /// [NAMESPACE.]NAME
    import: TableName,
    /// Its files, present and future, have every row of the blocks that they cover
    #[arg(long)]
    complete: bool,
    /// It is complete, and takes the place of this other import
    #[arg(long, value_name = "OLD")]
    replaces: Option<TableName>,
    /// These describe the extraction, so a later version may have other values in them
    #[arg(long, value_name = "COLUMNS", value_delimiter = ',')]
    stamps: Vec<String>,
    /// The chain that it is of, such as 8453
    #[arg(long, value_name = "ID")]
    chain: Option<String>,
    /// Prune its blocks before this multiple of 1,000. Tables keep what they made from them
    #[arg(long, value_name = "N", value_parser = crate::blocks::parse_block)]
    keep_from: Option<u64>,
    /// The digits in these columns of text are decimal
    #[arg(long, value_name = "COLUMNS", value_delimiter = ',')]
    decimal: Vec<String>,
    /// The files that `table` lists as unverified are undamaged, so runs may read them
    #[arg(long)]
    intact: bool,
}

pub async fn run(global: &Global, args: Args) -> anyhow::Result<()> {
    let Args { import, complete, replaces, stamps, chain, keep_from, decimal, intact } = args;
    let request = Declare {
        complete,
        replaces,
        stamps,
        chain,
        keep_from,
        decimal,
        intact,
        ..Declare::default()
    };
    let client = global.client()?;
    let declared = (on_workers(&client, client.declare(&import, &request)).await)
        .map_err(|error| Exit::asking(error, &format!("rebundle table {import}")))?;
    global.show(&declared, |it| {
        output::fields([("table", import.to_string())].into_iter().chain(facts(it)))
    })
}

/// Each as the option that declares it.
pub fn facts(declared: &Declarations) -> Vec<(&'static str, String)> {
    let Declarations { complete, replaces, stamps, chain, keep_from, decimal, intact } = declared;
    let mut options = Vec::from_iter(complete.then(|| "--complete".to_owned()));
    options.extend(intact.then(|| "--intact".to_owned()));
    options.extend(replaces.values().unique().map(|it| format!("--replaces {it}")));
    options.extend(chain.iter().map(|it| format!("--chain {}", it.0)));
    options.extend(keep_from.map(|it| format!("--keep-from {it}")));
    for (option, columns) in [("stamps", stamps), ("decimal", decimal)] {
        if !columns.is_empty() {
            options.push(format!("--{option} {}", columns.iter().join(",")));
        }
    }
    options.into_iter().map(|it| ("declared", it)).collect()
}
