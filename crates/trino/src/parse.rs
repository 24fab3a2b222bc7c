//! Fits Trino's grammar to the parser, which has no dialect for it.

use std::any::TypeId;

use datafusion::sql::sqlparser::dialect::{Dialect, GenericDialect, Precedence};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use itertools::Itertools;

/// The last argument of a call that had `OMIT QUOTES`. No name has capitals once it is prepared.
pub const OMIT_QUOTES: &str = "OMIT QUOTES";

/// Its comments do not nest. Its parser takes tokens that are [`prepare`]d.
#[derive(Debug)]
pub struct Trino;

impl Dialect for Trino {
    fn dialect(&self) -> TypeId {
        TypeId::of::<GenericDialect>()
    }

    fn is_identifier_start(&self, char: char) -> bool {
        GenericDialect.is_identifier_start(char)
    }

    fn is_identifier_part(&self, char: char) -> bool {
        GenericDialect.is_identifier_part(char)
    }

    fn get_next_precedence(&self, parser: &Parser) -> Option<Result<u8, ParserError>> {
        let below_sums = self.prec_value(Precedence::PlusMinus) - 1;
        (parser.peek_token_ref().token == Token::StringConcat).then_some(Ok(below_sums))
    }

    fn require_interval_qualifier(&self) -> bool {
        true
    }

    fn supports_comma_separated_trim(&self) -> bool {
        true
    }

    fn supports_filter_during_aggregation(&self) -> bool {
        true
    }

    fn supports_group_by_expr(&self) -> bool {
        true
    }

    fn supports_lambda_functions(&self) -> bool {
        true
    }

    fn supports_parens_around_table_factor(&self) -> bool {
        true
    }

    fn supports_unicode_string_literal(&self) -> bool {
        true
    }

    fn supports_window_clause_named_window_reference(&self) -> bool {
        true
    }

    fn allow_extract_custom(&self) -> bool {
        true
    }
}

/// What an open bracket belongs to.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Bracket {
    Cast,
    /// It was added around a row of `VALUES` that had none.
    Row,
    Other,
}

/// Puts names in lower case, as Trino does even with quoted ones. Makes one name of each cast's type,
/// puts brackets around bare rows of `VALUES`, and makes an argument of `OMIT QUOTES`.
pub fn prepare(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let tokens = tokens.into_iter().filter(|it| !matches!(it.token, Token::Whitespace(_)));
    let mut tokens = tokens.map(in_lower_case).peekable();
    let (mut prepared, mut open) = (Vec::<TokenWithSpan>::new(), Vec::new());
    while let Some(next) = tokens.next() {
        let (last, span) = (prepared.last().map(|it| it.token.clone()), next.span);
        let mut push = |token| prepared.push(TokenWithSpan { token, span });
        if open.last() == Some(&Bracket::Row) && ends_row(&next.token) {
            push(Token::RParen);
            if next.token == Token::Comma {
                [Token::Comma, Token::LParen].into_iter().for_each(push);
                continue;
            }
            open.pop();
        }
        let ahead = tokens.peek().map_or(Token::EOF, |it| it.token.clone());
        push(next.token.clone());
        match (&next.token, keyword(&next.token)) {
            (Token::LParen, _) => open.push(match last.as_ref().map(keyword) {
                Some(Keyword::CAST | Keyword::TRY_CAST) => Bracket::Cast,
                _ => Bracket::Other,
            }),
            (Token::LBracket, _) => open.push(Bracket::Other),
            (Token::RParen | Token::RBracket, _) => drop(open.pop()),
            (_, Keyword::AS) if open.last() == Some(&Bracket::Cast) => {
                let mut depth = 0;
                let mut is_inside = |it: &TokenWithSpan| {
                    depth += i32::from(it.token == Token::LParen);
                    depth -= i32::from(it.token == Token::RParen);
                    depth >= 0
                };
                let ty = std::iter::from_fn(|| tokens.next_if(&mut is_inside)).join(" ");
                push(Token::make_word(&ty, Some('"')));
            }
            (_, Keyword::VALUES) if starts_query(last.as_ref()) && is_bare_row(&ahead) => {
                push(Token::LParen);
                open.push(Bracket::Row);
            }
            _ if is_word(&next.token, "omit") && is_word(&ahead, "quotes") => {
                for word in ["quotes", "on", "scalar", "string"] {
                    tokens.next_if(|it| is_word(&it.token, word));
                }
                prepared.pop();
                let argument = [Token::Comma, Token::make_word(OMIT_QUOTES, Some('"'))];
                prepared.extend(argument.map(|token| TokenWithSpan { token, span }));
            }
            _ => {}
        }
    }
    if open.last() == Some(&Bracket::Row) {
        prepared.push(TokenWithSpan::wrap(Token::RParen));
    }
    prepared
}

fn in_lower_case(mut token: TokenWithSpan) -> TokenWithSpan {
    if let Token::Word(word) = &mut token.token {
        word.value = word.value.to_lowercase();
    }
    token
}

fn keyword(token: &Token) -> Keyword {
    if let Token::Word(word) = token { word.keyword } else { Keyword::NoKeyword }
}

fn is_word(token: &Token, word: &str) -> bool {
    matches!(token, Token::Word(it) if it.quote_style.is_none() && it.value == word)
}

/// Whether a query may follow it. Dune lets a column be named `values`.
fn starts_query(last: Option<&Token>) -> bool {
    use Keyword::{ALL, EXCEPT, INTERSECT, UNION};
    last.is_none_or(|it| {
        *it == Token::LParen || matches!(keyword(it), ALL | EXCEPT | INTERSECT | UNION)
    })
}

fn is_bare_row(first: &Token) -> bool {
    !matches!(first, Token::LParen | Token::RParen | Token::Comma | Token::LBracket)
        && keyword(first) != Keyword::ROW
}

fn ends_row(token: &Token) -> bool {
    use Keyword::{EXCEPT, INTERSECT, LIMIT, ORDER, UNION};
    matches!(token, Token::Comma | Token::RParen | Token::SemiColon)
        || matches!(keyword(token), EXCEPT | INTERSECT | LIMIT | ORDER | UNION)
}
