//! The scheduler's advice, beside what a command shows in any case.

use std::time::Duration;

use rebundle_client::{Client, Patience, Result};
use rebundle_model::api::advice::Advice;

use crate::output::printable;

const PATIENCE: Duration = Duration::from_secs(2);

/// None unless the answer comes soon, since it needs both the scheduler and the catalog.
pub async fn ask<T>(client: &Client, question: impl AsyncFnOnce(Client) -> Result<T>) -> Option<T> {
    let hasty = Patience { down: Duration::ZERO, takeover: Duration::ZERO };
    tokio::time::timeout(PATIENCE, question(client.clone().with_patience(hasty))).await.ok()?.ok()
}

/// Empty, or a section that starts with a blank line.
pub fn describe(heading: &str, steps: &[Advice]) -> String {
    let lines = steps.iter().map(|Advice { text, command }| {
        let command = command.as_ref().map(|it| format!("\n    {it}")).unwrap_or_default();
        format!("\n  {text}{command}")
    });
    match steps {
        [] => String::new(),
        _ => printable(&format!("\n\n{heading}:{}", String::from_iter(lines))),
    }
}
