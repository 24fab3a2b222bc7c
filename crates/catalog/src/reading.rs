//! Has a worker read files for one run's commits, so that a slow file holds up no other.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use rebundle_catalog_core::Sighting;
use rebundle_model::inspection::{Question, Subject};
use rebundle_model::inspection_link::Asker;
use rebundle_model::{Problem, ProblemKind, RunId};

use crate::inspector::Inspector;

/// Files that take longer give up their place on the worker.
const SLOW_FILE: Duration = Duration::from_secs(3);

/// It is asked for when the first of its files turns out to need it.
type Inspection<F> = Shared<BoxFuture<'static, Result<Arc<BTreeMap<String, F>>, Problem>>>;

#[derive(Clone)]
pub struct Reading<F> {
    first: Inspection<F>,
    /// Of the files that the first left out.
    rest: Inspection<F>,
}

impl<F: Clone + Send + Sync + 'static> Reading<F> {
    /// `question` takes the files, and its patience.
    pub fn new<S: Subject, Q: Question<Facts = BTreeMap<String, F>>>(
        inspector: &Inspector,
        run: &RunId,
        mut files: Vec<S>,
        question: impl Fn(Vec<S>, Option<Duration>) -> Q + Send + 'static,
    ) -> Self {
        let ask = |inspector: Inspector, asker: Asker, question: Q| async move {
            inspector.ask(asker, question).await.map(Arc::new)
        };
        let hasty = question(files.clone(), Some(SLOW_FILE));
        let first = ask(inspector.clone(), Asker::Run(run.clone()), hasty).boxed().shared();
        let (inspector, earlier) = (inspector.clone(), first.clone());
        let rest = async move {
            let known = earlier.await?;
            files.retain(|file| !known.contains_key(file.key()));
            let patient = question(files, None);
            ask(inspector, Asker::SlowFiles, patient).await
        };
        Self { first, rest: rest.boxed().shared() }
    }

    /// The fact about one file, or else what its commit is to make of the failure.
    pub async fn of(self, key: &str) -> Result<F, Sighting> {
        let failed = |problem: Problem| {
            tracing::warn!(key, %problem, "cannot read a file for a commit");
            match problem.kind {
                ProblemKind::Unavailable => Sighting::StoreError,
                _ => Sighting::Refused(problem.message),
            }
        };
        match self.first.await.map_err(failed)?.get(key) {
            Some(fact) => Ok(fact.clone()),
            None => Ok(self.rest.await.map_err(failed)?[key].clone()),
        }
    }
}
