//! Gets arithmetic on binary past DataFusion's SQL planner, which would refuse it.
//!
//! The planner knows only that a word is binary. So this leaves [`Untyped`] calls, each of the type
//! that it will have, and [`crate::typing`] binds or refuses them. All else is planned as ever.

use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, ScalarValue, internal_err};
use datafusion::error::Result;
use datafusion::functions::string::octet_length;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr, RawScalarExpr};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, Operator, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
    Signature, cast, lit, when,
};
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{self, BinaryOperator};

use crate::arithmetic::{Arithmetic, Operation};
use crate::bytes::{describe, is_bytes, is_text, list_item};
use crate::decode::any_arguments;
use crate::integer::type_name;
use crate::numbers::{Convert, DEFAULT_DIGITS, Target};
use crate::refusal;
use crate::slices::Slice;

/// Operators that no SQL text can spell. Each shows its right operand to [`WordPlanner`].
const INSPECT: &str = "inspect";
const NEGATE: &str = "negate";
const ODD_HEX: &str = "odd hex";
const MARKERS: [&str; 5] = [INSPECT, NEGATE, ODD_HEX, type_name(false), type_name(true)];

/// The functions that give their arguments one type.
pub const UNIFYING: [&str; 5] = ["coalesce", "greatest", "least", "make_array", "nullif"];
/// Those that look in a list for their second argument, and say whether or where it is.
pub const FINDING: [&str; 5] =
    ["array_has", "array_has_all", "array_has_any", "array_position", "array_positions"];
/// Those that look likewise, and give items of the list.
pub const PICKING: [&str; 8] = [
    "array_except",
    "array_intersect",
    "array_remove",
    "array_remove_all",
    "array_remove_n",
    "array_replace",
    "array_replace_all",
    "array_replace_n",
];
/// Those whose result is not of the binary type that columns have.
const GIVE_BINARY: [&str; 6] = ["decode", "digest", "sha224", "sha256", "sha384", "sha512"];
/// Those that take any number as a double.
const REAL: [&str; 7] = ["cbrt", "ln", "log", "log10", "log2", "power", "sqrt"];

/// Marks the expressions that DataFusion shows to no planner, or shows without their types.
pub fn mark(statement: &mut Statement) {
    let Statement::Statement(query) = statement else { return };
    let _ = ast::visit_expressions_mut(query, |expr| {
        let marker = match expr {
            ast::Expr::UnaryOp { op: ast::UnaryOperator::Minus, expr: operand }
                if !matches!(**operand, ast::Expr::Value(_) | ast::Expr::Interval(_)) =>
            {
                *expr = take(operand);
                NEGATE
            }
            ast::Expr::Cast { expr: value, kind, data_type, .. }
                if let Some(signed) = word_cast(kind, data_type) =>
            {
                *expr = take(value);
                type_name(signed)
            }
            ast::Expr::Cast { data_type: ast::DataType::Bytea, .. } => INSPECT,
            ast::Expr::Value(value) => match &value.value {
                ast::Value::HexStringLiteral(digits) if digits.len() % 2 == 1 => ODD_HEX,
                ast::Value::HexStringLiteral(_) => INSPECT,
                _ => return ControlFlow::<()>::Continue(()),
            },
            ast::Expr::Function(call)
                if matches!(
                    call.name.to_string().to_lowercase().as_str(),
                    "sum" | "avg" | "mean"
                ) =>
            {
                INSPECT
            }
            ast::Expr::Case { .. } | ast::Expr::Substring { .. } => INSPECT,
            ast::Expr::IsDistinctFrom(..) | ast::Expr::IsNotDistinctFrom(..) => INSPECT,
            _ => return ControlFlow::Continue(()),
        };
        *expr = marked(marker, take(expr));
        ControlFlow::Continue(())
    });
}

/// Whether a cast is to `INT256`, if it is to that or `UINT256`.
pub fn word_cast(kind: &ast::CastKind, to: &ast::DataType) -> Option<bool> {
    let is_strict = matches!(kind, ast::CastKind::Cast | ast::CastKind::DoubleColon);
    (is_strict && matches!(to, ast::DataType::UInt256 | ast::DataType::Int256))
        .then(|| *to == ast::DataType::Int256)
}

