//! Says why a command that needs a worker is not getting on.

use std::time::Duration;

use rebundle_client::{Client, Error};
use tokio::time::sleep;

use crate::output::note;

/// It doubles, since a large cluster's list of workers is long.
const PAUSES: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(16));
/// As long as the trial of a slow function takes.
const USUAL_SUBMIT: Duration = Duration::from_secs(10);

/// Awaits a command for which workers check files.
pub async fn on_workers<T>(client: &Client, command: impl Future<Output = T>) -> T {
    explaining(client, Duration::ZERO, command).await
}

/// Awaits a submit or a dry run. It needs workers only to check hashes, or to count an import after
/// an upgrade.
pub async fn on_submit<T>(client: &Client, submit: impl Future<Output = T>) -> T {
    let watch = async {
        let (mut pause, longest) = PAUSES;
        loop {
            sleep(pause).await;
            pause = longest.min(pause * 2);
            if let Some(check) = client.hash_checks().await.ok().and_then(|mut it| it.pop()) {
                let tables =
                    Vec::from_iter(check.tables.iter().map(|it| format!("`{it}`"))).join(", ");
                note(format_args!("Waiting for workers to check the hashes of {tables}"));
                return std::future::pending().await;
            }
        }
    };
    tokio::select! {
        outcome = explaining(client, USUAL_SUBMIT, submit) => outcome,
        never = watch => never,
    }
}

async fn explaining<T>(client: &Client, after: Duration, command: impl Future<Output = T>) -> T {
    let watch = async {
        sleep(after).await;
        let ((mut pause, longest), mut said, mut has_named_outage) = (PAUSES, None, false);
        loop {
            sleep(pause).await;
            pause = longest.min(pause * 2);
            if let Some(cause) = client.take_outage().filter(|_| !has_named_outage) {
                has_named_outage = true;
                note(format_args!("Waiting until workers can read the files, since {cause}"));
            }
            let lacking = match client.workers().await {
                Ok(workers) if !workers.iter().any(|worker| worker.active) => {
                    Some("Waiting for a worker to check the files: none is connected")
                }
                Err(Error::Unreachable { .. }) => {
                    Some("Waiting for a worker to check the files: no scheduler is active")
                }
                Ok(_) | Err(_) => None,
            };
            if let Some(news) = lacking.filter(|_| lacking != said) {
                note(news);
            }
            said = lacking;
        }
    };
    tokio::select! {
        outcome = command => outcome,
        never = watch => never,
    }
}
