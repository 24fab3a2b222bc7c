//! The syntax that may be written. The parser knows many dialects, and DataFusion passes over much
//! of what it parses, so a query would run and give other rows than it asks for.
//!
//! Structs are taken apart without `..`, so that a new clause does not compile until it is judged.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Cte, Expr, GroupByExpr, Join, JoinConstraint, JoinOperator, LimitClause,
    OrderBy, OrderByExpr, PipeOperator, Query, Select, SelectFlavor, SelectItem,
    SelectItemQualifiedWildcardKind, SetExpr, Statement, TableAlias, TableFactor, TableWithJoins,
    UnaryOperator, Value, Visitor, WildcardAdditionalOptions,
};
use rebundle_model::Problem;

use super::functions::{is_in, is_table_function};
use crate::errors::{FILES_HINT, MANUAL_HINT, only_select, refuse_if};
use crate::visit::{read, visit_expressions};

/// Other dialects have them before `JOIN`. Here each would be an alias, and the join a plain one.
const KINDS_OF_JOIN: &str = "all any asof paste positional";

type Verdict = ControlFlow<Problem>;
const ALLOWED: Verdict = ControlFlow::Continue(());

/// Gives the names in `FROM name(...)`.
pub fn check_syntax(statement: &Statement) -> Result<BTreeSet<String>, Problem> {
    let mut syntax = Syntax { table_functions: BTreeSet::new() };
    read(statement, &mut syntax).break_value().map_or(Ok(syntax.table_functions), Err)
}

/// Refuses what is on no list, by quoting it.
pub(super) fn unlisted(written: impl Display) -> Verdict {
    refuse_if(true, format!("`{:.80}`", written.to_string().trim()), MANUAL_HINT)
}

fn none_of<T: Display>(clauses: impl IntoIterator<Item = T>) -> Verdict {
    clauses.into_iter().try_for_each(unlisted)
}

struct Syntax {
    table_functions: BTreeSet<String>,
}

impl Visitor for Syntax {
    type Break = Problem;

    fn pre_visit_query(&mut self, query: &Query) -> Verdict {
        let Query {
            with,
            body,
            order_by: _,
            limit_clause,
            fetch,
            locks,
            for_clause,
            settings,
            format_clause,
            pipe_operators,
        } = query;
        refuse_if(fetch.is_some(), "FETCH", "write `LIMIT n`")?;
        refuse_if(settings.is_some(), "SETTINGS", "leave it out")?;
        refuse_if(format_clause.is_some(), "FORMAT", "leave it out")?;
        refuse_if(for_clause.is_some(), "FOR XML and FOR JSON", "leave it out")?;
        refuse_if(!locks.is_empty(), "FOR UPDATE and FOR SHARE", "leave it out")?;
        refuse_if(
            matches!(limit_clause, Some(LimitClause::LimitOffset { limit_by, .. }) if !limit_by.is_empty()),
            "LIMIT ... BY",
            "write `QUALIFY row_number() OVER (PARTITION BY ... ORDER BY ...) <= n`",
        )?;
        for cte in with.iter().flat_map(|with| &with.cte_tables) {
            let Cte { alias, query: _, from, materialized: _, closing_paren_token: _ } = cte;
            check_alias(alias)?;
            none_of(from)?;
        }
        pipe_operators.iter().try_for_each(check_pipe)?;
        check_body(body)
    }

