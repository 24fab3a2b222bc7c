//! Resolves one expression whose operands have been resolved.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::error::Result;
use datafusion::functions_nested::expr_fn::{array_element, map_extract, map_keys};
use datafusion::logical_expr::expr::{InList, InSubquery, ScalarFunction, SetComparison};
use datafusion::logical_expr::{
    self, Cast, Expr, ExprSchemable, Operator, ScalarUDF, SortExpr, Subquery, TryCast, lit,
    try_cast, when,
};

use super::comparison::{Test, as_digits, compare, order, search, spell_as_sought, spellings};
use super::kind::Kind;
use super::operand::{Operand, binary, shown};
use super::order_guard::guard;
use super::scope::{Scope, constant_bytes, constant_text};
use super::{doubles, hex_text, implicit, project, text};
use crate::Leaves;
use crate::arithmetic::{Arithmetic, Operation};
use crate::bytes::{after_prefix, has_leaf, is_bytes, is_hex, is_text, list_item};
use crate::integer::{is_whole, type_name};
use crate::mixed::HEX_HINT;
use crate::numbers::{Convert, Target, conversion, conversion_from};
use crate::planner::{FINDING, PICKING, Pending, UNIFYING, Untyped};
use crate::reading::Form;
use crate::refusal;
use crate::rewrite::call_of;
use crate::slices::Slice;
use crate::types::WORD;

pub fn resolve(expr: &mut Expr, scope: &Scope) -> Result<()> {
    let is_exact = scope.exact.is_some();
    match expr {
        Expr::BinaryExpr(it) if is_exact && test(it.op).is_none() => {}
        Expr::Like(_) if is_exact => {}
        Expr::BinaryExpr(it) if it.op == Operator::StringConcat => {
            hex_text::check_prefixes(&[&it.left, &it.right], scope)?;
        }
        Expr::BinaryExpr(it) if matches!(it.op, Operator::Eq | Operator::NotEq) => {
            let is_constant = |it| constant_text(it).is_some() || constant_bytes(it).is_some();
            let (value, other) = match is_constant(&it.left) {
                true => (&mut it.right, &mut it.left),
                false => (&mut it.left, &mut it.right),
            };
            if let Some(list) = equal_to_any(value, std::slice::from_mut(other), scope)? {
                *expr = Expr::InList(InList::new(value.clone(), list, it.op == Operator::NotEq));
            }
        }
        Expr::InList(it) => {
            if let Some(list) = equal_to_any(&mut it.expr, &mut it.list, scope)? {
                it.list = list;
            }
        }
        Expr::BinaryExpr(it) if let Some(test) = test(it.op) => {
            compare_in_row(operands([&mut *it.left, &mut it.right], scope), test)?;
        }
        Expr::BinaryExpr(_) => doubles::round_last(expr, scope),
        Expr::Between(it) => {
            compare_in_row(
                operands([&mut *it.expr, &mut it.low, &mut it.high], scope),
                Test::Order,
            )?;
        }
        Expr::InSubquery(InSubquery { expr: value, subquery, .. }) => {
            compare_with_rows(value, subquery, Test::Equality, scope)?;
        }
        Expr::SetComparison(SetComparison { expr: value, subquery, op, .. }) => {
            compare_with_rows(value, subquery, test(*op).unwrap_or(Test::Equality), scope)?;
        }
        Expr::Like(it) if !it.case_insensitive => {
            hex_text::search(&mut it.expr, &mut it.pattern, scope)
        }
        Expr::Case(case) => {
            let (tests, results): (Vec<_>, Vec<_>) = case
                .when_then_expr
                .iter_mut()
                .map(|(when, then)| (&mut **when, &mut **then))
                .unzip();
            if let Some(value) = case.expr.as_deref_mut() {
                compare(&mut operands([value].into_iter().chain(tests), scope), Test::Equality)?;
            }
            unify(&mut operands(results.into_iter().chain(case.else_expr.as_deref_mut()), scope))?;
        }
        Expr::Cast(Cast { expr: value, field }) => {
            cast(value, field.data_type(), scope)?;
            doubles::before_cast_of_choice(value, field.data_type(), logical_expr::cast, scope)?;
        }
        Expr::TryCast(TryCast { expr: value, field }) => {
            cast(value, field.data_type(), scope)?;
            check_try_cast(value, field.data_type(), scope)?;
            doubles::before_cast_of_choice(value, field.data_type(), try_cast, scope)?;
        }
        Expr::AggregateFunction(call) => {
            // With `DISTINCT`, a sort key must stay one of the arguments.
            for argument in call.params.args.iter_mut().filter(|_| call.params.distinct) {
                if call.params.order_by.iter().any(|key| key.expr == *argument) {
                    guard(&mut [Operand::new(argument, scope)]);
                }
            }
            sort(&mut call.params.order_by, scope)?;
            aggregate(call.func.name(), &mut call.params.args, scope)?;
        }
        Expr::WindowFunction(call) => {
            sort(&mut call.params.order_by, scope)?;
            aggregate(call.fun.name(), &mut call.params.args, scope)?;
        }
        // Written as casts, they are judged as casts.
        Expr::ScalarFunction(call)
            if let Some(is_try) = casting(call.name())
                && let [value, _] = &call.args[..] =>
        {
            let value = Box::new(value.clone());
            let to = expr.get_type(&scope.schema)?;
            *expr = match is_try {
                true => Expr::TryCast(TryCast::new(value, to)),
                false => Expr::Cast(Cast::new(value, to)),
            };
            resolve(expr, scope)?;
        }
        Expr::ScalarFunction(call) => {
            if let Some(replacement) = function(call, scope)? {
                *expr = replacement;
            }
            if !is_exact {
                doubles::round_last(expr, scope);
            }
        }
        _ => {}
    }
    if is_exact { Ok(()) } else { implicit::check_digits(expr, scope) }
}

