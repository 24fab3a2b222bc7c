//! Finds a name in a function's SQL that has come to mean a table's new column, as the key of a
//! `NATURAL JOIN` or a bare name in a subquery can. Such a join also changes if it loses a key.

use itertools::Itertools;
use rebundle_model::Problem;
use rebundle_model::flow::{Flow, Origin, Part};
use rebundle_model::plan::Language;
use rebundle_model::slot_link::Checked;
use rebundle_model::table::TablePin;

use super::PreparedPass;
use super::rebinding::names;

impl PreparedPass {
    /// Refuses a pass if this `step` has one. Its `flow` is that of plain SQL without stages.
    pub fn refuse_new_meaning(
        &self,
        step: usize,
        (checked, flow): (&Checked, Option<&Flow>),
        (sources, whole): (&[TablePin], &[TablePin]),
    ) -> Result<(), Problem> {
        let (spec, run) = (&self.specs[step], &self.pass.steps[step].run);
        let sql = match (spec.function.language, &checked.python.query) {
            (Language::Sql, _) => &spec.function.text,
            (Language::Python, Some(query)) => query,
            (Language::Python, None) => return Ok(()),
        };
        let sql = sql.to_lowercase().replace('"', "").split_whitespace().join(" ");
        let is_natural = ["join", "left", "right", "full", "inner", "--", "/*"]
            .iter()
            .any(|it| sql.contains(&format!("natural {it}")));
        let is_bare = |column: &str| has_subquery(&sql) && has_word(&sql, &column.to_lowercase());
        let submitted = || spec.sources.iter().chain(&spec.whole);
        let read = |pin| {
            let (all, read) = (names(pin), spec.columns_read.get(&pin.id));
            all.into_iter().filter(move |it| read.is_none_or(|read| read.contains(*it)))
        };
        let all = || sources.iter().chain(whole).enumerate();
        for (place, pin @ TablePin { id, name: table, .. }) in all() {
            let refuse = |change: &str, column: &str| {
                Problem::conflict(format!(
                    "`{table}` has {change} the column `{column}`, which gives the SQL of run `{run}` another meaning"
                ))
            };
            let was_shared =
                |column| submitted().any(|it| it.name != *table && read(it).contains(&column));
            let mut lost = submitted()
                .filter(|it| it.name == *table)
                .flat_map(read)
                .filter(|it| !names(pin).contains(it));
            if let Some(lost) = lost.find(|it| is_bare(it) || is_natural && was_shared(*it)) {
                return Err(refuse("lost", lost)
                    .hint("name the join's keys with `ON`, and run it over all blocks"));
            }
            for column in checked.columns_read.get(id).into_iter().flatten() {
                let has_it = |pin: &TablePin| names(pin).contains(&column);
                let mut rivals = all().filter(|it| it.1.id != *id && has_it(it.1)).map(|it| it.0);
                let has_rival = match flow.filter(|_| place < sources.len()) {
                    Some(flow) => {
                        let origin = Origin { source: place, part: Part::Column(column.clone()) };
                        let meets = |it| {
                            [(place, it), (it, place)].iter().any(|it| flow.meetings.contains(it))
                        };
                        self.rests_on(step, flow, &origin)
                            && rivals.any(|it| it >= sources.len() || meets(it))
                    }
                    // The arms of such a union are meant to share their names.
                    None if !is_natural && sql.contains("all by name") => {
                        rivals.any(|it| it.max(place) >= sources.len())
                    }
                    None => rivals.next().is_some(),
                };
                if has_rival
                    && submitted().any(|it| it.name == *table && !has_it(it))
                    && (is_natural || is_bare(column))
                {
                    return Err(refuse("gained", column).hint(format!(
                        "say in the SQL whose `{column}` it is to read, and run it over all blocks"
                    )));
                }
            }
        }
        Ok(())
    }

    /// Whether that has a say in a step's rows, or in the columns that its run made.
    fn rests_on(&self, step: usize, flow: &Flow, origin: &Origin) -> bool {
        let made = self.specs[step].columns.iter().filter_map(|it| flow.columns.get(&it.name));
        let read = made.flat_map(|it| it.from.iter().chain(&it.keyed_by));
        read.chain(&flow.rows).chain(&flow.repeats).contains(origin)
    }
}

/// Whether this `sql` has that `word` on its own: not after a table's name, and not as an alias.
fn has_word(sql: &str, word: &str) -> bool {
    let is_letter = |it: char| it.is_alphanumeric() || it == '_';
    sql.match_indices(word).any(|(at, word)| {
        let (before, after) = (&sql[..at], &sql[at + word.len()..]);
        !(before.ends_with(is_letter)
            || before.ends_with('.')
            || before.ends_with(" as ")
            || after.starts_with(is_letter))
    })
}

/// Whether it may have one that sees outer columns. Elsewhere, a name that two tables have is an error.
fn has_subquery(sql: &str) -> bool {
    sql.match_indices('(').any(|(at, _)| {
        let (before, after) = (sql[..at].trim_end(), sql[at + 1..].trim_start());
        ["select", "with", "from", "--", "/*"].iter().any(|it| after.starts_with(it))
            && (before.ends_with(" distinct from")
                || ![" as", " from", " join"].iter().any(|it| before.ends_with(it)))
    })
}
