//! What can be told of a query without its tables.

use std::collections::BTreeSet;

use datafusion::sql::sqlparser::tokenizer::Token;
use rebundle_model::Problem;
use rebundle_model::plan::Dialect;
use rebundle_model::project::{Outline, OutlineQuestion};

use crate::Select;
use crate::select::{as_shown, tokenize};

pub fn outline(question: OutlineQuestion) -> Result<Outline, Problem> {
    let OutlineQuestion { mut function, earlier } = question;
    let own = words(&function.text, function.dialect)?;
    let params = BTreeSet::from_iter(own.iter().filter_map(|it| match it {
        Token::Placeholder(name) => name.strip_prefix('$').map(String::from),
        _ => None,
    }));
    function.params.retain(|name, _| params.contains(name));
    Ok(Outline {
        tables: Select::of(&function)?.sources()?,
        params,
        is_as_before: earlier
            .iter()
            .all(|it| words(it, function.dialect).is_ok_and(|its| its == own)),
    })
}

/// Without comments, spaces and the closing semicolon.
fn words(text: &str, dialect: Dialect) -> Result<Vec<Token>, Problem> {
    let all = tokenize(&as_shown(text), dialect)?.into_iter();
    let is_layout = |it: &Token| matches!(it, Token::Whitespace(_) | Token::SemiColon);
    Ok(all.map(|it| it.token).filter(|it| !is_layout(it)).collect())
}

#[cfg(test)]
mod tests {
    use rebundle_model::plan::{Function, Language};

    use super::*;

    #[test]
    fn only_comments_and_layout_leave_a_query_as_it_was() {
        let mut function = Function::new(Language::Sql, "select 'a b', $n - -1 from logs");
        function.params = [("n".into(), "1".into()), ("unused".into(), "2".into())].into();
        for (earlier, is_same) in [
            ("-- $why\nselect 'a b' ,\n  $n - /* so */ - 1\nfrom logs;", true),
            ("select 'a  b', $n - -1 from logs", false),
            ("select 'a b', $n --1 from logs", false),
            ("select \"a b\", $n - -1 from logs", false),
        ] {
            let (function, earlier) = (function.clone(), vec![earlier.into()]);
            let found = outline(OutlineQuestion { function, earlier }).unwrap();
            assert_eq!((found.is_as_before, found.params), (is_same, ["n".into()].into()));
        }
    }

    #[test]
    fn a_comment_ends_where_its_dialect_says() {
        let text = |factor| format!("select v /* a /* b */ * {factor} -- */\n from logs");
        for (dialect, is_same) in [(Dialect::Default, true), (Dialect::Trino, false)] {
            let function = Function { dialect, ..Function::new(Language::Sql, text(2)) };
            let found = outline(OutlineQuestion { function, earlier: vec![text(3)] }).unwrap();
            assert_eq!(found.is_as_before, is_same);
        }
    }
}
