//! Names the refreshes that keep some work going. One that only waits for a rerun has no run to show for it.

use std::collections::BTreeSet;

use itertools::Itertools;
use rebundle_client::Client;
use rebundle_model::RunId;

use crate::exit::Exit;
use crate::output::note;

/// Those that share their work are on one line.
pub async fn name_unfinished(client: &Client) -> anyhow::Result<()> {
    let mut named = BTreeSet::new();
    for status in client.refreshes().await?.into_iter().rev() {
        if status.state.has_ended() || status.is_apply || named.contains(&status.run) {
            continue;
        }
        let (id, user) = (&status.run, &status.user);
        let sharers = client.refresh_sharers(id).await?;
        match sharers.iter().join(" ") {
            all if all.is_empty() => note(format_args!("Refresh {id} of {user} has not ended")),
            all => note(format_args!(
                "Refresh {id} of {user} has not ended, and shares its work with {all}"
            )),
        }
        named.extend(sharers);
    }
    Ok(())
}

/// For a refresh that one command has cancelled, as it does `all` these.
pub async fn name_those_left(client: &Client, id: &RunId, all: &[RunId]) -> anyhow::Result<()> {
    let failed = |error| Exit::after_acceptance(error, id, &format!("rebundle cancel {id}"));
    let sharers = client.refresh_sharers(id).await.map_err(failed)?;
    if !sharers.is_empty() && !sharers.iter().any(|it| all.contains(it)) {
        let sharers = sharers.iter().join(" ");
        note(format_args!(
            "Its work goes on for other refreshes; `rebundle cancel {sharers}` stops it"
        ));
    }
    Ok(())
}
