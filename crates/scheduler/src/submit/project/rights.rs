//! What the sender of a project may do with its models.

use rebundle_model::{Problem, ProblemKind, StageName, TableName};
use rebundle_node::Caller;

#[derive(Clone, Copy)]
pub(super) struct Rights<'a> {
    pub caller: &'a Caller,
    /// It only asks what an apply would do, which any user may.
    pub is_dry_run: bool,
}

impl Rights<'_> {
    pub(super) fn may_write(self, table: &TableName) -> bool {
        self.is_dry_run || self.caller.may_write(table)
    }

    pub(super) fn require_stage(self, stage: &StageName) -> Result<(), Problem> {
        if self.is_dry_run { Ok(()) } else { self.caller.require_stage(stage) }
    }

    /// For a Python model that no table has yet, since to check it is to run it.
    pub(super) fn require_to_load(
        self,
        table: &TableName,
        stage: Option<&StageName>,
    ) -> Result<(), Problem> {
        let may_load = match (self.caller, stage) {
            // She could have the same code run for a table of her own.
            (Caller::Analyst { writable, .. }, _) if self.is_dry_run => !writable.is_empty(),
            (caller, Some(stage)) => caller.require_stage(stage).is_ok(),
            (caller, None) => caller.may_write(table),
        };
        if may_load {
            return Ok(());
        }
        let user = self.caller.name();
        let message = format!("it is new or edited Python, and `{user}` may not write `{table}`");
        Err(Problem::new(ProblemKind::Forbidden, message)
            .hint("ask one of its writers to apply it"))
    }
}
