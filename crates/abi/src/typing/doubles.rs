//! Keeps a double's rounding out of an answer that is made of a wide number's last digits.
//!
//! Arithmetic that is written out where it meets such a number is computed [exactly](Formula). Any
//! other double that the query computes is [`Kind::Rounded`], and [fails](unless_close) if that matters.

use std::mem::take;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::error::Result;
use datafusion::functions::math::expr_fn::abs;
use datafusion::logical_expr::{Expr, Operator, cast, lit, when};

use super::implicit;
use super::kind::Kind;
use super::operand::Operand;
use super::scope::{Scope, constant_text, passes_on};
use crate::bytes::{is_bytes, is_text};
use crate::formula::{Exact, Formula};
use crate::integer::is_whole;
use crate::near_ties::{UnlessClose, unless_close};
use crate::numbers::{Convert, Target};
use crate::ratio::{Ratio, Rounding};
use crate::reading::double_text;
use crate::rewrite::call_of;

/// A decimal that SQL makes of mixed 64-bit integers has no more.
const NARROW_DIGITS: u8 = 21;
/// From here on, a double stands for several integers.
const FIRST_AMBIGUOUS: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;

/// Whether it may be what a conversion made of a word.
pub fn is_wide_decimal(ty: &DataType) -> bool {
    matches!(ty, DataType::Decimal128(all, _) | DataType::Decimal256(all, _) if *all > NARROW_DIGITS)
}

/// A double whose exact value can be had.
pub struct Computed {
    pub formula: Formula,
    inputs: Vec<Expr>,
    /// Whether one of them has more digits than a double.
    is_wide: bool,
}

impl Computed {
    /// `None` for a column, and for what rests on a double that is rounded already.
    pub fn of(double: &Expr, scope: &Scope) -> Option<Self> {
        let mut reader = Reader { scope, inputs: Vec::new(), is_wide: false };
        let formula = reader.formula(double);
        let Reader { inputs, is_wide, .. } = reader;
        let is_input = inputs.iter().any(|it| it == double);
        let is_rounded = || inputs.iter().any(|it| scope.kind(it) == Kind::Rounded);
        (!is_input && !double.is_volatile() && !is_rounded()).then_some(Self {
            formula,
            inputs,
            is_wide,
        })
    }

    /// Its decimal digits, as text. It takes the `double` that it is of.
    pub fn digits(self, double: Expr) -> Expr {
        match self.formula.constant() {
            Some(value) => lit(value.to_string()),
            None => self.formula.call(DataType::Utf8View, double, self.inputs),
        }
    }

    /// The same, without a fraction that a cast `to` that type drops.
    fn digits_for(mut self, to: &DataType, double: Expr) -> Expr {
        if is_whole(to) {
            let how = if to.is_integer() { Rounding::Trunc } else { Rounding::Round };
            self.formula = Formula::Round(how, self.formula.into());
        }
        self.digits(double)
    }
}

struct Reader<'a, 'b> {
    scope: &'a Scope<'b>,
    inputs: Vec<Expr>,
    is_wide: bool,
}

impl Reader<'_, '_> {
    /// Takes a number.
    fn formula(&mut self, expr: &Expr) -> Formula {
        let (ty, known) = (self.scope.data_type(expr), (self.inputs.len(), self.is_wide));
        if let Some(formula) = self.step(expr, &ty) {
            return formula;
        }
        self.inputs.truncate(known.0);
        self.is_wide = known.1 || is_wide_decimal(&ty);
        self.input(expr.clone(), is_whole(&ty))
    }

    fn both(&mut self, a: &Expr, b: &Expr) -> Box<[Formula; 2]> {
        Box::new([self.formula(a), self.formula(b)])
    }

    fn input(&mut self, expr: Expr, is_whole: bool) -> Formula {
        self.inputs.push(expr);
        Formula::Input { at: self.inputs.len() - 1, is_whole }
    }

    /// Takes a choice among doubles and wider numbers, which SQL would round before it chooses.
    fn choice(&mut self, expr: &Expr) -> Option<Formula> {
        let scope = self.scope;
        let digits = |value: &Expr| match scope.data_type(value) {
            DataType::Float64 => {
                let mut reader = Reader { scope, inputs: Vec::new(), is_wide: false };
                let formula = reader.formula(value);
                let is_rounded = reader.inputs.iter().any(|it| scope.kind(it) == Kind::Rounded);
                (!is_rounded)
                    .then(|| formula.call(DataType::Utf8View, value.clone(), reader.inputs))
            }
            ty => (ty.is_integer() || ty.is_decimal() || ty.is_null())
                .then(|| cast(value.clone(), DataType::Utf8View)),
        };
        let chosen = match expr {
            Expr::Case(case) => {
                let mut case = case.clone();
                let results = case.when_then_expr.iter_mut().map(|(_, result)| result);
                for result in results.chain(&mut case.else_expr) {
                    **result = digits(result)?;
                }
                Expr::Case(case)
            }
            Expr::ScalarFunction(call) => {
                let all = call.args.iter().map(digits).collect::<Option<Vec<_>>>()?;
                match call.name() {
                    "coalesce" => call.func.call(all),
                    // It is null wherever the double is.
                    "nullif" => {
                        when(expr.clone().is_not_null(), all.into_iter().next()?).end().ok()?
                    }
                    name @ ("least" | "greatest") => {
                        let all = all.into_iter().map(|it| self.input(it, false)).collect();
                        let double =
                            self.input(cast(expr.clone(), DataType::Utf8View), false).into();
                        return Some(Formula::Extreme { is_least: name == "least", double, all });
                    }
                    _ => return None,
                }
            }
            _ => return None,
        };
        Some(self.input(chosen, false))
    }

