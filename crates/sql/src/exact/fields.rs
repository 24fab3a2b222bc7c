//! Lets the fields of a struct be named as they are in other dialects.

use std::ops::ControlFlow;

use datafusion::sql::planner::IdentNormalizer;
use datafusion::sql::sqlparser::ast;

/// DataFusion reads `f(x).name` and `list[1].name` only with the name in quotes.
pub fn quote_field_names(expr: &mut ast::Expr) -> ControlFlow<()> {
    if let ast::Expr::CompoundFieldAccess { root, access_chain } = expr {
        // Dots right after a plain name may still be parts of a column's name.
        let in_column_name = |access: &&mut ast::AccessExpr| {
            matches!((&**root, access), (ast::Expr::Identifier(_), ast::AccessExpr::Dot(_)))
        };
        for access in access_chain.iter_mut().skip_while(in_column_name) {
            if let ast::AccessExpr::Dot(ast::Expr::Identifier(field)) = access {
                let name = IdentNormalizer::default().normalize(field.clone());
                *access =
                    ast::AccessExpr::Dot(ast::Expr::value(ast::Value::SingleQuotedString(name)));
            }
        }
    }
    ControlFlow::Continue(())
}
