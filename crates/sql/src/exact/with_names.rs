//! Gives each `WITH` that is read twice a name that nothing else in its query has.
//!
//! In a plan, each use of a `WITH` is a copy under its name, just like a subquery under its alias.

use std::convert::Infallible;
use std::ops::ControlFlow::{self, Continue};
use std::ops::Range;

use datafusion::common::TableReference;
use datafusion::sql::sqlparser::ast::{
    Ident, Query, Statement, TableAlias, TableFactor, VisitorMut,
};

use crate::syntax::{normal, quoted};
use crate::visit::change;

/// Stands between the name as it was written and a number.
const MARK: &str = " #with ";

/// Makes `WITH w AS (...) ... FROM w` into `WITH "w #with 0" AS (...) ... FROM "w #with 0" AS w`.
pub fn name_repeated(query: &mut Statement) {
    let mut counting = Withs::default();
    let Continue(()) = change(query, &mut counting);
    let repeated = counting.all.iter().map(|it| it.uses > 1 && !it.keeps_name).collect();
    let Continue(()) = change(query, &mut Withs { repeated, ..Withs::default() });
}

/// None unless `alias` is that of such a `WITH`.
pub fn as_written(alias: &TableReference) -> Option<&str> {
    Some(alias.table().rsplit_once(MARK)?.0)
}

#[derive(Default)]
struct Withs {
    all: Vec<Defined>,
    /// For each of those, whether to rename it. Empty while their uses are counted.
    repeated: Vec<bool>,
    /// One for each query around the place of the walk.
    scopes: Vec<Scope>,
}

struct Defined {
    name: String,
    uses: usize,
    /// It reads itself, or has a namesake, for which the planner will refuse it.
    keeps_name: bool,
}

struct Scope {
    defined: Range<usize>,
    /// The one whose query is being walked, if any is left.
    next: usize,
    is_recursive: bool,
}

impl Withs {
    /// With whether the walk is inside it.
    fn find(&self, name: &Ident) -> Option<(usize, bool)> {
        let name = normal(name);
        self.scopes.iter().rev().find_map(|scope| {
            let end = scope.defined.end.min(scope.next + usize::from(scope.is_recursive));
            let at = (scope.defined.start..end).rfind(|at| self.all[*at].name == name)?;
            Some((at, at == scope.next))
        })
    }

    fn new_name(&self, at: usize, old: &Ident) -> Option<Ident> {
        let name = || quoted(format!("{}{MARK}{at}", normal(old)));
        self.repeated.get(at)?.then(|| Ident { span: old.span, ..name() })
    }
}

impl VisitorMut for Withs {
    type Break = Infallible;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        let first = self.all.len();
        for cte in query.with.iter_mut().flat_map(|it| &mut it.cte_tables) {
            let (name, mut keeps_name) = (normal(&cte.alias.name), false);
            for namesake in self.all[first..].iter_mut().filter(|it| it.name == name) {
                (namesake.keeps_name, keeps_name) = (true, true);
            }
            if let Some(new) = self.new_name(self.all.len(), &cte.alias.name) {
                cte.alias.name = new;
            }
            self.all.push(Defined { name, uses: 0, keeps_name });
        }
        let is_recursive = query.with.as_ref().is_some_and(|it| it.recursive);
        self.scopes.push(Scope { defined: first..self.all.len(), next: first, is_recursive });
        Continue(())
    }

    /// The queries of a `WITH` are walked before any other in their scope.
    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Infallible> {
        self.scopes.pop();
        if let Some(scope) = self.scopes.last_mut() {
            scope.next += 1;
        }
        Continue(())
    }

    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Infallible> {
        if let TableFactor::Table { name, alias, args: None, .. } = table
            && let [only] = &name.0[..]
            && let Some(old) = only.as_ident().cloned()
            && let Some((at, is_inside)) = self.find(&old)
        {
            self.all[at].uses += 1;
            self.all[at].keeps_name |= is_inside;
            if let Some(new) = self.new_name(at, &old) {
                *name = new.into();
                let columns = Vec::new();
                alias.get_or_insert(TableAlias { explicit: true, name: old, columns, at: None });
            }
        }
        Continue(())
    }
}