fn take(expr: &mut ast::Expr) -> ast::Expr {
    std::mem::replace(expr, ast::Expr::value(ast::Value::Null))
}

fn marked(marker: &str, expr: ast::Expr) -> ast::Expr {
    let (left, op) = (ast::Expr::value(ast::Value::Null), BinaryOperator::Custom(marker.into()));
    ast::Expr::BinaryOp { left: Box::new(left), op, right: Box::new(expr) }
}

#[derive(Debug)]
pub struct WordPlanner;

impl ExprPlanner for WordPlanner {
    fn plan_binary_op(
        &self,
        mut raw: RawBinaryExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        use BinaryOperator::*;
        let types = Types(schema);
        let operator = match &raw.op {
            Custom(marker) if MARKERS.contains(&marker.as_str()) => {
                return Ok(PlannerResult::Planned(match marker.as_str() {
                    INSPECT => types.inspect(raw.right)?,
                    NEGATE if types.is_bytes(&raw.right) => {
                        Pending::Operation(Operation::Negate).call(vec![raw.right])
                    }
                    NEGATE => types.negate(raw.right)?,
                    ODD_HEX => Pending::OddHex.call(vec![types.inspect(raw.right)?]),
                    cast => Arithmetic::read(cast == type_name(true)).call(vec![raw.right]),
                }));
            }
            Eq | NotEq | Lt | LtEq | Gt | GtEq | Spaceship => {
                types.numbers_as_words(vec![&mut raw.left, &mut raw.right]);
                return Ok(PlannerResult::Original(raw));
            }
            Plus => Operator::Plus,
            Minus => Operator::Minus,
            Multiply => Operator::Multiply,
            Divide => Operator::Divide,
            Modulo => Operator::Modulo,
            BitwiseAnd => Operator::BitwiseAnd,
            BitwiseOr => Operator::BitwiseOr,
            Xor | PGBitwiseXor => Operator::BitwiseXor,
            PGBitwiseShiftLeft => Operator::BitwiseShiftLeft,
            PGBitwiseShiftRight => Operator::BitwiseShiftRight,
            _ => return Ok(PlannerResult::Original(raw)),
        };
        let mut operands = [&mut raw.left, &mut raw.right];
        // A remainder or a mask is made of just the digits that a double would drop.
        let takes_doubles = matches!(raw.op, Plus | Minus | Multiply | Divide);
        if !operands.iter().any(|it| types.is_bytes(it))
            || takes_doubles && types.words_as_doubles(&mut operands)
        {
            return Ok(PlannerResult::Original(raw));
        }
        let operation = Pending::Operation(Operation::Binary(operator));
        Ok(PlannerResult::Planned(operation.call(vec![raw.left, raw.right])))
    }

    fn plan_scalar(
        &self,
        mut raw: RawScalarExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawScalarExpr>> {
        let types = Types(schema);
        let has_bytes = || raw.args.iter().any(|it| types.is_bytes(it));
        let function = match (raw.func.name(), &raw.args[..]) {
            ("abs", [_]) if has_bytes() => Pending::Operation(Operation::Abs).function(),
            ("signum", [_]) if has_bytes() => Pending::Operation(Operation::Sign).function(),
            (name, _) if GIVE_BINARY.contains(&name) => {
                return Ok(PlannerResult::Planned(cast(
                    raw.func.call(raw.args),
                    DataType::BinaryView,
                )));
            }
            ("nullif", [value, other]) if let Some(exact) = types.nullif(value, other)? => {
                return Ok(PlannerResult::Planned(exact));
            }
            ("character_length", [_]) if has_bytes() => ScalarUDF::clone(&octet_length()),
            ("reverse", [_]) if has_bytes() => Slice::Reverse.function(),
            ("starts_with", _) if has_bytes() => Slice::StartsWith.function(),
            ("ends_with", _) if has_bytes() => Slice::EndsWith.function(),
            (name, _) => {
                if UNIFYING.contains(&name) {
                    types.unify(raw.args.iter_mut().collect());
                } else if (FINDING.contains(&name) || PICKING.contains(&name))
                    && let [list, item, ..] = &mut raw.args[..]
                    && types.is(list, |ty| list_item(ty).is_some_and(is_bytes))
                    && types.is(item, DataType::is_numeric)
                {
                    wrap(item, Pending::Number);
                } else if REAL.contains(&name) {
                    raw.args.iter_mut().for_each(|argument| types.as_double(argument));
                } else if let Some(convert) = raw.func.inner().downcast_ref::<Convert>()
                    && convert.target == Target::Decimal
                    && matches!(&raw.args[..], [_, scale] if scale.as_literal().is_none())
                {
                    // The optimiser may yet find the scale to be constant, which must change no type.
                    raw.args.push(lit(DEFAULT_DIGITS));
                }
                return Ok(PlannerResult::Original(raw));
            }
        };
        Ok(PlannerResult::Planned(function.call(raw.args)))
    }
}

/// An operand whose type cannot be told is left for DataFusion to report.
struct Types<'a>(&'a DFSchema);

