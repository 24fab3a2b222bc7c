//! Gives the functions of a task their routes through the scan of one source.

use std::sync::Arc;

use arrow::datatypes::{FieldRef, Fields, Schema};
use rebundle_columnar::Route;

use crate::sql::Pushdown;

/// Inputs that want the same rows in the same layout share a route, with the columns of all.
#[derive(Default)]
pub struct Routes(Vec<Shared>);

#[derive(Default)]
struct Shared {
    pushdown: Pushdown,
    fields: Vec<FieldRef>,
    by_block: bool,
}

impl Routes {
    /// Returns the input's route. One that is taken by block has its `block_column` too.
    pub fn add(
        &mut self,
        read: &Fields,
        pushdown: Pushdown,
        block_column: Option<&FieldRef>,
    ) -> usize {
        let clashes =
            |field: &FieldRef| read.find(field.name()).is_some_and(|(_, own)| own != field);
        let shared = self.0.iter().position(|other| {
            other.pushdown.tests == pushdown.tests && !other.fields.iter().any(clashes)
        });
        let at = shared.unwrap_or_else(|| {
            self.0.push(Shared { pushdown, ..Shared::default() });
            self.0.len() - 1
        });
        let route = &mut self.0[at];
        route.by_block |= block_column.is_some();
        for field in read.iter().chain(block_column) {
            if !route.fields.contains(field) {
                route.fields.push(Arc::clone(field));
            }
        }
        at
    }

    /// Each route, and whether it is taken by block.
    pub fn finish(self) -> (Vec<Route>, Vec<bool>) {
        let route = |Shared { pushdown, fields, by_block }| {
            let schema = Arc::new(Schema::new(fields));
            (Route { schema, predicates: pushdown.predicates }, by_block)
        };
        self.0.into_iter().map(route).unzip()
    }
}