/// They take out each item that they find, and not only the first.
const TAKING_SEVERAL: [&str; 5] =
    ["array_except", "array_remove_all", "array_remove_n", "array_replace_all", "array_replace_n"];

/// If the function is a cast: whether it gives null where it would fail.
fn casting(function: &str) -> Option<bool> {
    match function {
        "arrow_cast" | "cast_to_type" => Some(false),
        "arrow_try_cast" | "try_cast_to_type" => Some(true),
        _ => None,
    }
}

pub fn test(operator: Operator) -> Option<Test> {
    use Operator::{Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq};
    match operator {
        Eq | NotEq | IsDistinctFrom | IsNotDistinctFrom => Some(Test::Equality),
        Lt | LtEq | Gt | GtEq => Some(Test::Order),
        _ => None,
    }
}

fn operands<'a>(exprs: impl IntoIterator<Item = &'a mut Expr>, scope: &Scope) -> Vec<Operand<'a>> {
    exprs.into_iter().map(|expr| Operand::new(expr, scope)).collect()
}

fn compare_in_row(mut operands: Vec<Operand>, test: Test) -> Result<()> {
    // The sides of an equality must stay apart, for a join to be made of it.
    if test == Test::Order {
        doubles::watch_for_ties(&mut operands);
    }
    compare(&mut operands, test)
}

pub fn sort(keys: &mut [SortExpr], scope: &Scope) -> Result<()> {
    keys.iter_mut().try_for_each(|key| order(&mut [Operand::new(&mut key.expr, scope)]))
}

/// A longer list, if a constant in this one has several spellings.
fn equal_to_any(value: &mut Expr, list: &mut [Expr], scope: &Scope) -> Result<Option<Vec<Expr>>> {
    let mut all = operands([value].into_iter().chain(list), scope);
    let is_unsure =
        matches!(all[0].kind, Kind::Named(_) | Kind::Untyped { .. } | Kind::Mixed | Kind::Bytes);
    let is_constant = |it: &Operand| constant_bytes(it.expr).is_some() || it.ty.is_null();
    if all[0].is_exact || !(is_unsure && is_bytes(&all[0].ty) && all[1..].iter().all(is_constant)) {
        return compare(&mut all, Test::Equality).map(|()| None);
    }
    let mut longer = Vec::new();
    for at in 1..all.len() {
        if let Some(spellings) = spellings(&all[0], &all[at])? {
            longer.extend(spellings);
            continue;
        }
        all.swap(1, at);
        compare(&mut all[..2], Test::Equality)?;
        all.swap(1, at);
        longer.push(all[at].expr.clone());
    }
    Ok((longer.len() >= all.len()).then_some(longer))
}

