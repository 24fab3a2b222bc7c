//! Refuses to take bytes, or a list, for text.
//!
//! DataFusion would compare them with the text's UTF-8, so `address = '0xa0b8...'` would match
//! nothing, and the run would empty its bundles without a word.

use arrow::datatypes::DataType;
use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::utils::base_type;
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::logical_expr::expr::{InSubquery, SetComparison};
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::type_coercion::functions::{UDFCoercionExt, fields_with_udf};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator};
use datafusion::optimizer::AnalyzerRule;
use rebundle_model::Problem;

use crate::bytes::{is_bytes, is_text};
use crate::decode::Decode;
use crate::refuse;

const COMPARING: [&str; 3] = ["greatest", "least", "nullif"];
pub const HEX_HINT: &str =
    "write hex without quotes, as in `address = 0xa0b8`, or put the text in `unhex(...)`";

/// A function rewrite, because only those see operands before they are coerced to one type.
#[derive(Debug)]
pub struct RefuseMixedComparisons;

impl FunctionRewrite for RefuseMixedComparisons {
    fn name(&self) -> &str {
        "refuse_mixed_comparisons"
    }

    fn rewrite(
        &self,
        expr: Expr,
        schema: &DFSchema,
        _: &ConfigOptions,
    ) -> Result<Transformed<Expr>> {
        use Operator::{Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq};
        check_conversions(&expr, schema)?;
        let operands: Vec<&Expr> = match &expr {
            Expr::BinaryExpr(BinaryExpr {
                left,
                op: Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom,
                right,
            }) => {
                vec![left, right]
            }
            Expr::Between(test) => vec![&test.expr, &test.low, &test.high],
            Expr::InList(test) => test.list.iter().chain([test.expr.as_ref()]).collect(),
            Expr::ScalarFunction(call) if COMPARING.contains(&call.name()) => {
                call.args.iter().collect()
            }
            Expr::Like(test) => vec![&test.expr, &test.pattern],
            Expr::Case(case) => {
                let (tests, results): (Vec<_>, Vec<_>) =
                    case.when_then_expr.iter().map(|(when, then)| (&**when, &**then)).unzip();
                let results = results.into_iter().chain(case.else_expr.as_deref());
                check(results.map(|result| (result, schema)))?;
                tests.into_iter().chain(case.expr.as_deref()).collect()
            }
            Expr::InSubquery(InSubquery { expr: value, subquery, .. })
            | Expr::SetComparison(SetComparison { expr: value, subquery, .. }) => {
                let rows = subquery.subquery.schema();
                let values = match &**value {
                    Expr::ScalarFunction(tuple) if rows.fields().len() > 1 => &tuple.args[..],
                    one => std::slice::from_ref(one),
                };
                for (value, column) in values.iter().zip(rows.iter().map(Expr::from)) {
                    check([(&column, &**rows), (value, schema)])?;
                }
                return Ok(Transformed::no(expr));
            }
            _ => return Ok(Transformed::no(expr)),
        };
        check_tuples(&operands, schema)?;
        Ok(Transformed::no(expr))
    }
}

/// Bytes would be read as UTF-8, which fails for most values and garbles the rest.
fn check_conversions(expr: &Expr, schema: &DFSchema) -> Result<()> {
    let is_binary = |expr: &Expr| expr.get_type(schema).is_ok_and(|ty| ty.is_binary());
    let gives_text = || expr.get_type(schema).is_ok_and(|ty| is_text(&ty));
    let reader = match expr {
        // A decoding checks its arguments when asked for its type, which `IS NULL` never asks.
        Expr::ScalarFunction(call) if call.func.inner().is::<Decode>() => {
            return expr.get_type(schema).map(drop);
        }
        Expr::ScalarFunction(call)
            if takes_as_text(&*call.func, &call.args, schema, DataType::is_nested) =>
        {
            let cause = format!("`{}` takes text, but is given a list or a struct", call.name());
            let hint = "lists have `array_length`, `array_has`, `array_reverse` and the like";
            return Err(refuse(Problem::invalid(cause).hint(hint)));
        }
        Expr::ScalarFunction(call) if call.name() == "array_to_string" => {
            let list = call.args.first().and_then(|list| list.get_type(schema).ok());
            list.is_some_and(|ty| base_type(&ty).is_binary()).then(|| call.name())
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::StringConcat, right }) => {
            ((is_binary(left) || is_binary(right)) && gives_text()).then_some("||")
        }
        Expr::ScalarFunction(call) if call.args.iter().any(is_binary) => {
            let joins_as_text = call.name().starts_with("concat") && gives_text();
            (joins_as_text || takes_as_text(&*call.func, &call.args, schema, DataType::is_binary))
                .then(|| call.name())
        }
        Expr::AggregateFunction(call) if call.params.args.iter().any(is_binary) => {
            takes_as_text(&*call.func, &call.params.args, schema, DataType::is_binary)
                .then(|| call.func.name())
        }
        _ => None,
    };
    reader.map_or(Ok(()), |name| {
        let problem = Problem::invalid(format!("`{name}` takes text, but is given binary"));
        Err(refuse(problem.hint("take `hex(...)` first; `octet_length` counts bytes")))
    })
}

