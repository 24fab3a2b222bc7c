//! Answers every copy of a request about a stage as the first was answered.
//!
//! Such a request drops or switches tables. So a copy must neither act again, nor act once the cause
//! of a refusal has gone, nor be refused for what the first has done.

use rebundle_model::{ProblemKind, RunSeq, TableName};

use crate::Result;
use crate::state::keys;
use crate::state::records::Decision;
use crate::state::store::Typed;
use crate::state::txn::Txn;

/// For this `attempt` of the command that has this `seq`.
pub(super) fn once(
    txn: &mut Txn,
    (seq, attempt): (RunSeq, u64),
    decide: impl FnOnce(&mut Txn) -> Result<Vec<TableName>>,
) -> Result<Vec<TableName>> {
    let key = keys::decision(seq, attempt);
    if let Some(Decision { moved, refusal }) = txn.find(&key)? {
        return refusal.map_or(Ok(moved), |it| Err(it.into()));
    }
    let answer = decide(txn);
    let (moved, refusal) = match answer.clone() {
        Ok(moved) => (moved, None),
        // Its sender asks again.
        Err(it) if matches!(it.kind, ProblemKind::Unavailable | ProblemKind::Overloaded) => {
            return answer;
        }
        Err(it) => (Vec::new(), Some(it.into())),
    };
    txn.put(key, &Decision { moved, refusal });
    answer
}
