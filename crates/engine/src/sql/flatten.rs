//! Rewrites a pipeline so that each thing is done once: by the scan if it can, or else by one step.
//!
//! Every step passes on all its columns and adds what it computes, so a later step can use any
//! earlier value. What nothing uses is dropped at the end. No expression that can fail sees a row
//! that the plan would have spared it.

use std::collections::HashMap;
use std::mem::take;
use std::sync::Arc;

use arrow::datatypes::{Field, FieldRef, Schema};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::error::Result;
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{Expr, ExprSchemable, lit};
use itertools::Itertools;
use rebundle_abi::dense::{self, Decoded};

use super::growth::may_grow;
use super::implied::{Implied, assuming, find};
use super::pipeline::{
    Pipeline, Step, by_position, column, columns_used, inlined, is_small, position,
};

/// A larger constant stays a column of the step that names it, where its size is watched.
const MAX_INLINED_BYTES: usize = 512;

pub struct Flat {
    /// For the scan to apply. They name the pipeline's first columns by position.
    pub tests: Vec<Expr>,
    /// In the same terms, all that is known of the rows that matter.
    pub conditions: Vec<Expr>,
    /// The first one's input is what to read. It has a text's parsed hex under the text's own name.
    pub steps: Vec<Step>,
}

/// Unless the scan `is_routed`, it tests and parses nothing.
pub fn flatten(pipeline: &Pipeline, is_routed: bool) -> Result<Flat> {
    let implied = Implied::new(&pipeline.scan)?;
    let meanings = meanings(pipeline)?;
    let on_scan = || meanings.iter().flatten().flatten();
    let known = on_scan().flat_map(|it| implied.matches(it)).unique().collect_vec();
    let mut tests = Vec::new();
    let mut steps = Steps::new(&pipeline.scan, is_routed);
    for matches in &known {
        for part in implied.parts(matches).into_iter().filter(|_| is_routed) {
            tests.push(part.test);
            steps.stand_ins.extend(part.stand_in.map(|it| (matches.clone(), part.argument, it)));
        }
        steps.conditions.push(matches.clone());
    }

    let mut values = (0..pipeline.scan.fields().len()).map(column).collect_vec();
    for (at, (step, meanings)) in pipeline.steps.iter().zip(&meanings).enumerate() {
        let inline = |expr: &Expr| assuming(inlined(expr, |at| values[at].clone())?, &known, true);
        if step.conditions.iter().chain(&step.outputs).any(|it| may_grow(it).unwrap_or(true)) {
            // Its sizes are foreseen in rows that its own conditions have yet to drop.
            steps.add(Vec::new())?;
        }
        for (condition, meaning) in step.conditions.iter().zip(meanings) {
            if let Some(meaning) = meaning.clone().filter(|_| is_routed) {
                let parts = split_conjunction_owned(assuming(meaning, &known, true)?);
                for part in &parts {
                    tests.extend(implied.tests(part)?);
                }
                if parts.iter().all(|it| *it == lit(true) || implied.is_test(it)) {
                    continue;
                }
            }
            let condition = steps.sharing(vec![inline(condition)?])?;
            steps.conditions.extend(condition.into_iter().filter(|it| *it != lit(true)));
        }
        values = steps.sharing(step.outputs.iter().map(inline).try_collect()?)?;
        if at + 1 < pipeline.steps.len() && !values.iter().all(is_light) {
            let is_kept = |it: &Expr| is_light(it) && dense::decoded(it) != Some(Decoded::Word);
            let computed = values.iter_mut().filter(|it| !is_kept(it)).collect_vec();
            let columns = steps.add(computed.iter().map(|it| Expr::clone(it)).collect())?;
            computed.into_iter().zip(columns).for_each(|(value, column)| *value = column);
        }
    }
    Ok(Flat { tests, conditions: on_scan().cloned().collect(), steps: steps.finish(values)? })
}

/// Each step's conditions in terms of the scan's columns, where they can be written so.
fn meanings(pipeline: &Pipeline) -> Result<Vec<Vec<Option<Expr>>>> {
    let mut columns = (0..pipeline.scan.fields().len()).map(|at| Some(column(at))).collect_vec();
    let mut all = Vec::new();
    for step in &pipeline.steps {
        let inline = |expr: &Expr| {
            let is_known = columns_used([expr]).into_iter().all(|at| columns[at].is_some());
            let defined = |at: usize| columns[at].clone().expect("it was just seen to be known");
            (is_known && !expr.is_volatile()).then(|| inlined(expr, defined)).transpose()
        };
        all.push(step.conditions.iter().map(inline).try_collect()?);
        let small = |expr| inline(expr).map(|inlined| inlined.filter(is_small));
        columns = step.outputs.iter().map(small).try_collect()?;
    }
    Ok(all)
}

