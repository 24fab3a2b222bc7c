//! Walks a query's syntax.
//!
//! The parser's own walks are compiled anew for each visitor, over hundreds of types. These are
//! compiled once for reading and once for changing.

#![expect(clippy::disallowed_methods, reason = "these are the calls that all others go through")]

use std::ops::ControlFlow::{self, Break, Continue};

use datafusion::sql::sqlparser::ast::{
    Expr, GroupByExpr, Ident, ObjectName, OrderBy, OrderByExpr, Query, Select, Statement,
    TableFactor, ValueWithSpan, Visit, VisitMut, Visitor, VisitorMut,
};

pub fn read<V: Visitor>(node: &impl Visit, visitor: &mut V) -> ControlFlow<V::Break> {
    let mut typed = Typed { visitor, reason: None };
    let _ = node.visit(&mut Reader(&mut typed));
    typed.reason.map_or(Continue(()), Break)
}

pub fn change<V: VisitorMut>(node: &mut impl VisitMut, visitor: &mut V) -> ControlFlow<V::Break> {
    let mut typed = Typed { visitor, reason: None };
    let _ = node.visit(&mut Changer(&mut typed));
    typed.reason.map_or(Continue(()), Break)
}

/// Shows each expression before its parts.
pub fn visit_expressions<B>(
    node: &impl Visit,
    visit: impl FnMut(&Expr) -> ControlFlow<B>,
) -> ControlFlow<B> {
    read(node, &mut Expressions(visit))
}

/// Shows each expression after its parts.
pub fn visit_expressions_mut<B>(
    node: &mut impl VisitMut,
    visit: impl FnMut(&mut Expr) -> ControlFlow<B>,
) -> ControlFlow<B> {
    change(node, &mut Expressions(visit))
}

struct Expressions<F>(F);

impl<B, F: FnMut(&Expr) -> ControlFlow<B>> Visitor for Expressions<F> {
    type Break = B;

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<B> {
        self.0(expr)
    }
}

impl<B, F: FnMut(&mut Expr) -> ControlFlow<B>> VisitorMut for Expressions<F> {
    type Break = B;

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<B> {
        self.0(expr)
    }
}

struct Reader<'a>(&'a mut dyn Visitor<Break = ()>);
struct Changer<'a>(&'a mut dyn VisitorMut<Break = ()>);

/// Keeps the reason for which a visitor stopped, so that the walk need not know its type.
struct Typed<'a, V, B> {
    visitor: &'a mut V,
    reason: Option<B>,
}

macro_rules! forward {
    ($($node:ty: $($hook:ident)*;)*) => {
        #[deny(clippy::missing_trait_methods)]
        impl Visitor for Reader<'_> {
            type Break = ();
            $($(fn $hook(&mut self, node: &$node) -> ControlFlow<()> {
                self.0.$hook(node)
            })*)*
        }

        impl VisitorMut for Changer<'_> {
            type Break = ();
            $($(fn $hook(&mut self, node: &mut $node) -> ControlFlow<()> {
                self.0.$hook(node)
            })*)*
        }

        impl<V: Visitor> Visitor for Typed<'_, V, V::Break> {
            type Break = ();
            $($(fn $hook(&mut self, node: &$node) -> ControlFlow<()> {
                self.visitor.$hook(node).map_break(|reason| self.reason = Some(reason))
            })*)*
        }

        impl<V: VisitorMut> VisitorMut for Typed<'_, V, V::Break> {
            type Break = ();
            $($(fn $hook(&mut self, node: &mut $node) -> ControlFlow<()> {
                self.visitor.$hook(node).map_break(|reason| self.reason = Some(reason))
            })*)*
        }
    };
}

forward! {
    Expr: pre_visit_expr post_visit_expr;
    GroupByExpr: pre_visit_group_by post_visit_group_by;
    Ident: pre_visit_ident post_visit_ident;
    ObjectName: pre_visit_relation post_visit_relation;
    OrderBy: pre_visit_order_by post_visit_order_by;
    OrderByExpr: pre_visit_order_by_expr post_visit_order_by_expr;
    Query: pre_visit_query post_visit_query;
    Select: pre_visit_select post_visit_select;
    Statement: pre_visit_statement post_visit_statement;
    TableFactor: pre_visit_table_factor post_visit_table_factor;
    ValueWithSpan: pre_visit_value post_visit_value;
}