impl Types<'_> {
    fn is(&self, expr: &Expr, test: fn(&DataType) -> bool) -> bool {
        expr.get_type(self.0).is_ok_and(|ty| test(&ty))
    }

    fn is_bytes(&self, expr: &Expr) -> bool {
        self.is(expr, is_bytes)
    }

    fn negate(&self, operand: Expr) -> Result<Expr> {
        let ty = operand.get_type(self.0)?;
        let is_span = matches!(ty, DataType::Interval(_));
        if ty.is_null() || is_span || ty.is_numeric() && !ty.is_unsigned_integer() {
            return Ok(Expr::Negative(Box::new(operand)));
        }
        let what = if ty.is_unsigned_integer() { "unsigned" } else { describe(&ty) };
        let operand = operand.human_display().to_string();
        refusal(format!("`{operand:.80}` is {what}, and takes no minus"), "cast it to BIGINT first")
    }

    fn inspect(&self, mut expr: Expr) -> Result<Expr> {
        match &mut expr {
            // All binary is of the columns' one type, since no list takes two.
            Expr::Literal(ScalarValue::Binary(bytes), _) => {
                return Ok(lit(ScalarValue::BinaryView(bytes.take())));
            }
            Expr::Cast(_) | Expr::TryCast(_) => return Ok(cast(expr, DataType::BinaryView)),
            Expr::BinaryExpr(test) => self.numbers_as_words(vec![&mut test.left, &mut test.right]),
            Expr::Case(case) => {
                let results = case.when_then_expr.iter_mut().map(|(_, result)| result);
                self.unify(results.chain(&mut case.else_expr).map(|it| &mut **it).collect());
            }
            Expr::ScalarFunction(call) if call.name() == "substr" => {
                if call.args.first().is_some_and(|whole| self.is_bytes(whole)) {
                    call.func = Arc::new(Slice::Substring.function());
                } else {
                    // DataFusion takes no unsigned place in text.
                    let places = call.args.iter_mut().skip(1);
                    let is_wide =
                        |ty: &DataType| matches!(ty, DataType::UInt64 | DataType::Decimal128(_, 0));
                    for place in places.filter(|it| self.is(it, is_wide)) {
                        *place = cast(std::mem::take(place), DataType::Int64);
                    }
                }
            }
            _ => return self.aggregate(expr),
        }
        Ok(expr)
    }

    fn aggregate(&self, mut expr: Expr) -> Result<Expr> {
        let Some((name, term, distinct)) = only_argument(&mut expr) else { return Ok(expr) };
        if name != "sum" || !self.is_bytes(term) {
            self.as_double(term);
            return Ok(expr);
        }
        if distinct {
            let hint = "take the distinct rows in a subquery, and sum those";
            return refusal("not supported: `sum(DISTINCT ...)` of 256-bit numbers", hint);
        }
        let sum = |half| {
            let mut sum = expr.clone();
            if let Some((_, term, _)) = only_argument(&mut sum) {
                wrap(term, Pending::Operation(half));
            }
            sum
        };
        let halves = vec![sum(Operation::HighHalf), sum(Operation::LowHalf)];
        Ok(Pending::Operation(Operation::Total).call(halves))
    }

    /// Beside a double, an amount gives a double, but is compared before it is rounded.
    fn nullif(&self, value: &Expr, other: &Expr) -> Result<Option<Expr>> {
        let any = |test: fn(&DataType) -> bool| [value, other].iter().any(|it| self.is(it, test));
        let has_amount = any(is_bytes) || any(is_text);
        if !(has_amount && any(|ty| *ty == DataType::Float64)) || value.is_volatile() {
            return Ok(None);
        }
        let [mut left, mut right, mut result] = [value, other, value].map(Expr::clone);
        self.numbers_as_words(vec![&mut left, &mut right]);
        self.as_double(&mut result);
        let result = cast(result, DataType::Float64);
        when(left.eq(right), lit(ScalarValue::Float64(None))).otherwise(result).map(Some)
    }

    fn unify(&self, mut operands: Vec<&mut Expr>) {
        self.keep_doubles(&mut operands);
        if !self.words_as_doubles(&mut operands) {
            self.numbers_as_words(operands);
        }
    }

    /// DataFusion would round a double to a decimal beside it, and an integer to a `FLOAT`. A
    /// constant stands for its digits, and so may become either.
    fn keep_doubles(&self, operands: &mut [&mut Expr]) {
        fn is_constant(expr: &Expr) -> bool {
            match expr {
                Expr::Cast(cast) => is_constant(&cast.expr),
                Expr::Negative(operand) => is_constant(operand),
                _ => expr.as_literal().is_some(),
            }
        }
        let any = |test: &dyn Fn(&Expr) -> bool| operands.iter().any(|it| test(it));
        let has_float = any(&|it| self.is(it, |ty| *ty == DataType::Float32));
        if any(&|it| self.is(it, DataType::is_floating) && !is_constant(it))
            && any(&|it| {
                self.is(it, DataType::is_decimal)
                    || has_float && self.is(it, DataType::is_integer) && !is_constant(it)
            })
        {
            for number in operands.iter_mut().filter(|it| self.is(it, DataType::is_numeric)) {
                **number = cast(std::mem::take(number), DataType::Float64);
            }
        }
    }

    fn numbers_as_words(&self, operands: Vec<&mut Expr>) {
        if operands.iter().any(|it| self.is_bytes(it)) {
            let numbers = operands.into_iter().filter(|it| self.is(it, DataType::is_numeric));
            numbers.for_each(|number| wrap(number, Pending::Number));
        }
    }

    /// Whether there is a double among them.
    fn words_as_doubles(&self, operands: &mut [&mut Expr]) -> bool {
        let has_double = operands.iter().any(|it| self.is(it, DataType::is_floating));
        operands.iter_mut().filter(|_| has_double).for_each(|it| self.as_double(it));
        has_double
    }

    fn as_double(&self, expr: &mut Expr) {
        if self.is_bytes(expr) {
            wrap(expr, Pending::Double);
        }
    }
}

