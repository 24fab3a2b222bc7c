//! Tells the catalog of the tables' files that workers could not read, so that no rerun keeps them.

use rebundle_model::api::damage::Recheck;
use rebundle_model::connection::Secret;
use rebundle_model::worker_link::{Ending, Failure, Report, ToScheduler};
use rebundle_node::http::Catalogs;
use tokio::sync::mpsc;

/// Past this, reports are dropped. `verify` finds every damaged file.
const REPORTS_WAITING: usize = 1024;

#[derive(Clone)]
pub struct DamageReports(mpsc::Sender<Recheck>);

impl DamageReports {
    pub fn start(catalogs: Catalogs, token: Secret) -> Self {
        let (sender, mut reports) = mpsc::channel(REPORTS_WAITING);
        tokio::spawn(async move {
            while let Some(report) = reports.recv().await {
                if let Err(problem) = catalogs.recheck(&report, &token).await {
                    tracing::warn!(%problem, files = ?report.files, "cannot report damaged files");
                }
            }
        });
        Self(sender)
    }

    pub fn notice(&self, message: &ToScheduler) {
        if let ToScheduler::Report(Report::Ended { ending: Ending::Failed(failure), .. }) = message
            && let Failure { detail: Some(detail), .. } = failure
            && let Some(report) = Recheck::of_files_in(detail)
        {
            let _dropped_if_full = self.0.try_send(report);
        }
    }
}
