//! Refuses a `transform` whose output is seen to depend on where its input is cut.
//!
//! One that treats each row alone gives the same rows however a batch is shared out among calls,
//! whatever was called before, and whichever other rows are beside a row.

use std::collections::BTreeSet;
use std::slice::from_ref;
use std::time::Duration;

use arrow::array::RecordBatch;
use rebundle_model::Problem;
use tokio::time::Instant;

use super::digest::{Aspect, Digest};
use super::recut::{copies, pieces};
use super::trials::{MAX_TRIAL_ROWS, PATIENCE, Stop, Trials};
use crate::batches::visible_bytes;
use crate::sample::SAMPLE_BYTES;

/// More than the 1,000 that a "top n" seldom passes.
const COPIES: usize = 2048;
/// What the probes get even if the trials have used all the time.
const PROBE_TIME: Duration = Duration::from_secs(1);
/// Chance alone repeats a difference this often in fewer than one check in a thousand.
const CONFIRMATIONS: usize = 5;

/// What the comparisons so far rest on.
#[derive(Default)]
pub struct Evidence {
    /// Rows of output.
    pub rows: u64,
    /// The batch that gave most of them, and its output.
    richest: Option<(RecordBatch, Digest)>,
}

/// How the pieces differ from the whole, besides being pieces.
#[derive(Clone, Copy, PartialEq)]
enum Test {
    /// They come after it, so that what one call leaves for the next shows.
    Again,
    /// They come to a newly loaded function, or it would answer from what it remembers.
    Afresh,
    /// As `Afresh`, and the whole is copies of one row.
    Copies,
}

impl Trials<'_> {
    /// Compares the output for a `batch` with that for its pieces.
    pub(super) async fn compare(&mut self, batch: RecordBatch, whole: Digest) -> Result<(), Stop> {
        self.judge(&batch, &whole, Test::Again, None).await?;
        let Evidence { rows, richest } = &mut self.evidence;
        *rows += whole.rows();
        if whole.rows() > richest.as_ref().map_or(0, |(_, most)| most.rows()) {
            *richest = Some((batch, whole));
        }
        Ok(())
    }

    /// Looks for what the sample's own rows did not show.
    pub(super) async fn probe(&mut self, block_column: &str, until: Instant) -> Result<(), Stop> {
        let Some((batch, whole)) = self.evidence.richest.take() else { return Ok(()) };
        let until = Some(until.max(Instant::now() + PROBE_TIME));
        let row = self.wanted_row(&batch, until).await?;
        let one = batch.slice(row, 1);
        let output = self.digest(from_ref(&one), until).await?.rows();
        let fitting = (SAMPLE_BYTES / visible_bytes(&one).max(1))
            .min((MAX_TRIAL_ROWS / output.max(1)) as usize);
        let many = copies(&batch, row, COPIES.min(fitting), block_column)?;
        let together = self.digest(from_ref(&many), until).await?;
        self.judge(&many, &together, Test::Copies, until).await?;
        self.judge(&batch, &whole, Test::Afresh, until).await
    }

    /// A row that gives output, of a batch that does.
    async fn wanted_row(
        &mut self,
        batch: &RecordBatch,
        until: Option<Instant>,
    ) -> Result<usize, Stop> {
        // It starts small, since most functions want one of the first few rows.
        let (mut among, mut rows) = (0..batch.num_rows(), 1);
        while among.len() > 1 {
            rows = rows.min(among.len() / 2);
            match self.digest(&[batch.slice(among.start, rows)], until).await?.rows() {
                0 => among.start += rows,
                _ => among.end = among.start + rows,
            }
            rows *= 4;
        }
        Ok(among.start)
    }

    async fn judge(
        &mut self,
        batch: &RecordBatch,
        whole: &Digest,
        test: Test,
        until: Option<Instant>,
    ) -> Result<(), Stop> {
        let cut = pieces(batch)?;
        if whole.differences(&self.in_pieces(&cut, test, until).await?).is_empty() {
            return Ok(());
        }
        self.confirm(batch, &cut, test).await
    }

    async fn in_pieces(
        &mut self,
        cut: &[RecordBatch],
        test: Test,
        until: Option<Instant>,
    ) -> Result<Digest, Stop> {
        if test != Test::Again {
            self.reload(until).await?;
        }
        self.digest(cut, until).await
    }

    /// Refuses the function if the difference comes from the cuts, and not from chance or a clock.
    /// Those also make two newly loaded copies of it differ, whereas a running total does not.
    async fn confirm(
        &mut self,
        batch: &RecordBatch,
        cut: &[RecordBatch],
        test: Test,
    ) -> Result<(), Stop> {
        let until = Some(Instant::now() + PATIENCE);
        let mut both = async || {
            self.reload(until).await?;
            let whole = self.digest(from_ref(batch), until).await?;
            Ok::<_, Stop>((whole, self.in_pieces(cut, test, until).await?))
        };
        let (whole, in_pieces) = both().await?;
        let mut differences = whole.differences(&in_pieces);
        for _ in 0..CONFIRMATIONS {
            if differences.is_empty() {
                break;
            }
            let Ok((again, again_in_pieces)) = both().await else { break };
            let unsteady = &whole.differences(&again) | &in_pieces.differences(&again_in_pieces);
            differences = &differences - &unsteady;
            if unsteady.contains(&Aspect::RowCount) {
                differences.clear();
            }
        }
        if differences.is_empty() {
            return Ok(());
        }
        let given = match test {
            Test::Again | Test::Afresh => "a sample",
            Test::Copies => "a batch of rows that are all alike",
        };
        let counts = (whole.rows(), in_pieces.rows());
        Err(Stop::Refused(refusal(given, &differences, counts, &self.function.program.keywords)))
    }
}

fn refusal(
    given: &str,
    differences: &BTreeSet<Aspect>,
    (whole, in_pieces): (u64, u64),
    keywords: &[String],
) -> Problem {
    let how = match differences.first() {
        Some(Aspect::RowCount) => format!("the number of rows went from {whole} to {in_pieces}"),
        Some(Aspect::Column(name)) => format!("the values of `{name}` changed"),
        Some(Aspect::Rows) | None => "its values moved to other rows".to_owned(),
    };
    Problem::invalid(format!(
        "the output of `transform` depends on where its batches are cut: when {given} was \
         given again in pieces, {how}"
    ))
    .hint(format!(
        "`transform` must treat each row alone; to group, number or compare rows, write \
         `def transform_bundle({})`, which reads a whole bundle",
        keywords.join(", ")
    ))
}
