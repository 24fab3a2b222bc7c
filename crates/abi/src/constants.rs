//! Reads numbers in SQL text as they were meant, where the parser would read something else.

use std::ops::ControlFlow;

use datafusion::error::Result;
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Expr, Value};
use datafusion::sql::sqlparser::dialect::{Dialect, GenericDialect};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};

use crate::integer::type_name;
use crate::planner::word_cast;
use crate::refusal;

const MAX_DECIMAL_DIGITS: usize = 76;

/// The parser ends a number at the first character that is no digit, and takes the rest for an
/// alias. So this joins `1_000` again, and refuses `10k`, `0XA0` and `0x0xa0`.
pub fn tokenize(text: &str) -> Result<Vec<TokenWithSpan>> {
    tokenize_in(&GenericDialect, text)
}

/// The same, with the comments and the quotes of another `dialect`.
pub fn tokenize_in(dialect: &dyn Dialect, text: &str) -> Result<Vec<TokenWithSpan>> {
    let all = Tokenizer::new(dialect, text).tokenize_with_location();
    let mut tokens: Vec<TokenWithSpan> = Vec::new();
    for next in all.map_err(ParserError::from)? {
        let is_name = matches!(tokens[..], [.., TokenWithSpan { token: Token::Period, .. }, _]);
        let Some(last) = tokens.last_mut().filter(|_| !is_name) else {
            tokens.push(next);
            continue;
        };
        match (&mut last.token, &next.token) {
            (Token::Number(digits, false), Token::Word(word))
                if word.quote_style.is_none()
                    && word.value.starts_with('_')
                    && (digits.clone() + &word.value.replace('_', "")).parse::<f64>().is_ok() =>
            {
                *digits += &word.value.replace('_', "");
            }
            // After a word, `.5` is a period and a number.
            (Token::Number(digits, false), Token::Period) if !digits.contains('.') => {
                *digits += "."
            }
            (Token::Number(digits, false), Token::Number(rest, false)) => *digits += rest,
            (Token::Number(..) | Token::HexStringLiteral(_), Token::Word(word))
                if word.quote_style.is_none() && word.keyword == Keyword::NoKeyword =>
            {
                let at = last.span.start;
                let cause = format!(
                    "the constant at line {}, column {} runs into `{:.80}`",
                    at.line, at.column, word.value
                );
                let hint = "write digits, or one `0x` and hex digits; a name goes after a space, \
                            and in double quotes if it starts with a digit or has a `-`";
                return refusal(cause, hint);
            }
            _ => {
                tokens.push(next);
                continue;
            }
        }
        last.span.end = next.span.end;
    }
    Ok(tokens)
}

/// A whole number of over 64 bits would be read as a double. Where it is compared, made a word or
/// part of a remainder or a mask, this casts it from its digits.
pub fn keep_wide_numbers(expr: &mut Expr) -> ControlFlow<()> {
    use BinaryOperator::{BitwiseAnd, BitwiseOr, Eq, Gt, GtEq, Lt, LtEq, Modulo, NotEq, Xor};
    let operands: Vec<&mut Expr> = match expr {
        Expr::BinaryOp {
            left,
            op: Eq | NotEq | Lt | LtEq | Gt | GtEq | Modulo | BitwiseAnd | BitwiseOr | Xor,
            right,
        } => {
            vec![left, right]
        }
        Expr::Between { low, high, .. } => vec![low, high],
        Expr::Cast { expr: number, kind, data_type, .. }
            if word_cast(kind, data_type).is_some() =>
        {
            vec![number]
        }
        Expr::InList { list, .. } => list.iter_mut().collect(),
        Expr::Function(ast::Function {
            name, args: ast::FunctionArguments::List(list), ..
        }) if matches!(name.to_string().to_lowercase().as_str(), "to_uint256" | "to_int256") => {
            match &mut list.args[..] {
                [ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(number))] => vec![number],
                _ => Vec::new(),
            }
        }
        _ => Vec::new(),
    };
    for operand in operands {
        let (sign, unsigned) = match &*operand {
            Expr::UnaryOp { op: ast::UnaryOperator::Minus, expr } => ("-", &**expr),
            other => ("", other),
        };
        let Expr::Value(ast::ValueWithSpan { value: Value::Number(digits, _), .. }) = unsigned
        else {
            continue;
        };
        let number = format!("{sign}{digits}");
        let is_narrow = number.parse::<i64>().is_ok() || number.parse::<u64>().is_ok();
        if is_narrow || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
            continue;
        }
        let exact = match digits.len() {
            len @ ..=MAX_DECIMAL_DIGITS => format!("CAST('{number}' AS DECIMAL({len}, 0))"),
            _ => format!("to_{}('{number}')", type_name(!sign.is_empty())),
        };
        let parsed =
            Parser::new(&GenericDialect).try_with_sql(&exact).and_then(|mut it| it.parse_expr());
        *operand = parsed.expect("it is an expression");
    }
    ControlFlow::Continue(())
}