    fn pre_visit_select(&mut self, select: &Select) -> Verdict {
        let Select {
            select_token: _,
            optimizer_hints: _,
            distinct: _,
            select_modifiers,
            top,
            top_before_distinct: _,
            projection,
            exclude,
            into,
            from,
            lateral_views,
            prewhere,
            selection: _,
            connect_by,
            group_by,
            cluster_by,
            distribute_by,
            sort_by,
            having: _,
            named_window: _,
            qualify: _,
            window_before_qualify: _,
            value_table_mode,
            flavor,
        } = select;
        if into.is_some() {
            return ControlFlow::Break(only_select("the SQL writes a table"));
        }
        none_of(select_modifiers)?;
        none_of(value_table_mode)?;
        refuse_if(top.is_some(), "TOP", "write `LIMIT n`")?;
        refuse_if(!lateral_views.is_empty(), "LATERAL VIEW", "write `CROSS JOIN unnest(...)`")?;
        refuse_if(prewhere.is_some(), "PREWHERE", "put the condition in WHERE")?;
        refuse_if(!connect_by.is_empty(), "CONNECT BY", "use WITH RECURSIVE")?;
        refuse_if(exclude.is_some(), "EXCLUDE after a list", "write `* EXCLUDE (...)`")?;
        refuse_if(
            !(cluster_by.is_empty() && distribute_by.is_empty() && sort_by.is_empty()),
            "CLUSTER BY, DISTRIBUTE BY and SORT BY",
            "write ORDER BY",
        )?;
        let (GroupByExpr::All(modifiers) | GroupByExpr::Expressions(_, modifiers)) = group_by;
        refuse_if(!modifiers.is_empty(), "WITH after GROUP BY", "write `GROUP BY ROLLUP (...)`")?;
        refuse_if(
            projection.is_empty() && *flavor != SelectFlavor::FromFirstNoSelect,
            "a SELECT of no columns",
            "name them, or write `*`",
        )?;
        projection.iter().try_for_each(check_item)?;
        from.iter().try_for_each(check_joins)
    }

    fn pre_visit_order_by(&mut self, order_by: &OrderBy) -> Verdict {
        let OrderBy { kind: _, interpolate } = order_by;
        refuse_if(interpolate.is_some(), "INTERPOLATE", "join to `generate_series(...)`")
    }