    fn step(&mut self, expr: &Expr, ty: &DataType) -> Option<Formula> {
        use Operator::{Divide, Minus, Modulo, Multiply, Plus};
        if let Some(value) = expr.as_literal() {
            let digits = Some(value).filter(|_| ty.is_integer() || ty.is_floating());
            return Ratio::parse(&digits?.to_string()).map(Formula::Constant);
        }
        if *ty != DataType::Float64 {
            // Only `/` means something else for integers, and an overflow fails the double too.
            let is_constant = ty.is_integer() && !expr.any_column_refs() && !expr.contains_outer();
            let is_quotient = matches!(expr, Expr::BinaryExpr(it) if it.op == Divide);
            if !is_constant || is_quotient || matches!(expr, Expr::Cast(_)) {
                return None;
            }
        }
        if is_rounding_choice(expr, self.scope) {
            return self.choice(expr);
        }
        if let Some((_, [double, ..])) = call_of::<Exact>(expr) {
            return Some(self.formula(double));
        }
        if let Some((convert, [word])) = call_of::<Convert>(expr) {
            self.is_wide = true;
            return Some(self.input(convert.to(Target::Text).call(vec![word.clone()]), true));
        }
        Some(match expr {
            Expr::Cast(it) if let Some(digits) = constant_text(&it.expr) => {
                Formula::Constant(Ratio::parse(digits)?)
            }
            Expr::Cast(it) if self.scope.data_type(&it.expr).is_numeric() => self.formula(&it.expr),
            Expr::Negative(it) => Formula::Negate(self.formula(it).into()),
            Expr::BinaryExpr(it) if matches!(it.op, Plus | Minus | Multiply | Divide | Modulo) => {
                Formula::Binary(it.op, self.both(&it.left, &it.right))
            }
            Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
                ("power", [base, exponent]) => {
                    Some(Formula::Power(self.both(base, exponent))).filter(Formula::is_whole)?
                }
                ("abs", [it]) => Formula::Abs(self.formula(it).into()),
                (name, [it]) => Formula::Round(rounding(name)?, self.formula(it).into()),
                _ => return None,
            },
            _ => return None,
        })
    }
}

/// Whether it chooses among doubles and wider numbers, or among such choices.
fn is_rounding_choice(expr: &Expr, scope: &Scope) -> bool {
    let is_inner = |it: &Expr| is_rounding_choice(it, scope);
    let has_inner = match expr {
        Expr::Case(case) => {
            let results = case.when_then_expr.iter().map(|(_, result)| result);
            results.chain(&case.else_expr).any(|it| is_inner(it))
        }
        Expr::ScalarFunction(call) => passes_on(call.name()) && call.args.iter().any(is_inner),
        _ => false,
    };
    has_inner || implicit::rounding(expr, scope) == Kind::Rounded
}

fn rounding(function: &str) -> Option<Rounding> {
    Some(match function {
        "floor" => Rounding::Floor,
        "ceil" => Rounding::Ceil,
        "trunc" => Rounding::Trunc,
        "round" => Rounding::Round,
        _ => return None,
    })
}

/// Of a double, or a list of them, that this very expression makes.
pub fn kind(expr: &Expr, scope: &Scope) -> Kind {
    let has_rounded = || {
        let found = expr.apply_children(|it| match scope.kind(it) {
            Kind::Rounded => Ok(TreeNodeRecursion::Stop),
            _ => Ok(TreeNodeRecursion::Continue),
        });
        found.is_ok_and(|it| it == TreeNodeRecursion::Stop)
    };
    let of_rows = |name: &str| if passes_on(name) { has_rounded() } else { name == "sum" };
    let is_rounded = match expr {
        _ if call_of::<UnlessClose>(expr).is_some() => false,
        Expr::Case(_) | Expr::Negative(_) => has_rounded(),
        Expr::Cast(it) if scope.data_type(&it.expr).is_floating() => has_rounded(),
        Expr::ScalarFunction(call) if passes_on(call.name()) => has_rounded(),
        // These are read back as just that power.
        Expr::ScalarFunction(call)
            if let ("power", [base, _]) = (call.name(), &call.args[..])
                && base.as_literal().is_some_and(|it| matches!(&*it.to_string(), "2" | "10")) =>
        {
            false
        }
        // A statistic is an estimate, which has no other value than its double.
        Expr::AggregateFunction(call) => of_rows(call.func.name()),
        Expr::WindowFunction(call) => of_rows(call.fun.name()),
        _ => !is_exact_constant(expr, scope),
    };
    if is_rounded { Kind::Rounded } else { Kind::Unknown }
}

