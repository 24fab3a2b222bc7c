//! Gives the row-wise functions of a task their routes through one scan.

use std::sync::Arc;

use arrow::datatypes::{FieldRef, Schema};
use rebundle_columnar::Route;

use crate::Function;
use crate::sql::Pushdown;

/// Inputs that want the same rows in the same layout share a route, with the columns of all.
#[derive(Default)]
pub struct Routes(Vec<(Pushdown, Vec<FieldRef>)>);

impl Routes {
    /// Returns the route of each of the function's inputs.
    pub fn add(&mut self, function: &dyn Function) -> Vec<usize> {
        let route = |route: &crate::Route| {
            let (read, pushdown) = (&route.schema, route.pushdown.clone());
            let clashes = |field: &FieldRef| {
                read.column_with_name(field.name()).is_some_and(|(_, own)| *own != **field)
            };
            let shared = self.0.iter().position(|(other, fields)| {
                other.tests == pushdown.tests && !fields.iter().any(clashes)
            });
            let route = shared.unwrap_or_else(|| {
                self.0.push((pushdown, Vec::new()));
                self.0.len() - 1
            });
            let fields = &mut self.0[route].1;
            let new: Vec<_> = read.fields().iter().filter(|it| !fields.contains(it)).collect();
            fields.extend(new.into_iter().cloned());
            route
        };
        function.routes().iter().map(route).collect()
    }

    pub fn finish(self) -> Vec<Route> {
        let route = |(pushdown, fields): (Pushdown, Vec<FieldRef>)| Route {
            schema: Arc::new(Schema::new(fields)),
            predicates: pushdown.predicates,
        };
        self.0.into_iter().map(route).collect()
    }
}