/// Whether it is best computed where it is used.
fn is_light(expr: &Expr) -> bool {
    match expr {
        Expr::Column(_) => true,
        Expr::Literal(value, _) => value.size() <= MAX_INLINED_BYTES,
        _ => dense::decoded(expr).is_some_and(|it| it != Decoded::Nested) && is_of_columns(expr),
    }
}

fn is_of_columns(expr: &Expr) -> bool {
    let is_plain = |it: &Expr| matches!(it, Expr::Column(_) | Expr::Literal(..));
    matches!(expr, Expr::ScalarFunction(call) if call.args.iter().all(is_plain))
}

#[derive(Default)]
struct Steps {
    done: Vec<Step>,
    /// Of the next step.
    input: Vec<FieldRef>,
    conditions: Vec<Expr>,
    /// Where the parsed hex of each of the scan's texts is.
    parsed: HashMap<usize, usize>,
    /// For a match's argument that the scan has tested, what saves reading it.
    stand_ins: Vec<(Expr, usize, Expr)>,
    /// The decodings that have become columns.
    shared: HashMap<Expr, Expr>,
}

impl Steps {
    fn new(scan: &Schema, parses: bool) -> Self {
        let (mut input, mut parsed) = (scan.fields().to_vec(), HashMap::new());
        for (at, field) in scan.fields().iter().enumerate() {
            if parses && field.data_type().is_string() {
                parsed.insert(at, input.len());
                input.push(Arc::new(Field::clone(field).with_data_type(dense::PARSED_HEX)));
            }
        }
        Self { input, parsed, ..Self::default() }
    }

    /// Has their matches computed first, and each nested field that they use twice.
    fn sharing(&mut self, exprs: Vec<Expr>) -> Result<Vec<Expr>> {
        let matches = find(&exprs, |it| dense::is_match(it) && is_of_columns(it));
        let exprs = self.share(matches, exprs)?;
        let is_nested =
            |it: &Expr| dense::decoded(it) == Some(Decoded::Nested) && is_of_columns(it);
        self.share(find(&exprs, is_nested).into_iter().duplicates().collect(), exprs)
    }

    fn share(&mut self, parts: Vec<Expr>, exprs: Vec<Expr>) -> Result<Vec<Expr>> {
        let new =
            parts.into_iter().filter(|it| !self.shared.contains_key(it)).unique().collect_vec();
        if !new.is_empty() {
            let columns = self.add(new.clone())?;
            self.shared.extend(new.into_iter().zip(columns));
        }
        let replace = |expr: Expr| {
            let column = is_of_columns(&expr).then(|| self.shared.get(&expr).cloned()).flatten();
            Ok(column.map_or(Transformed::no(expr), Transformed::yes))
        };
        exprs.into_iter().map(|it| it.transform_up(replace).data()).collect()
    }

    /// Ends a step that computes `exprs`, and gives their columns.
    fn add(&mut self, exprs: Vec<Expr>) -> Result<Vec<Expr>> {
        let (width, schema) = (self.input.len(), by_position(&self.input)?);
        let fields: Vec<_> = exprs.iter().map(|it| it.to_field(&schema)).try_collect()?;
        self.end((0..width).map(column).chain(exprs).collect())?;
        self.input.extend(fields.into_iter().map(|(_, field)| field));
        Ok((width..self.input.len()).map(column).collect())
    }

    fn end(&mut self, outputs: Vec<Expr>) -> Result<()> {
        let input = Arc::new(Schema::new(self.input.clone()));
        let step = Step { input, conditions: take(&mut self.conditions), outputs };
        let parsed = |it: &Expr| self.parsed.get(&position(it.try_as_col()?)).copied().map(column);
        let on_route = |mut expr: Expr| {
            let stand_ins = self.stand_ins.iter().filter(|it| dense::is_beside(&expr, &it.0));
            for (_, argument, stand_in) in stand_ins.collect_vec() {
                if let Expr::ScalarFunction(call) = &mut expr {
                    call.args[*argument] = stand_in.clone();
                }
            }
            Ok(Transformed::yes(dense::on_parsed(expr, parsed)))
        };
        let step = step.rewrite(|expr| expr.transform_up(on_route).data())?;
        self.done.push(step);
        Ok(())
    }

    fn finish(mut self, outputs: Vec<Expr>) -> Result<Vec<Step>> {
        self.end(outputs)?;
        let (mut steps, mut wanted) = (Vec::new(), None::<Vec<usize>>);
        for mut step in self.done.into_iter().rev() {
            if let Some(wanted) = wanted {
                step.outputs = wanted.iter().map(|at| take(&mut step.outputs[*at])).collect();
            }
            wanted = Some(columns_used(step.conditions.iter().chain(&step.outputs)));
            steps.push(step.narrowed()?);
        }
        steps.reverse();
        Ok(steps)
    }
}