pub fn is_exact_constant(double: &Expr, scope: &Scope) -> bool {
    let formula = Reader { scope, inputs: Vec::new(), is_wide: false }.formula(double);
    let both = formula.constant().and_then(|exact| Some((exact, formula.in_doubles()?)));
    both.is_some_and(|(exact, rounded)| exact.to_string() == double_text(rounded))
}

/// Takes a double. If it cuts a field out of a wide number, or takes a difference of one, it is
/// rounded only at the end.
pub fn round_last(expr: &mut Expr, scope: &Scope) {
    let (operator, operands) = match &*expr {
        Expr::BinaryExpr(it) => (Some(it.op), vec![&*it.left, &it.right]),
        Expr::ScalarFunction(call) if call.args.len() == 1 && rounding(call.name()).is_some() => {
            (None, Vec::new())
        }
        _ => return,
    };
    let is_remainder = operator == Some(Operator::Modulo);
    let may_cut =
        matches!(operator, None | Some(Operator::Modulo | Operator::Minus | Operator::Plus));
    if !may_cut || scope.data_type(expr) != DataType::Float64 {
        return;
    }
    match Computed::of(expr, scope) {
        Some(it) if it.is_wide && (it.formula.cuts() || it.formula.is_whole()) => {
            *expr = it.formula.call(DataType::Float64, take(expr), it.inputs);
        }
        None if is_remainder && operands.iter().any(|it| scope.kind(it) == Kind::Rounded) => {
            let Expr::BinaryExpr(it) = expr else { return };
            *it.left = unless_close(take(&mut it.left), Vec::new());
            *it.right = unless_close(take(&mut it.right), Vec::new());
        }
        Some(_) | None => {}
    }
}

/// Takes what is cast to an integer or a whole decimal.
pub fn before_whole_cast(value: &mut Expr, to: &DataType, scope: &Scope) {
    let Some(computed) = Computed::of(value, scope) else { return };
    if computed.is_wide || computed.formula.is_whole() && is_wide_decimal(to) {
        *value = computed.digits_for(to, take(value));
    }
}

/// Takes what is cast by `convert`. Where a choice among doubles may have rounded a number, its digits are cast instead.
pub fn before_cast_of_choice(
    value: &mut Expr,
    to: &DataType,
    convert: fn(Expr, DataType) -> Expr,
    scope: &Scope,
) -> Result<()> {
    let is_exact_type = to.is_integer() || to.is_decimal();
    if is_exact_type
        && scope.exact.is_none()
        && scope.data_type(value) == DataType::Float64
        && value.exists(|it| Ok(is_rounding_choice(it, scope)))?
        && let Some(computed) = Computed::of(value, scope)
    {
        let is_large = abs(value.clone()).gt_eq(lit(FIRST_AMBIGUOUS));
        let exact = convert(computed.digits_for(to, value.clone()), to.clone());
        *value = when(is_large, exact).otherwise(convert(take(value), to.clone()))?;
    }
    Ok(())
}

/// Takes operands whose order against the first is asked, in one row. A rounded double among them
/// then fails only beside a number that is close to it.
pub fn watch_for_ties(operands: &mut [Operand]) {
    let is_exact = |it: &Operand| {
        is_bytes(&it.ty) && it.kind.sign().is_some()
            || is_text(&it.ty) && constant_text(it.expr).is_none()
            || is_wide_decimal(&it.ty) && is_whole(&it.ty)
    };
    for at in 0..operands.len() {
        if operands[at].kind != Kind::Rounded || operands[at].computed.is_some() {
            continue;
        }
        let others = if at == 0 { &operands[1..] } else { &operands[..1] };
        let keys: Vec<_> = others.iter().filter(|it| is_exact(it)).map(Operand::sort_key).collect();
        if !keys.is_empty() {
            operands[at].wrap(|it| unless_close(it, keys));
            operands[at].kind = Kind::Unknown;
        }
    }
}

/// Takes numbers that are compared, among which are a wide decimal and a double. SQL would round
/// the decimal, unless the double is a constant that is written out.
pub fn compare_with_decimals(operands: &mut [Operand]) {
    let constant = |it: &Operand| it.computed.as_ref()?.formula.constant();
    let doubles = || operands.iter().filter(|it| it.ty.is_floating());
    if doubles().all(|it| constant(it).is_some()) {
        for operand in operands.iter_mut().filter(|it| it.expr.as_literal().is_none()) {
            if let Some(value) = constant(operand) {
                *operand.expr = cast(lit(value.to_string()), DataType::Float64);
            }
        }
    } else if operands.iter().all(|it| !it.ty.is_decimal() || is_whole(&it.ty)) {
        operands.iter_mut().for_each(|it| it.make_sort_key(false));
    }
}
