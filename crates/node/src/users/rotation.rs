//! Replaces the operator's, the schedulers' or the workers' token, while the cluster runs.
//!
//! It takes the keys to the stores, and no token. So a lost token can be replaced, and whoever
//! has stolen one cannot make another.

use rebundle_model::Problem;
use rebundle_model::api::nodes::Role;
use rebundle_model::connection::Secret;
use rebundle_state::notes::Notes;

use super::{Caller, Directory};
use crate::Settings;
use crate::checks::Bucket;

/// The first format whose nodes read the tokens where this release writes them.
pub(crate) const REGISTER_SINCE: u32 = 3;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Holder {
    Operator,
    Scheduler,
    Worker,
}

impl From<Holder> for Caller {
    fn from(holder: Holder) -> Self {
        match holder {
            Holder::Operator => Self::Operator,
            Holder::Scheduler => Self::Scheduler,
            Holder::Worker => Self::Worker,
        }
    }
}

/// Returns a token that works at once. The holder's others go on working.
pub async fn issue(settings: &Settings, holder: Holder) -> anyhow::Result<Secret> {
    Ok(directory(settings).await?.issue(&holder.into()).await?)
}

/// Revokes all but the holder's newest token, and returns how many that was.
pub async fn revoke_old(settings: &Settings, holder: Holder) -> anyhow::Result<usize> {
    match directory(settings).await?.revoke_old(&holder.into()).await? {
        0 => Err(Problem::conflict(
            "nothing was revoked: there is no older token, and the newest stays",
        )
        .hint("to replace it, run `rebundle token new` first")
        .into()),
        revoked => Ok(revoked),
    }
}

/// False while the data bucket lacks a revocation, which a restore of the state could then undo.
pub async fn are_revocations_recorded(settings: &Settings) -> anyhow::Result<bool> {
    Ok(connect(settings, Notes::default())?.has_recorded_revocations().await?)
}

/// False after a restore of a backup that is older than `token`, or than its revocation. The settings
/// are a catalog's.
pub async fn is_known(settings: &Settings, token: &Secret) -> anyhow::Result<bool> {
    let notes = Notes::open(settings, Role::Catalog);
    Ok(connect(settings, notes)?.account(token.expose()).await?.is_some())
}

async fn directory(settings: &Settings) -> anyhow::Result<Directory> {
    let store = rebundle_s3::connect(settings.state_access())?;
    let bucket = Bucket::new(&store, settings.state_access());
    bucket.belongs_to(settings.cluster).await?;
    let is_upgraded = bucket.has_reached_format(REGISTER_SINCE).await?;
    let directory = connect(settings, Notes::default())?;
    let hint = "give `--config` a catalog's or a scheduler's settings, which name the state store";
    directory.analysts().await.map_err(|_| {
        Problem::invalid("cannot read the cluster's tokens with these settings").hint(hint)
    })?;
    if !is_upgraded {
        // Its nodes would never read what this release writes.
        return Err(Problem::conflict("the cluster's state is still that of an older release")
            .hint("use that release's `rebundle token`, or start a catalog of this one first")
            .into());
    }
    Ok(directory)
}

fn connect(settings: &Settings, notes: Notes) -> anyhow::Result<Directory> {
    Ok(Directory::connect(settings.cluster, &settings.store, settings.state_access(), notes)?)
}