fn compare_with_rows(
    value: &mut Expr,
    rows: &mut Subquery,
    test: Test,
    scope: &Scope,
) -> Result<()> {
    let kinds = scope.subquery(rows).to_vec();
    let values = match value {
        Expr::ScalarFunction(tuple) if tuple.name() == "struct" && kinds.len() > 1 => {
            &mut tuple.args[..]
        }
        _ => std::slice::from_mut(value),
    };
    let mut values = values.iter_mut();
    rows.subquery = project(Arc::clone(&rows.subquery), &kinds, |column| match values.next() {
        Some(value) => {
            let mut both = [Operand::new(value, scope), column];
            implicit::check_compared(&mut both, scope)?;
            compare(&mut both, test)
        }
        None => Ok(()),
    })?;
    Ok(())
}

/// The one type that holds these numbers, if any is a word: whether it is signed.
pub fn common_sign(operands: &[Operand]) -> Option<bool> {
    let is_negative = |it: &Operand| it.constant(false).is_some_and(|value| value.is_negative());
    let signed = operands.iter().filter_map(|it| it.kind.sign()).max()?;
    Some(signed || operands.iter().any(is_negative))
}

/// Gives one type to the values that an expression chooses among.
fn unify(operands: &mut [Operand]) -> Result<()> {
    let other = operands.iter().find(|it| !it.is_number());
    if let (Some(signed), None) = (common_sign(operands), other)
        && !operands.iter().any(|it| it.ty.is_nested())
    {
        return operands.iter_mut().try_for_each(|it| it.convert(signed));
    }
    let bytes = other.filter(|it| is_bytes(&it.ty)).or(operands.iter().find(|it| is_bytes(&it.ty)));
    if let Some(bytes) = bytes.filter(|_| operands.iter().any(|it| it.ty.is_numeric())) {
        return bytes.not_a_number();
    }
    operands.iter().find(|it| it.odd).map_or(Ok(()), Operand::odd_digits)
}

fn cast(value: &mut Expr, to: &DataType, scope: &Scope) -> Result<()> {
    let from = scope.data_type(value);
    if from == DataType::Float64 && is_whole(to) {
        doubles::before_whole_cast(value, to, scope);
        return Ok(());
    }
    if is_text(&from) && list_item(to).is_some() {
        let cause = format!("not supported: a cast of the text `{}` to a list", shown(value));
        return refusal(cause, "split it, as in `string_to_array(translate(x, '[]\" ', ''), ',')`");
    }
    if has_leaf(&from, is_text) && has_leaf(to, is_bytes) && !has_leaf(&from, is_bytes) {
        let is_plain_text = constant_text(value)
            .is_some_and(|text| text.is_empty() || !(after_prefix(text).is_some() || is_hex(text)));
        let cause = format!("a cast of `{}` gives the bytes of its characters", shown(value));
        let hint = format!("{HEX_HINT}; `unhex(encode(x, 'hex'))` gives the bytes of UTF-8");
        return if is_plain_text { Ok(()) } else { refusal(cause, hint) };
    }
    let reads_digits = has_leaf(&from, is_text) && has_leaf(to, DataType::is_numeric);
    let form = match reads_digits {
        true => {
            let kind = scope.kind(value);
            text::before_cast(value, &kind, scope)?
        }
        false => Form::Cast,
    };
    if has_leaf(&from, is_bytes) && (to.is_numeric() || has_leaf(to, is_text)) {
        let mut operand = Operand::new(value, scope);
        let target = if to.is_floating() { Target::Double } else { Target::Text };
        match operand.kind.sign().filter(|_| is_bytes(&from)) {
            Some(signed) => operand.wrap(|word| conversion(signed, target).call(vec![word])),
            None if to.is_numeric() => return operand.not_a_number(),
            None if garbles(&operand.kind, &from, to, holds_no_text) => {
                let cause =
                    format!("a cast of `{}` would take its bytes for text", operand.shown());
                return refusal(cause, "write `hex(x)`, or `unnest` its numbers and cast each");
            }
            None => {}
        }
    }
    read_digits(value, &from, to, form)
}

