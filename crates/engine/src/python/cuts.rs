//! Refuses a `transform` whose output is seen to depend on which blocks share a batch.
//!
//! Called for each block, it would start over in each, which its author may not expect. And the
//! bounds of the batches that `BATCH_ROWS` asks for mean nothing.

use std::collections::BTreeSet;
use std::slice::from_ref;

use arrow::array::RecordBatch;
use rebundle_model::Problem;
use tokio::time::Instant;

use super::digest::{Aspect, Digest};
use super::trials::{ENOUGH_TO_COMPARE, PATIENCE, Stop, Trials};
use crate::Function;
use crate::task::by_block::cut;

/// Chance alone repeats a difference this often in fewer than one check in a thousand.
const CONFIRMATIONS: usize = 5;

impl Trials<'_> {
    /// Compares the output for a `batch` with that for its pieces. It refuses the function if a
    /// difference comes from the cuts, and not from its state, chance or a clock.
    pub(super) async fn compare(&mut self, batch: RecordBatch, whole: Digest) -> Result<(), Stop> {
        self.rows_compared += whole.rows();
        // Few while calls may be slow, and once there is output enough that any cut falls among it.
        let is_few = batch.num_rows() <= 256 || self.rows_compared >= ENOUGH_TO_COMPARE;
        let count = if is_few { 3 } else { 16 };
        let pieces = cut(&batch, self.block_column(), batch.num_rows() / count)?;
        if pieces.len() < 2 || self.by_block {
            return Ok(());
        }
        let suspects = whole.differences(&self.pass(&pieces, None, false).await?);
        if suspects.is_empty() {
            return Ok(());
        }
        // Those two passes shared a process, which is quick, but the second saw the first's state.
        let until = Some(Instant::now() + PATIENCE);
        let whole = self.pass_afresh(from_ref(&batch), until).await?;
        let in_pieces = self.pass_afresh(&pieces, until).await?;
        let mut differences = &suspects & &whole.differences(&in_pieces);
        let ways = [(from_ref(&batch), &whole), (&pieces[..], &in_pieces)];
        for (input, first) in ways.into_iter().cycle().take(2 * CONFIRMATIONS) {
            if differences.is_empty() {
                break;
            }
            let Ok(mut again) = self.pass(input, until, false).await else { break };
            if !first.differences(&again).is_disjoint(&differences) {
                let Ok(afresh) = self.pass_afresh(input, until).await else { break };
                again = afresh;
            }
            let unsteady = first.differences(&again);
            differences = &differences - &unsteady;
            if unsteady.contains(&Aspect::RowCount) {
                differences.clear();
            }
        }
        if differences.is_empty() {
            return Ok(());
        }
        let counts = (whole.rows(), in_pieces.rows());
        let arguments = match self.function.query {
            Some(_) => "rows".to_owned(),
            None => self.function.program.terms.keywords.join(", "),
        };
        Err(Stop::Refused(refusal(&differences, counts, &arguments)))
    }

    pub(super) async fn pass_afresh(
        &mut self,
        pieces: &[RecordBatch],
        until: Option<Instant>,
    ) -> Result<Digest, Stop> {
        self.function.forget();
        self.pass(pieces, until, false).await
    }
}

fn refusal(
    differences: &BTreeSet<Aspect>,
    (whole, in_pieces): (u64, u64),
    arguments: &str,
) -> Problem {
    let how = match differences.first() {
        Some(Aspect::RowCount) => format!("the number of rows went from {whole} to {in_pieces}"),
        Some(Aspect::Column(name)) => format!("the values of `{name}` changed"),
        Some(Aspect::Rows) | None => "its values moved to other rows".to_owned(),
    };
    Problem::invalid(format!(
        "the output of `transform` depends on where its batches are cut: when a sample was \
         given again in pieces of whole blocks, {how}"
    ))
    .hint(format!(
        "if each block is meant alone, add `BATCH_ROWS = 1`; to group, number or compare rows \
         across blocks, write `def transform_bundle({arguments})`, which reads a whole bundle"
    ))
}