    fn pre_visit_order_by_expr(&mut self, key: &OrderByExpr) -> Verdict {
        let OrderByExpr { expr: _, options: _, with_fill } = key;
        refuse_if(with_fill.is_some(), "WITH FILL", "join to `generate_series(...)`")
    }

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> Verdict {
        let (alias, function, sample, with_ordinality) = match factor {
            TableFactor::Table {
                name,
                alias,
                args,
                with_hints,
                version,
                with_ordinality,
                partitions,
                json_path,
                sample,
                index_hints,
            } => {
                refuse_if(
                    version.is_some(),
                    "a table's version",
                    "tables are read as they are now",
                )?;
                refuse_if(!partitions.is_empty(), "PARTITION after a table", "choose `--blocks`")?;
                let has_settings = args.as_ref().is_some_and(|args| args.settings.is_some());
                if has_settings
                    || json_path.is_some()
                    || !(with_hints.is_empty() && index_hints.is_empty())
                {
                    return unlisted(factor);
                }
                (alias, args.as_ref().map(|_| name), sample, *with_ordinality)
            }
            TableFactor::Function { lateral: _, name, args: _, with_ordinality, alias } => {
                (alias, Some(name), &None, *with_ordinality)
            }
            TableFactor::Derived { lateral: _, subquery: _, alias, sample } => {
                (alias, None, sample, false)
            }
            TableFactor::UNNEST {
                alias,
                array_exprs: _,
                with_offset,
                with_offset_alias: _,
                with_ordinality,
            } => (alias, None, &None, *with_ordinality || *with_offset),
            TableFactor::NestedJoin { table_with_joins, alias } => {
                check_joins(table_with_joins)?;
                (alias, None, &None, false)
            }
            TableFactor::Pivot { .. } => {
                return refuse_if(
                    true,
                    "PIVOT",
                    "write `sum(x) FILTER (WHERE ...)` for each column",
                );
            }
            TableFactor::Unpivot { .. } => return refuse_if(true, "UNPIVOT", "write UNION ALL"),
            _ => return unlisted(factor),
        };
        refuse_if(sample.is_some(), "TABLESAMPLE", "use a condition such as `random() < 0.1`")?;
        refuse_if(
            with_ordinality,
            "WITH OFFSET, and WITH ORDINALITY after anything but `unnest`",
            "write `unnest(list) WITH ORDINALITY`, which counts from 1",
        )?;
        if let Some(name) = function.map(|name| name.to_string().to_lowercase()) {
            if !is_table_function(&name) {
                let message = format!("there is no table function `{name}`");
                return ControlFlow::Break(Problem::invalid(message).hint(FILES_HINT));
            }
            self.table_functions.insert(name);
        }
        alias.iter().try_for_each(check_alias)
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> Verdict {
        use Expr::*;
        match expr {
            BinaryOp { op, .. } | AnyOp { compare_op: op, .. } | AllOp { compare_op: op, .. } => {
                check_operator(op)
            }
            Value(value) => check_value(&value.value),
            Identifier(name) if name.quote_style.is_none() && name.value.starts_with('@') => {
                unlisted(expr)
            }
            UnaryOp {
                op: UnaryOperator::Plus | UnaryOperator::Minus | UnaryOperator::Not, ..
            }
            | Cast { format: None, .. }
            | Like { any: false, .. }
            | ILike { any: false, .. } => ALLOWED,
            // `calls.rs` has the rest of a call.
            Function(_) | Identifier(_) | CompoundIdentifier(_) | CompoundFieldAccess { .. } => {
                ALLOWED
            }
            IsTrue(_) | IsNotTrue(_) | IsFalse(_) | IsNotFalse(_) | IsNull(_) | IsNotNull(_) => {
                ALLOWED
            }
            IsUnknown(_) | IsNotUnknown(_) | IsDistinctFrom(..) | IsNotDistinctFrom(..) => ALLOWED,
            InList { .. } | Between { .. } | SimilarTo { .. } | Case { .. } | Nested(_) => ALLOWED,
            InSubquery { .. } | Exists { .. } | Subquery(_) => ALLOWED,
            AtTimeZone { .. } | Extract { .. } | Interval(_) | TypedString(_) => ALLOWED,
            Ceil { .. } | Floor { .. } => ALLOWED,
            Position { .. } | Substring { .. } | Trim { .. } | Overlay { .. } => ALLOWED,
            GroupingSets(_) | Cube(_) | Rollup(_) => ALLOWED,
            Tuple(_) | Struct { .. } | Named { .. } | Dictionary(_) | Map(_) | Array(_) => ALLOWED,
            RLike { .. } => refuse_if(true, "RLIKE and REGEXP", "write `regexp_like(x, pattern)`"),
            _ => unlisted(expr),
        }
    }
}

fn check_body(body: &SetExpr) -> Verdict {
    match body {
        SetExpr::Select(_) | SetExpr::Query(_) => ALLOWED,
        SetExpr::SetOperation { left, op: _, set_quantifier: _, right } => {
            check_body(left)?;
            check_body(right)
        }
        SetExpr::Values(rows) => visit_expressions(rows, |expr| {
            let is_subquery =
                matches!(expr, Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. });
            refuse_if(is_subquery, "a subquery in VALUES", "write `SELECT (SELECT ...) AS name`")
        }),
        SetExpr::Insert(_) | SetExpr::Update(_) | SetExpr::Delete(_) | SetExpr::Merge(_) => {
            ControlFlow::Break(only_select("the SQL writes a table"))
        }
        SetExpr::Table(_) => unlisted(body),
    }
}

/// The others hold joins, `*` and set operations where the patches do not look for them.
fn check_pipe(pipe: &PipeOperator) -> Verdict {
    use PipeOperator::{As, Extend, Limit, OrderBy, Select, Where};
    let is_plain = |item: &SelectItem| {
        matches!(item, SelectItem::UnnamedExpr(_) | SelectItem::ExprWithAlias { .. })
    };
    let is_allowed = match pipe {
        Where { .. } | Limit { .. } | OrderBy { .. } | As { .. } => true,
        Select { exprs } | Extend { exprs } => exprs.iter().all(is_plain),
        _ => false,
    };
    refuse_if(!is_allowed, format!("`|> {:.60}`", pipe.to_string()), "write it as a plain SELECT")
}

