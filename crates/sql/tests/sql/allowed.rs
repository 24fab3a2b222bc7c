//! What is let in of DataFusion. An upgrade that adds a function or a rule changes a snapshot.

use std::collections::BTreeMap;

use datafusion::execution::SessionState;
use datafusion::prelude::SessionContext;
use itertools::Itertools;
use rebundle_sql::Select;

use crate::harness::{rows, session};

fn sessions() -> (SessionState, SessionState) {
    (SessionContext::new().state(), session(&Select::parse("SELECT 1").unwrap()).unwrap())
}

/// Each of DataFusion's `offered`, marked if it is not among `ours`.
fn listing(offered: Vec<String>, ours: &[String]) -> String {
    let line = |name| if ours.contains(&name) { name } else { format!("{name}: NOT ALLOWED") };
    offered.into_iter().map(line).join("\n")
}

#[test]
fn functions() {
    let all = |state: &SessionState| {
        let mut aliases = BTreeMap::<_, Vec<_>>::new();
        let names = (state.scalar_functions().iter().map(|(name, it)| ("scalar", it.name(), name)))
            .chain(
                state.aggregate_functions().iter().map(|(name, it)| ("aggregate", it.name(), name)),
            )
            .chain(state.window_functions().iter().map(|(name, it)| ("window", it.name(), name)))
            .chain(
                state.higher_order_functions().iter().map(|(name, it)| ("lambda", it.name(), name)),
            )
            .chain(state.table_functions().iter().map(|(name, it)| ("table", it.name(), name)));
        for (kind, main, name) in names {
            aliases.entry((kind, main)).or_default().push(name);
        }
        let line = |((kind, _), names): (_, Vec<_>)| {
            format!("{kind} {}", names.iter().sorted().join(", "))
        };
        aliases.into_iter().map(line).collect_vec()
    };
    let (stock, ours) = sessions();
    insta::assert_snapshot!(listing(all(&stock), &all(&ours)));
}

#[test]
fn rules() {
    let all = |state: &SessionState| {
        (state.analyzer().rules.iter().map(|rule| format!("analyzer {}", rule.name())))
            .chain(state.optimizers().iter().map(|rule| format!("logical {}", rule.name())))
            .chain(
                state.physical_optimizers().iter().map(|rule| format!("physical {}", rule.name())),
            )
            .collect_vec()
    };
    let (stock, ours) = sessions();
    insta::assert_snapshot!(listing(all(&stock), &all(&ours)));
}

#[tokio::test]
async fn syntax() {
    let mut answers = Vec::new();
    for sql in std::fs::read_to_string("tests/sql/syntax.sql")
        .unwrap()
        .split_terminator(";\n")
        .map(str::trim)
    {
        answers.push(match rows(sql).await {
            Ok(rows) => format!("{sql}\n  {rows}"),
            Err(problem) => {
                format!("{sql}\n  error: {}\n  hint: {}", problem.message, problem.hint.unwrap())
            }
        });
    }
    insta::assert_snapshot!(answers.join("\n"));
}