/// Makes decimal digits of all text in `value` that its cast to `to` takes for a number.
pub fn read_digits(value: &mut Expr, from: &DataType, to: &DataType, form: Form) -> Result<()> {
    if is_text(from) && to.is_numeric() {
        as_digits(value, form);
        return Ok(());
    }
    digits(&form).before_cast(value, from, to).map(drop)
}

pub fn digits(form: &Form) -> Leaves {
    let applies = |from: &DataType, to: &DataType| is_text(from) && to.is_numeric();
    let convert: fn(&_) -> _ = match form {
        Form::Decimal => |it| Form::Decimal.decimal_digits(it),
        Form::Cast => |it| Form::Cast.decimal_digits(it),
        Form::Doubted { is_cast: true } => |it| Form::Doubted { is_cast: true }.decimal_digits(it),
        Form::Doubted { .. } => |it| Form::Doubted { is_cast: false }.decimal_digits(it),
        Form::Width(_) => |it| Form::Width(WORD).decimal_digits(it),
        Form::Unknown | Form::Undeclared(_) => |it| Form::Unknown.decimal_digits(it),
    };
    Leaves { name: "digits", applies, convert }
}

/// A table's binary may be addresses under any name. A `CAST` then fails, but this would give nulls.
fn check_try_cast(value: &Expr, to: &DataType, scope: &Scope) -> Result<()> {
    let is_meant = matches!(value, Expr::ScalarFunction(call) if call.name() == "unhex");
    if is_meant || !garbles(&scope.kind(value), &scope.data_type(value), to, Kind::may_be_words) {
        return Ok(());
    }
    refusal(
        format!(
            "a TRY_CAST of `{}` would be null for an address, a hash or a number",
            shown(value)
        ),
        "write `hex(x)` for those; for UTF-8, `CAST(x AS TEXT)`, or `TRY_CAST(unhex(hex(x)) AS TEXT)` \
         to get null where it is invalid",
    )
}

fn holds_no_text(kind: &Kind) -> bool {
    kind.has_number() || matches!(kind, Kind::Address | Kind::Named(_))
}

/// Whether a cast makes text of bytes whose kind `is_unfit`.
fn garbles(kind: &Kind, from: &DataType, to: &DataType, is_unfit: fn(&Kind) -> bool) -> bool {
    match (from, to) {
        (DataType::Struct(from), DataType::Struct(to)) => {
            from.iter().enumerate().any(|(at, it)| {
                let (kind, to) =
                    (kind.field(it.name()), to.find(it.name()).map(|found| found.1).or(to.get(at)));
                to.is_some_and(|to| garbles(&kind, it.data_type(), to.data_type(), is_unfit))
            })
        }
        _ if let Some(to) = list_item(to) => {
            garbles(kind, list_item(from).unwrap_or(from), to, is_unfit)
        }
        // A whole list or struct is shown with its bytes in hex.
        _ if from.is_nested() => is_text(to) && kind.has_number(),
        _ => is_bytes(from) && is_text(to) && is_unfit(kind),
    }
}

/// The node that holds it turns the key of a signed `min` or `max` back into a word.
fn aggregate(name: &str, arguments: &mut [Expr], scope: &Scope) -> Result<()> {
    match (name, arguments) {
        ("min" | "max", [value]) => order(&mut [Operand::new(value, scope)]),
        ("lag" | "lead", [value, _, default]) => {
            let (value, mut default) = (Operand::new(value, scope), Operand::new(default, scope));
            match value.kind.sign().filter(|_| is_bytes(&value.ty) && default.is_number()) {
                Some(signed) => default.convert(signed),
                None if is_bytes(&value.ty) && default.ty.is_numeric() => value.not_a_number(),
                None => Ok(()),
            }
        }
        _ => Ok(()),
    }
}

pub fn from_sort_key(key: Expr) -> Expr {
    Slice::Substring.function().call(vec![key, lit(2_i64)])
}