/// Whether coercion would turn an argument of this `kind` into text.
fn takes_as_text(
    function: &impl UDFCoercionExt,
    arguments: &[Expr],
    schema: &DFSchema,
    kind: fn(&DataType) -> bool,
) -> bool {
    let given = arguments.iter().map(|argument| Ok(argument.to_field(schema)?.1));
    // Whatever else is wrong with the call is reported by coercion itself.
    let Ok(given) = given.collect::<Result<Vec<_>>>() else { return false };
    let taken = fields_with_udf(&given, function).unwrap_or_default();
    given.iter().zip(taken).any(|(from, to)| kind(from.data_type()) && is_text(to.data_type()))
}

/// Tuples, as in `(a, b) IN ((1, 2))`, are compared place by place.
fn check_tuples(operands: &[&Expr], schema: &DFSchema) -> Result<()> {
    let tuples = operands.iter().filter_map(|operand| match operand {
        Expr::ScalarFunction(call) if call.name() == "struct" => Some(&call.args),
        _ => None,
    });
    for place in 0..tuples.clone().map(Vec::len).max().unwrap_or(0) {
        let parts: Vec<_> = tuples.clone().filter_map(|tuple| tuple.get(place)).collect();
        check_tuples(&parts, schema)?;
    }
    check(operands.iter().map(|operand| (*operand, schema)))
}

/// Takes a plan that has not been analysed: after that, a union's inputs all have one type.
pub fn refuse_mixed_unions(plan: &LogicalPlan) -> Result<()> {
    plan.apply_with_subqueries(|node| {
        if let LogicalPlan::Union(union) = node {
            for place in 0..union.schema.fields().len() {
                let schemas = union.inputs.iter().map(|input| &**input.schema());
                let column = |schema: &DFSchema| schema.iter().nth(place).map(Expr::from);
                let columns: Vec<_> = schemas.clone().map_while(column).collect();
                check(columns.iter().zip(schemas))?;
            }
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(())
}

/// For `USING`, `INTERSECT` and `EXCEPT`, whose keys no expression compares. Those are plain
/// columns, so any cast on one was added by coercion.
impl AnalyzerRule for RefuseMixedComparisons {
    fn name(&self) -> &str {
        "refuse_mixed_join_keys"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        fn as_written(key: &Expr) -> &Expr {
            if let Expr::Cast(cast) = key { &cast.expr } else { key }
        }
        plan.apply_with_subqueries(|node| {
            if let LogicalPlan::Join(join) = node {
                for (left, right) in &join.on {
                    check([
                        (as_written(left), &**join.left.schema()),
                        (as_written(right), &**join.right.schema()),
                    ])?;
                }
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
        Ok(plan)
    }
}

/// Takes the operands of one comparison, each with the columns that it may name.
fn check<'a>(operands: impl IntoIterator<Item = (&'a Expr, &'a DFSchema)>) -> Result<()> {
    let (mut binary, mut text) = (None, None);
    for (operand, schema) in operands {
        let is_empty =
            operand.as_literal().is_some_and(|value| value.try_as_str() == Some(Some("")));
        match operand.get_type(schema) {
            Ok(ty) if is_text(&ty) && !is_empty => text = Some(operand),
            Ok(ty) if is_bytes(&ty) => binary = Some(operand),
            _ => {}
        }
    }
    let (Some(binary), Some(text)) = (binary, text) else { return Ok(()) };
    let [binary, text] = [binary, text].map(|operand| operand.human_display().to_string());
    let cause = format!("`{binary:.80}` is binary, but is compared with the text `{text:.80}`");
    Err(refuse(Problem::invalid(cause).hint(HEX_HINT)))
}
