//! `token`: the operator replaces their own token, or the nodes'.

use std::net::Ipv4Addr;
use std::path::PathBuf;

use rebundle_model::Problem;
use rebundle_node::NodeArgs;
use rebundle_node::users::rotation::{self, Holder};
use serde_json::json;

use crate::global::Global;
use crate::output::counted;
use crate::up::{left_behind, remember_token};

#[derive(clap::Subcommand)]
#[command(after_help = "\
Examples:
  rebundle token new worker --config cluster/catalog.toml
  rebundle token revoke-old worker --config cluster/catalog.toml")]
pub enum Command {
    /// Print a new token. The old ones go on working
    #[command(after_help = "Example:\n  rebundle token new worker --config cluster/catalog.toml")]
    New(Args),
    /// Revoke all but the newest token, once that is in use everywhere
    #[command(after_help = "\
Example:
  rebundle token revoke-old worker --config cluster/catalog.toml")]
    RevokeOld(Args),
}

#[derive(clap::Args)]
pub struct Args {
    /// Whose token
    holder: Holder,
    /// A catalog's or scheduler's settings file, for its keys to the state store
    #[arg(long, value_name = "FILE", env = "REBUNDLE_CONFIG")]
    config: PathBuf,
}

pub async fn run(global: &Global, command: Command) -> anyhow::Result<()> {
    let (Command::New(Args { holder, config }) | Command::RevokeOld(Args { holder, config })) =
        &command;
    if let Some(folder) = left_behind(config) {
        let message = format!("no `up` of this release is running in {}", folder.display());
        return Err(Problem::conflict(message).hint("start it first").into());
    }
    // As `init` wrote it, the file has a public address and no certificate yet. Nothing listens here.
    let listen = Some((Ipv4Addr::LOCALHOST, 0).into());
    let settings =
        NodeArgs { config: Some(config.clone()), listen, ..NodeArgs::default() }.load()?;
    rebundle_node::logs::init(&settings.log);
    match command {
        Command::New(_) => {
            let token = rotation::issue(&settings, *holder).await?;
            remember_token(config, *holder, &token)?;
            global.show(&json!({ "token": token.expose() }), |_| token.expose().to_owned())
        }
        Command::RevokeOld(_) => {
            let revoked = rotation::revoke_old(&settings, *holder).await?;
            global.show(&json!({ "revoked": revoked }), |_| {
                format!("Revoked {}", counted(revoked as u64, "token"))
            })?;
            super::users::require_recorded(rotation::are_revocations_recorded(&settings).await?)
        }
    }
}
