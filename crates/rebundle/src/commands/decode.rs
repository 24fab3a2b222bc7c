//! `decode`: writes a model for each event and function of an ABI. It needs no cluster.

use std::fs;
use std::path::{Path, PathBuf};

use itertools::Itertools;
use rebundle_model::api::runs::MAX_FUNCTION_BYTES;
use rebundle_model::schema::Columns;
use rebundle_model::table::TablePin;
use rebundle_model::{Problem, TableName};
use serde::Serialize;

use crate::global::Global;
use crate::output::{counted, note, printable};
use crate::project::checksum;
use crate::project::decoding::{HASH, Sources, models, quoted};
use crate::text_file::read_text;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  rebundle decode factory.json --address 0x5c69bee701ef814a2b6a3edd4b1652cb9cc5aa6f --out models/dex
  rebundle decode pair.json --children-of dex.factory_evt_paircreated.pair --out models/dex --blocks blocks")]
pub struct DecodeArgs {
    /// The first one's name is the contract's. Several are merged, as for a proxy
    #[arg(required = true, value_name = "ABI")]
    abis: Vec<PathBuf>,
    /// The project's folder for the models
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Only this contract's logs and calls; repeat for several [default: those of any address]
    #[arg(long, value_parser = address)]
    address: Vec<String>,
    /// Also those of every address in this column, such as the pairs that a factory has made
    #[arg(long, value_name = "TABLE.COLUMN", value_parser = column)]
    children_of: Option<(String, String)>,
    /// The table of logs
    #[arg(long, value_name = "TABLE", default_value = "logs", value_parser = table)]
    logs: String,
    /// Decode calls too, from this table of traces
    #[arg(long, value_name = "TABLE", value_parser = table)]
    traces: Option<String>,
    /// Add each transaction's sender and recipient, from this table
    #[arg(long, value_name = "TABLE", value_parser = table)]
    transactions: Option<String>,
    /// Add each block's time, from this table
    #[arg(long, value_name = "TABLE", value_parser = table)]
    blocks: Option<String>,
}

#[derive(Default, Serialize)]
struct Decoded {
    written: Vec<PathBuf>,
    /// Those that somebody has edited.
    kept: Vec<PathBuf>,
    /// Why each of the other items has no model.
    left_out: Vec<String>,
}

pub async fn decode(global: &Global, args: DecodeArgs) -> anyhow::Result<()> {
    let DecodeArgs { abis, out, address, children_of, logs, traces, transactions, blocks } = args;
    let stem = |path: &Path| path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
    let read =
        abis.iter().map(|it| Ok::<_, Problem>((stem(it), read_text(it, MAX_FUNCTION_BYTES)?)));
    let files: Vec<_> = read.try_collect()?;
    let (items, left_out): (Vec<_>, _) = rebundle_abi::list(&files)?.into_iter().partition_result();
    let addresses = address.into_iter().unique().collect();
    let transactions_hash = match &transactions {
        Some(table) => own_hash(global, &table.replace('"', "")).await,
        None => HASH,
    };
    let sources =
        Sources { logs, traces, transactions, transactions_hash, blocks, addresses, children_of };
    let models = models(&files[0].0, &items, &sources);
    if models.is_empty() {
        Err(Problem::invalid("the ABI has no event that can be decoded")
            .hint("`--traces TABLE` decodes its functions' calls"))?;
    }
    models.iter().try_for_each(|it| it.0.parse::<TableName>().map(drop))?;
    let cannot =
        |path: &Path, error| Problem::invalid(format!("cannot write {}: {error}", path.display()));
    fs::create_dir_all(&out).map_err(|it| cannot(&out, it))?;
    let mut decoded = Decoded { left_out, ..Decoded::default() };
    for (name, sql) in models {
        let file = out.join(format!("{name}.sql"));
        if file.exists() && !is_as_written(&file) {
            note(format_args!("Kept {}, which has been edited", file.display()));
            decoded.kept.push(file);
        } else {
            fs::write(&file, format!("{}\n{sql}", first_line(&sql)))
                .map_err(|it| cannot(&file, it))?;
            decoded.written.push(file);
        }
    }
    decoded.left_out.iter().for_each(|it| note(format_args!("Left out {}", printable(it))));
    global.show(&decoded, |it| {
        format!("Wrote {} to {}", counted(it.written.len() as u64, "model"), out.display())
    })
}

/// What a `table` of transactions calls their hashes: `hash` in most exports but cryo's. Only the cluster can tell.
/// Without it the name is cryo's, which an apply refuses if it is wrong.
async fn own_hash(global: &Global, table: &str) -> &'static str {
    if global.connection().is_err() {
        return HASH;
    }
    let all = async { global.client()?.tables().await }.await.unwrap_or_else(|error| {
        note(format_args!(
            "warning: cannot see `{table}`, so its hash is taken to be `{HASH}`: {error}"
        ));
        Vec::new()
    });
    let name = table.parse::<TableName>().ok();
    let pins = || all.iter().map(|it| &it.pin);
    // `apply --namespace` may place a bare name anywhere.
    let meant = match pins().find(|it| Some(&it.name) == name.as_ref()) {
        Some(pin) => vec![pin],
        None => pins().filter(|it| it.name.name() == table).collect(),
    };
    let has = |pin: &TablePin, column: &str| match &pin.columns {
        Columns::Imported(all) => all.iter().any(|it| it.name == column),
        Columns::Target(all) => all.iter().any(|it| it.name == column),
    };
    let is_plain = !meant.is_empty() && meant.iter().all(|it| has(it, "hash") && !has(it, HASH));
    if is_plain { "hash" } else { HASH }
}

fn first_line(sql: &str) -> String {
    format!(
        "-- Written by `rebundle decode`, which replaces it until it is edited ({:08x}).",
        checksum(sql)
    )
}

fn is_as_written(file: &Path) -> bool {
    let text = read_text(file, MAX_FUNCTION_BYTES).unwrap_or_default();
    text.split_once('\n').is_some_and(|(first, sql)| first == first_line(sql))
}

fn address(text: &str) -> Result<String, Problem> {
    let bytes = const_hex::decode_to_array::<_, 20>(text);
    bytes
        .map(const_hex::encode_prefixed)
        .map_err(|_| Problem::invalid("an address has 40 hex digits"))
}

/// A bare name stays bare, so that `apply --namespace` can place it.
fn table(text: &str) -> Result<String, Problem> {
    text.parse::<TableName>()?;
    Ok(text.to_ascii_lowercase().split('.').map(quoted).join("."))
}

fn column(text: &str) -> Result<(String, String), Problem> {
    let (name, column) =
        text.rsplit_once('.').ok_or_else(|| Problem::invalid("write TABLE.COLUMN"))?;
    Ok((table(name)?, column.to_owned()))
}
