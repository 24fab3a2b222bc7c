//! Has workers read the values of exports, as the core's [`likeness`] plans it.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use rebundle_catalog_core::Result;
use rebundle_catalog_core::likeness::{self, Move};
use rebundle_model::inspection_link::Asker;
use rebundle_model::{Problem, ProblemKind};

use crate::{Shared, stored};

const QUESTIONS_AT_ONCE: usize = 128;

/// Records whatever can be found out about these `moves`.
pub async fn settle(shared: &Shared, moves: BTreeSet<Move>) -> Result<()> {
    let moves = Arc::new(moves);
    let own = moves.clone();
    let questions = stored::read(&shared.state, move |it| likeness::questions(it, &own)).await?;
    let record = |(question, subjects): (_, likeness::Subjects)| async move {
        let found = unless_failed(shared.inspector.ask(Asker::Upkeep, question).await)?;
        shared.inbox.commands(Vec::from_iter(found.map(|it| subjects.command(it)))).await
    };
    stream::iter(questions).map(Ok).try_for_each_concurrent(QUESTIONS_AT_ONCE, record).await?;
    let last = stored::read(&shared.state, move |it| likeness::conclusion(it, &moves)).await?;
    shared.inbox.command(last).await.map(drop)
}

/// Only an outage is worth another try.
fn unless_failed<T>(answer: Result<T>) -> Result<Option<T>> {
    match answer {
        Ok(facts) => Ok(Some(facts)),
        Err(outage @ Problem { kind: ProblemKind::Unavailable, .. }) => Err(outage),
        Err(problem) => {
            tracing::warn!(%problem, "cannot read an export's values");
            Ok(None)
        }
    }
}
