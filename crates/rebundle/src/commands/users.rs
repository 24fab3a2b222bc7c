//! `user`: the operator adds, lists and revokes analysts.

use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use rebundle_model::api::users::{NewUser, NewUserFlags, TablePattern, User};
use rebundle_model::{Problem, UserName};
use serde_json::json;

use crate::exit::{Code, Exit};
use crate::global::Global;
use crate::output;
use crate::up::write_private;

#[derive(clap::Subcommand)]
#[command(after_help = "\
Examples:
  rebundle user add dex-team --write 'dex.*' --write swaps --out dex-team.json
  rebundle user revoke dex-team")]
pub enum Command {
    /// Add an analyst, and write their connection file
    #[command(after_help = "Example:\n  rebundle user add ada --write 'dex_*' --write swaps")]
    Add {
        name: UserName,
        /// A table that they may write, or a pattern such as `dex_*`; repeat for several. They can read all
        #[arg(long, value_name = "TABLE")]
        write: Vec<TablePattern>,
        /// Where to write the file, which holds their token [default: NAME.json]
        #[arg(long, value_name = "FILE")]
        out: Option<PathBuf>,
        /// Let their reads bypass the catalogs. Except under `up`, they get the store's shared key, which revoking does not end
        #[arg(long)]
        direct: bool,
    },
    /// List analysts, and the tables that each may write
    #[command(after_help = "Example:\n  rebundle user list")]
    List,
    /// End an analyst's token and store keys
    #[command(after_help = "Example:\n  rebundle user revoke ada")]
    Revoke { name: UserName },
}

pub async fn run(global: &Global, command: Command) -> anyhow::Result<()> {
    let client = global.client()?;
    let unknown = |error| Exit::asking(error, "rebundle user list");
    match command {
        Command::Add { name, write, out, direct } => {
            let path = out.unwrap_or_else(|| format!("{name}.json").into());
            // The token is told only once, so there must be somewhere to put it before asking.
            claim(&path)?;
            let user = NewUser { name: name.clone(), writable: write };
            let added = client.add_user(&user, NewUserFlags { direct }).await;
            if added.is_err() {
                std::fs::remove_file(&path)?;
            }
            write_private(&path, &serde_json::to_string_pretty(&added.map_err(unknown)?)?)?;
            let path = path.to_string_lossy();
            global.show(&json!({ "user": name, "cluster": path }), |_| {
                format!("Added {name}. Give them {path}, for `--cluster` or REBUNDLE_CLUSTER")
            })
        }
        Command::List => global.show(&client.users().await?, |users| {
            output::table(["USER", "ADDED", "READS", "MAY WRITE"], users.iter().map(row))
        }),
        Command::Revoke { name } => {
            let user = client.revoke_user(&name).await.map_err(unknown)?;
            global.show(&user, |_| format!("Revoked {name}"))?;
            if !user.shared_key {
                return require_recorded(!user.unrecorded);
            }
            let message = format!("{name} can still read every table with the store's shared key");
            let hint = "replace `read_only_store`, in the store and in the catalogs' settings. Under \
                        `up`, change `read_only_secret_key` in up.json while it is stopped";
            Err(Exit::new(Code::Failed, message, hint).into())
        }
    }
}

pub fn require_recorded(is_recorded: bool) -> anyhow::Result<()> {
    let message =
        "the data bucket takes no writes, so a restore of the state could undo this revocation";
    let hint =
        "the nodes record it once the bucket is back; after a restore before that, revoke again";
    if is_recorded { Ok(()) } else { Err(Exit::new(Code::Failed, message, hint).into()) }
}

fn claim(path: &Path) -> Result<File, Problem> {
    File::options().write(true).create_new(true).mode(0o600).open(path).map_err(|error| {
        Problem::invalid(format!("cannot create {}: {error}", path.display()))
            .hint("name a new file with `--out`")
    })
}

fn row(user: &User) -> [String; 4] {
    let writable: Vec<_> = user.writable.iter().map(ToString::to_string).collect();
    let reads = match (user.direct, user.shared_key) {
        (_, true) => "with the shared key",
        (true, false) => "directly",
        (false, false) => "through a catalog",
    };
    [user.name.to_string(), output::local_time(user.created), reads.into(), writable.join(" ")]
}
