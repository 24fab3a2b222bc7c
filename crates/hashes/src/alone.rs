//! The whole check with one worker and no catalog, so that nothing is remembered.

use async_trait::async_trait;
use futures::executor::block_on;
use parking_lot::Mutex;
use rebundle_model::hash_keys::{HashColumn, HashQuestion, IndexPart, Segment};
use rebundle_model::inspection::Question;
use rebundle_model::inspection_link::Encoded;
use rebundle_model::table::{SourceFile, TablePin};

use crate::{Desk, Result, columns, compare_columns, judge};

/// Answers as [`judge`] does. Takes the files of each source, and leaves its segments in the store.
pub fn check_alone(
    question: &HashQuestion,
    files: Vec<Vec<SourceFile>>,
    inspect: impl FnMut(Encoded) -> Result<Encoded> + Send,
) -> Result<bool> {
    let desk = Alone { sources: &question.function.sources, files, inspect: Mutex::new(inspect) };
    let found = block_on(compare_columns(&desk, &columns(question), None))?;
    block_on(judge(&desk, question, &found.repeats))
}

struct Alone<'a, F> {
    sources: &'a [TablePin],
    files: Vec<Vec<SourceFile>>,
    inspect: Mutex<F>,
}

#[async_trait]
impl<F: FnMut(Encoded) -> Result<Encoded> + Send> Desk for Alone<'_, F> {
    async fn ask<Q: Question>(&self, question: Q) -> Result<Q::Facts> {
        self.inspect.lock()(Encoded::new(&question.into()))?.decode()
    }

    async fn files(&self, source: &TablePin) -> Result<Vec<SourceFile>> {
        let at = self.sources.iter().position(|it| it == source);
        Ok(self.files[at.expect("only the function's sources are listed")].clone())
    }

    async fn index(&self, _: &HashColumn) -> Result<Vec<IndexPart>> {
        Ok(Vec::new())
    }

    async fn add(&self, _: &HashColumn, _: &IndexPart) -> Result<()> {
        Ok(())
    }

    async fn remove(&self, _: &HashColumn, _: &IndexPart) -> Result<()> {
        Ok(())
    }

    async fn replace(&self, _: &HashColumn, _: &[IndexPart], _: &IndexPart) -> Result<()> {
        Ok(())
    }

    async fn delete(&self, _: &[Segment]) -> Result<()> {
        Ok(())
    }
}