fn function(call: &mut ScalarFunction, scope: &Scope) -> Result<Option<Expr>> {
    let function = Arc::clone(&call.func);
    if let Some(Untyped { pending, .. }) = function.inner().downcast_ref() {
        return bind(*pending, &mut call.args, scope);
    }
    if let Some(read) = function.inner().downcast_ref::<Arithmetic>()
        && let [value] = &mut call.args[..]
    {
        let mut value = Operand::new(value, scope);
        value.unround();
        let from = value.kind.sign().filter(|_| is_bytes(&value.ty)).unwrap_or(read.signed);
        let read = Arithmetic::new(Operation::Read, [from; 2], read.signed);
        call.func = Arc::new(read.with_form(value.kind.form()).into());
        return Ok(None);
    }
    if let Some(convert) = function.inner().downcast_ref::<Convert>()
        && let Some(word) = call.args.first_mut()
    {
        match scope.kind(word) {
            Kind::Number { signed } => call.func = Arc::new(conversion(signed, convert.target)),
            Kind::DecimalText => {
                let read = Arithmetic::read(convert.signed).with_form(Form::Decimal);
                *word = read.call(vec![std::mem::take(word)]);
            }
            kind @ (Kind::Address | Kind::Fixed(_) | Kind::Cut(_))
                if kind.width() != Some(WORD) =>
            {
                let cause = format!(
                    "`{}` takes 32 bytes, which `{}` has not",
                    function.name(),
                    shown(word)
                );
                let read = type_name(convert.signed);
                return refusal(cause, format!("put it in `to_{read}(...)`, which reads fewer"));
            }
            kind => {
                call.func = Arc::new(conversion_from(kind.form(), convert.signed, convert.target))
            }
        }
        return Ok(None);
    }
    match (function.name(), &mut call.args[..]) {
        ("nullif", [value, other]) => {
            let (value, mut other) = (Operand::new(value, scope), Operand::new(other, scope));
            match value.kind.sign().filter(|_| is_bytes(&value.ty) && other.is_number()) {
                Some(signed) => other.convert(signed)?,
                None if is_bytes(&other.ty)
                    && other.kind.sign().is_some()
                    && !matches!(value.kind, Kind::Untyped { stored: true, .. }) =>
                {
                    unify(&mut [value, other])?;
                }
                None if is_bytes(&other.ty) && value.ty.is_numeric() => other.not_a_number()?,
                None => search([value, other], true)?,
            }
        }
        (name, arguments) if UNIFYING.contains(&name) => {
            unify(&mut operands(&mut *arguments, scope))?;
            if matches!(name, "greatest" | "least") {
                let kind = Kind::any_of(arguments.iter().map(|it| scope.kind(it)));
                let mut all = operands(arguments, scope);
                // The guard needs the widths of what it does not watch.
                for operand in all.iter_mut().filter(|_| !kind.may_hide_sign()) {
                    operand.kind = kind.clone();
                }
                order(&mut all)?;
                if kind.sign() == Some(true) {
                    return Ok(Some(from_sort_key(Expr::ScalarFunction(call.clone()))));
                }
            }
        }
        (name, [list, item, rest @ ..]) if FINDING.contains(&name) || PICKING.contains(&name) => {
            search(
                [&mut *list, &mut *item].map(|it| Operand::new(it, scope)),
                PICKING.contains(&name),
            )?;
            if TAKING_SEVERAL.contains(&name) {
                let both = [list, item].map(|it| Operand::new(it, scope));
                let count = rest.last().filter(|_| name.ends_with("_n"));
                spell_as_sought(both, name == "array_except", count);
            }
        }
        (name @ ("get_field" | "map_extract"), [map, key])
            if matches!(scope.data_type(map), DataType::Map(..)) =>
        {
            search([&mut map_keys(map.clone()), key].map(|it| Operand::new(it, scope)), true)?;
            // `get_field` takes only a constant of the keys' very type.
            let mut found = map_extract(map.clone(), key.clone());
            if name == "get_field" && scope.exact.is_none() {
                implicit::check_digits(&mut found, scope)?;
            }
            return Ok(Some(if name == "get_field" {
                array_element(found, lit(1_i64))
            } else {
                found
            }));
        }
        ("array_min" | "array_max" | "array_sort", [list, ..]) => {
            order(&mut [Operand::new(list, scope)])?;
        }
        ("array_element", [list, Expr::Literal(ScalarValue::Int64(Some(0)), _)]) => {
            let list = shown(list);
            let cause = format!("`{list}[0]` is always null, since lists count from 1");
            return refusal(cause, format!("the first item is `{list}[1]`"));
        }
        ("to_timestamp_seconds", [time]) if scope.exact.is_none() => {
            return of_seconds_in_hex(&function, time, scope);
        }
        ("concat", parts) => hex_text::check_prefixes(&parts.iter().collect::<Vec<_>>(), scope)?,
        ("starts_with" | "ends_with" | "contains" | "strpos", [text, part]) => {
            hex_text::search(text, part, scope);
        }
        (name @ ("unhex" | "hex" | "to_address"), [text])
            if let Some(text) = constant_text(text) =>
        {
            let digits = after_prefix(text).unwrap_or(text);
            let Some(bytes) =
                const_hex::decode(digits).ok().filter(|it| 2 * it.len() == digits.len())
            else {
                let cause = format!("`{name}` is given '{text:.80}', which is not hex");
                return refusal(
                    cause,
                    "write pairs of hex digits, with one `0x` or none, and no spaces",
                );
            };
            return Ok((name == "unhex").then(|| binary(&bytes)));
        }
        _ => {}
    }
    Ok(None)
}

