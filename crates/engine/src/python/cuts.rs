//! Refuses a `transform` whose output is seen to depend on which blocks share a batch.
//!
//! Called for each block, it would start over in each, which its author may not expect. And the
//! bounds of the batches that `BATCH_ROWS` asks for mean nothing.

use std::collections::BTreeSet;
use std::slice::from_ref;
use std::time::Duration;

use arrow::array::RecordBatch;
use rebundle_model::Problem;
use tokio::time::Instant;

use super::digest::{Aspect, Digest};
use super::recut::copies;
use super::trials::{PATIENCE, Stop, Trials};
use crate::task::census;

/// What the probe gets even if the trials have used all the time.
const PROBE_TIME: Duration = Duration::from_secs(1);
/// Chance alone repeats a difference this often in fewer than one check in a thousand.
const CONFIRMATIONS: usize = 5;

/// What the comparisons so far rest on.
#[derive(Default)]
pub struct Evidence {
    /// Rows of output.
    pub rows: u64,
    /// The batch that gave most of them, and how many.
    richest: Option<(RecordBatch, u64)>,
}

impl Trials<'_> {
    /// Compares the output for a `batch` with that for its pieces.
    pub(super) async fn compare(&mut self, batch: RecordBatch, whole: Digest) -> Result<(), Stop> {
        self.judge(&batch, &whole, "a sample", None).await?;
        let Evidence { rows, richest } = &mut self.evidence;
        *rows += whole.rows();
        if whole.rows() > richest.as_ref().map_or(0, |(_, most)| *most) {
            *richest = Some((batch, whole.rows()));
        }
        Ok(())
    }

    /// Looks for what the sample's own rows were too few to show.
    pub(super) async fn probe(&mut self, until: Instant) -> Result<(), Stop> {
        let Some((batch, _)) = self.evidence.richest.take().filter(|_| !self.by_block) else {
            return Ok(());
        };
        let until = Some(until.max(Instant::now() + PROBE_TIME));
        let many = copies(&batch, self.wanted_row(&batch, until).await?, self.block_column())?;
        let together = self.digest(from_ref(&many), until).await?;
        self.judge(&many, &together, "a batch of rows that are all alike", until).await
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

    /// Refuses the function if a difference comes from the cuts, and not from chance or a clock.
    /// Those also make two passes over the same batches differ.
    async fn judge(
        &mut self,
        batch: &RecordBatch,
        whole: &Digest,
        given: &str,
        until: Option<Instant>,
    ) -> Result<(), Stop> {
        // Few, while calls may be slow.
        let pieces = if batch.num_rows() <= 256 { 3 } else { 16 };
        let cut = census::cut(batch, self.block_column(), batch.num_rows() / pieces)?;
        if cut.len() < 2 || self.by_block {
            return Ok(());
        }
        let in_pieces = self.digest(&cut, until).await?;
        let mut differences = whole.differences(&in_pieces);
        let until = Some(Instant::now() + PATIENCE);
        for _ in 0..CONFIRMATIONS {
            if differences.is_empty() {
                return Ok(());
            }
            let Ok(again) = self.digest(from_ref(batch), until).await else { break };
            let Ok(again_in_pieces) = self.digest(&cut, until).await else { break };
            let unsteady = &whole.differences(&again) | &in_pieces.differences(&again_in_pieces);
            differences = &differences - &unsteady;
            if unsteady.contains(&Aspect::RowCount) {
                differences.clear();
            }
        }
        if differences.is_empty() {
            return Ok(());
        }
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
         given again in pieces of whole blocks, {how}"
    ))
    .hint(format!(
        "if each block is meant alone, add `BATCH_ROWS = 1`; to group, number or compare rows \
         across blocks, write `def transform_bundle({})`, which reads a whole bundle",
        keywords.join(", ")
    ))
}