/// The name of an aggregate or window function of one argument, that, and whether it is `DISTINCT`.
fn only_argument(expr: &mut Expr) -> Option<(&str, &mut Expr, bool)> {
    let (name, arguments, distinct) = match expr {
        Expr::AggregateFunction(call) => {
            (call.func.name(), &mut call.params.args, call.params.distinct)
        }
        Expr::WindowFunction(call) => {
            (call.fun.name(), &mut call.params.args, call.params.distinct)
        }
        _ => return None,
    };
    let [argument] = &mut arguments[..] else { return None };
    Some((name, argument, distinct))
}

fn wrap(expr: &mut Expr, pending: Pending) {
    *expr = pending.call(vec![std::mem::take(expr)]);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Pending {
    Operation(Operation),
    /// A word, beside a double.
    Double,
    /// A number, beside binary.
    Number,
    /// A constant such as `0x0`, which can be a number but not bytes.
    OddHex,
}

impl Pending {
    fn function(self) -> ScalarUDF {
        Untyped { pending: self, signature: any_arguments() }.into()
    }

    fn call(self, arguments: Vec<Expr>) -> Expr {
        self.function().call(arguments)
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Untyped {
    pub pending: Pending,
    signature: Signature,
}

impl ScalarUDFImpl for Untyped {
    fn name(&self) -> &str {
        match self.pending {
            Pending::Operation(operation) => operation.name(),
            Pending::Double => "double",
            Pending::Number | Pending::OddHex => "word",
        }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(match self.pending {
            Pending::Operation(operation) => operation.data_type(),
            Pending::Double => DataType::Float64,
            Pending::Number | Pending::OddHex => DataType::BinaryView,
        })
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
        internal_err!("the operands of {} were given no types", self.name())
    }
}