/// Exports spell a block's time as a word too, or as hex with `0x`. None if `time` can be neither.
fn of_seconds_in_hex(to_time: &ScalarUDF, time: &Expr, scope: &Scope) -> Result<Option<Expr>> {
    let of_number = |mut number: Expr| {
        resolve(&mut number, scope)?;
        cast(&mut number, &DataType::Int64, scope)?;
        Result::<_>::Ok(to_time.call(vec![Expr::Cast(Cast::new(number.into(), DataType::Int64))]))
    };
    let number = Arithmetic::read(false).call(vec![time.clone()]);
    let ty = scope.data_type(time);
    if is_bytes(&ty) {
        return of_number(number).map(Some);
    }
    if !is_text(&ty) || !time.any_column_refs() {
        return Ok(None);
    }
    let mut choice = when(time.clone().ilike(lit("0x%")), of_number(number)?);
    choice.otherwise(to_time.call(vec![time.clone()])).map(Some)
}

fn bind(pending: Pending, arguments: &mut [Expr], scope: &Scope) -> Result<Option<Expr>> {
    let operation = match pending {
        // The expression around them says what they are.
        Pending::Number | Pending::OddHex => return Ok(None),
        Pending::Operation(Operation::Total) => {
            let signed = scope.kind(&arguments[0]) == Kind::Half { signed: true };
            let total = Arithmetic::new(Operation::Total, [signed; 2], signed);
            return Ok(Some(total.call(arguments.to_vec())));
        }
        Pending::Operation(operation) => Some(operation),
        Pending::Double => None,
    };
    let mut operands = operands(&mut *arguments, scope);
    let mut words = operands.iter().filter(|it| is_bytes(&it.ty));
    let unknown = words.clone().find(|it| !it.is_number());
    let (Some(signed), None) = (common_sign(&operands), unknown) else {
        return unknown.or(words.next()).unwrap_or(&operands[0]).not_a_number();
    };
    for operand in &mut operands {
        let constant = operand.computed.as_ref().and_then(|it| it.formula.constant());
        match operand.ty.is_floating() && constant.is_none_or(|it| it.is_whole()) {
            true => operand.unround(),
            false => operand.check_whole()?,
        }
    }
    let sign = |it: &Operand| it.kind.sign().unwrap_or(signed && it.kind == Kind::Fixed(WORD));
    let signs = [0, operands.len() - 1].map(|at| sign(&operands[at]));
    let function = match operation {
        None => conversion(signed, Target::Double),
        Some(Operation::Negate) => Arithmetic::new(Operation::Negate, signs, true).into(),
        Some(Operation::Abs) => Arithmetic::new(Operation::Abs, signs, false).into(),
        Some(operation) => {
            Arithmetic::new(operation, signs, signed).with_form(Form::Decimal).into()
        }
    };
    Ok(Some(function.call(arguments.to_vec())))
}

/// Takes an expression that has been resolved whole, and refuses any constant that nothing took.
pub fn check_bound(expr: &Expr, scope: &Scope) -> Result<()> {
    match call_of::<Untyped>(expr) {
        Some(_) => {
            let mut expr = expr.clone();
            let operand = Operand::new(&mut expr, scope);
            if operand.odd {
                return operand.odd_digits();
            }
            let cause = format!("the number `{}` stands beside binary", operand.shown());
            refusal(cause, "make words of both with `to_uint256(x)` or `to_int256(x)`")
        }
        None => Ok(()),
    }
}