fn check_item(item: &SelectItem) -> Verdict {
    let options = match item {
        SelectItem::UnnamedExpr(_) | SelectItem::ExprWithAlias { .. } => return ALLOWED,
        SelectItem::Wildcard(options)
        | SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(_), options) => {
            options
        }
        _ => return unlisted(item),
    };
    let WildcardAdditionalOptions {
        wildcard_token: _,
        opt_ilike,
        opt_exclude: _,
        opt_except: _,
        opt_replace: _,
        opt_rename,
        opt_alias,
    } = options;
    refuse_if(opt_ilike.is_some(), "`* ILIKE`", "name the columns")?;
    refuse_if(opt_rename.is_some(), "`* RENAME`", "write `* EXCLUDE (old), old AS new`")?;
    refuse_if(opt_alias.is_some(), "`* AS name`", "name the columns")
}

fn check_alias(alias: &TableAlias) -> Verdict {
    let TableAlias { explicit: _, name: _, columns, at } = alias;
    let has_types = columns.iter().any(|column| column.data_type.is_some());
    refuse_if(has_types, "a type in a list of column names", "cast the value instead")?;
    none_of(at.iter().map(|name| format!("AT {name}")))
}

fn check_joins(tables: &TableWithJoins) -> Verdict {
    use JoinOperator::*;
    let mut before = &tables.relation;
    for join in &tables.joins {
        let self::Join { relation, global: _, join_operator } = join;
        if let TableFactor::Table { alias: Some(alias), .. }
        | TableFactor::Derived { alias: Some(alias), .. } = before
            && !alias.explicit
        {
            let word = alias.name.to_string();
            refuse_if(
                is_in(KINDS_OF_JOIN, &word.to_lowercase()),
                format!("{} JOIN", word.to_uppercase()),
                "join with ON; if the word is meant as an alias, put AS before it",
            )?;
        }
        before = relation;
        match join_operator {
            CrossJoin(JoinConstraint::None) | AsOf { .. } => {}
            Join(on) | Inner(on) | Left(on) | LeftOuter(on) | Right(on) | RightOuter(on)
            | FullOuter(on) | Semi(on) | LeftSemi(on) | RightSemi(on) | Anti(on) | LeftAnti(on)
            | RightAnti(on) => refuse_if(
                *on == JoinConstraint::None
                    && !matches!(relation, TableFactor::Derived { lateral: true, .. }),
                "a JOIN without ON or USING",
                "add ON, or write CROSS JOIN for every pair of rows",
            )?,
            _ => unlisted(join)?,
        }
    }
    ALLOWED
}

fn check_operator(operator: &BinaryOperator) -> Verdict {
    use BinaryOperator::*;
    match operator {
        Plus | Minus | Multiply | Divide | Modulo | StringConcat => ALLOWED,
        Eq | NotEq | Lt | LtEq | Gt | GtEq | Spaceship | And | Or => ALLOWED,
        BitwiseAnd | BitwiseOr | Xor | PGBitwiseXor | PGBitwiseShiftLeft | PGBitwiseShiftRight => {
            ALLOWED
        }
        PGRegexMatch | PGRegexIMatch | PGRegexNotMatch | PGRegexNotIMatch => ALLOWED,
        PGLikeMatch | PGILikeMatch | PGNotLikeMatch | PGNotILikeMatch | AtArrow | ArrowAt => {
            ALLOWED
        }
        // It is a power in DuckDB and PostgreSQL, but here `10^18` would be 24.
        BitwiseXor => refuse_if(
            true,
            "`^`",
            "write `power(10, 18)` or `1e18` for a power, and `a XOR b` for bits",
        ),
        DuckIntegerDivide | MyIntegerDivide => {
            refuse_if(true, format!("`{operator}`"), "write `/`, which cuts integers toward zero")
        }
        _ => unlisted(operator),
    }
}

fn check_value(value: &Value) -> Verdict {
    use Value::*;
    match value {
        Number(..) | Boolean(_) | Null | HexStringLiteral(_) => ALLOWED,
        SingleQuotedString(_)
        | DoubleQuotedString(_)
        | DollarQuotedString(_)
        | EscapedStringLiteral(_) => ALLOWED,
        Placeholder(name) => {
            refuse_if(true, format!("the parameter `{name:.40}`"), "write its value")
        }
        _ => unlisted(value),
    }
}
