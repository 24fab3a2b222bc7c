//! Runs a pipeline of filters and projections as plain calls on each batch.
//!
//! Unlike DataFusion's operators this has nothing to set up for each bundle, and never copies the
//! bytes behind a view.

mod runs;

use std::cell::OnceCell;
use std::iter::zip;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, BooleanBufferBuilder, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{FilterBuilder, FilterPredicate};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::error::Result;
use datafusion::execution::SessionState;
use datafusion::logical_expr::Expr;
use datafusion::physical_expr::PhysicalExpr;
use futures::{StreamExt, TryStreamExt, future, stream};
use itertools::Itertools;
use rebundle_abi::dense::FieldReader;
use rebundle_columnar::is_true;
use rebundle_kernels::{set_places, take};

use self::runs::ByRuns;
use super::casts::bind;
use super::growth::{self, Growth};
use super::pipeline::{Step, column, columns_used, is_cheap, position};
use crate::batches::{assemble, small_slices};
use crate::{Batches, Fault};

/// Nothing counts what expressions build, and each may copy its input several times. So they get at
/// most this much at once, and give at most this many values.
const MAX_INPUT_BYTES: usize = 16 << 20;
const MAX_VALUES: usize = 1 << 20;

/// Stages that apply in order to batches with the columns of a route.
#[derive(Debug, Default)]
pub struct Direct(Vec<Stage>);

/// A [`Step`], bound to the types of its input.
#[derive(Debug)]
struct Stage {
    cheap: Vec<Evaluator>,
    /// The others, in the order written. Each sees only the rows that passed so far.
    costly: Vec<Evaluator>,
    output: Evaluator,
    /// How many of those and of the outputs are more than a column.
    computed: usize,
    schema: SchemaRef,
}

impl Direct {
    /// Adds a step whose input has the types of `input`.
    pub fn push(&mut self, step: &Step, input: &Schema, session: &SessionState) -> Result<()> {
        let (cheap, costly): (Vec<_>, Vec<_>) = step.conditions.iter().partition(|e| is_cheap(e));
        let each = |conditions: Vec<&Expr>| -> Result<Vec<Evaluator>> {
            let one = |e| Evaluator::new(std::slice::from_ref(e), input, session);
            conditions.into_iter().map(one).collect()
        };
        let output = Evaluator::new(&step.outputs, input, session)?;
        let schema = output.schema()?;
        let computed =
            costly.len() + step.outputs.iter().filter(|it| !matches!(it, Expr::Column(_))).count();
        self.0.push(Stage { cheap: each(cheap)?, costly: each(costly)?, output, computed, schema });
        Ok(())
    }

    /// Gives the output's columns the names of these.
    pub fn named_as(mut self, names: &Schema) -> Self {
        if let Some(Stage { schema, .. }) = self.0.last_mut() {
            let fields = zip(schema.fields(), names.fields());
            let fields = fields.map(|(field, named)| Field::clone(field).with_name(named.name()));
            *schema = Arc::new(Schema::new(fields.collect_vec()));
        }
        self
    }

    /// `None` if it has no step.
    pub fn output(&self) -> Option<&SchemaRef> {
        self.0.last().map(|stage| &stage.schema)
    }

    /// Whether its output has only arrays of its input.
    pub fn only_picks_columns(&self) -> bool {
        self.0.iter().all(|stage| stage.cheap.is_empty() && stage.computed == 0)
    }

    pub fn run(self: Arc<Self>, input: Batches) -> Batches {
        (0..self.0.len()).fold(input, |mut input, at| {
            if let Some(rows) = MAX_VALUES.checked_div(self.0[at].computed) {
                let cut =
                    move |batch| stream::iter(small_slices(batch, rows, MAX_INPUT_BYTES)).map(Ok);
                input = input.map_ok(cut).try_flatten().boxed();
            }
            if self.0[at].growing().next().is_some() {
                let direct = Arc::clone(&self);
                let cut = move |batch| direct.0[at].cut(&batch).map_err(Fault::from);
                let pieces = input.map(move |batch| cut(batch?));
                input = pieces.map_ok(|pieces| stream::iter(pieces).map(Ok)).try_flatten().boxed();
            }
            let direct = Arc::clone(&self);
            let apply = move |batch| future::ready(direct.0[at].apply(&batch).map_err(Fault::from));
            input.try_filter_map(apply).boxed()
        })
    }
}

impl Stage {
    fn growing(&self) -> impl Iterator<Item = (&Evaluator, &Growth)> {
        let all = self.costly.iter().chain([&self.output]);
        all.filter_map(|evaluator| Some((evaluator, evaluator.growth.as_ref()?)))
    }

    /// Into pieces whose values fit in memory.
    fn cut(&self, batch: &RecordBatch) -> Result<Vec<RecordBatch>> {
        let all = Selection::new(BooleanBuffer::new_set(batch.num_rows()));
        let mut bytes = vec![0.0; batch.num_rows()];
        for (evaluator, growth) in self.growing() {
            growth.add_bytes(&evaluator.input(batch, &all)?, &mut bytes);
        }
        Ok(growth::cut(batch, &bytes))
    }

    /// `None` when no row passes.
    fn apply(&self, batch: &RecordBatch) -> Result<Option<RecordBatch>> {
        let Some(rows) = self.passing(batch)? else { return Ok(None) };
        let columns = self.output.evaluate(batch, &rows)?;
        Ok(Some(assemble(&self.schema, columns, rows.count())?))
    }

    /// `None` when no row passes.
    fn passing(&self, batch: &RecordBatch) -> Result<Option<Selection>> {
        let all = Selection::new(BooleanBuffer::new_set(batch.num_rows()));
        let mut passed = all.mask.clone();
        for condition in &self.cheap {
            passed &= &condition.test(batch, &all)?;
        }
        let mut rows = all.narrow(passed);
        for condition in &self.costly {
            if rows.count() == 0 {
                break;
            }
            let passed = condition.test(batch, &rows)?;
            rows = rows.narrow(passed);
        }
        Ok(Some(rows).filter(|rows| rows.count() > 0))
    }
}

/// Arrow copies bytes a run of rows at a time, which takes a call for each.
fn filter(array: &ArrayRef, rows: &Selection) -> Result<ArrayRef> {
    let is_bytes = matches!(
        array.data_type(),
        DataType::Binary | DataType::Utf8 | DataType::FixedSizeBinary(_)
    );
    Ok(match is_bytes && rows.count() < array.len() {
        true => take(std::slice::from_ref(array), rows.vector())?.remove(0),
        false => rows.filter.filter(array)?,
    })
}

/// Some rows of a batch.
struct Selection {
    mask: BooleanBuffer,
    filter: FilterPredicate,
    vector: OnceCell<Vec<u32>>,
}

impl Selection {
    fn new(mask: BooleanBuffer) -> Self {
        let filter = FilterBuilder::new(&BooleanArray::new(mask.clone(), None)).optimize().build();
        Self { mask, filter, vector: OnceCell::new() }
    }

    fn count(&self) -> usize {
        self.filter.count()
    }

    fn vector(&self) -> &[u32] {
        self.vector.get_or_init(|| set_places(&self.mask))
    }

    /// Those that are `kept`, which has a bit for each of them.
    fn narrow(self, kept: BooleanBuffer) -> Self {
        if kept.count_set_bits() == kept.len() {
            return self;
        }
        if kept.len() == self.mask.len() {
            return Self::new(kept);
        }
        let mut mask = BooleanBufferBuilder::new(self.mask.len());
        mask.append_buffer(&self.mask);
        (!&kept).set_indices().for_each(|at| mask.set_bit(self.vector()[at] as usize, false));
        Self::new(mask.finish())
    }
}

/// Expressions, bound to just what they use of a batch.
#[derive(Debug)]
struct Evaluator {
    /// Decoded fields are read through the selection, once each, so their columns need no filtering.
    fields: Vec<(usize, FieldReader)>,
    columns: Vec<usize>,
    /// The columns, and then the fields.
    input: SchemaRef,
    exprs: Vec<Arc<dyn PhysicalExpr>>,
    /// One for each of those.
    by_runs: Vec<Option<ByRuns>>,
    growth: Option<Growth>,
}

impl Evaluator {
    fn new(exprs: &[Expr], schema: &Schema, session: &SessionState) -> Result<Self> {
        let (mut fields, width) = (Vec::new(), schema.fields().len());
        let mut hoist = |expr: Expr| {
            let Some((reader, Expr::Column(source))) = FieldReader::of(&expr) else {
                return Ok(Transformed::no(expr));
            };
            let field = (position(source), reader);
            if schema.field(field.0).data_type() != &DataType::Binary {
                return Ok(Transformed::no(expr));
            }
            let at = fields.iter().position(|other| *other == field).unwrap_or(fields.len());
            if at == fields.len() {
                fields.push(field);
            }
            Ok(Transformed::yes(column(width + at)))
        };
        let exprs = exprs.iter().map(|expr| expr.clone().transform_up(&mut hoist).data());
        let exprs: Vec<_> = exprs.try_collect()?;
        let used = columns_used(&exprs);
        let field = |at: &usize| match at.checked_sub(width) {
            None => schema.field(*at).clone().with_name(at.to_string()),
            Some(field) => Field::new(at.to_string(), fields[field].1.data_type(), true),
        };
        let input = used.iter().map(field).collect();
        let input = DFSchema::from_unqualified_fields(input, schema.metadata().clone())?;
        let by_runs = exprs.iter().map(|it| ByRuns::new(it, &input, session)).try_collect()?;
        let exprs: Vec<_> = exprs.iter().map(|it| bind(it, &input, session)).try_collect()?;
        let growth = Growth::of(&exprs)?;
        let columns = used.into_iter().filter(|at| *at < width).collect();
        Ok(Self { fields, columns, input: Arc::clone(input.inner()), exprs, by_runs, growth })
    }

    fn schema(&self) -> Result<SchemaRef> {
        let fields = self.exprs.iter().map(|expr| expr.return_field(&self.input));
        Ok(Arc::new(Schema::new(fields.collect::<Result<Vec<_>>>()?)))
    }

    fn input(&self, batch: &RecordBatch, rows: &Selection) -> Result<RecordBatch> {
        let columns = self.columns.iter().map(|at| filter(batch.column(*at), rows));
        let field = |(at, reader): &(usize, FieldReader)| {
            Ok(reader.read(batch.column(*at).as_binary(), rows.vector()))
        };
        let columns = columns.chain(self.fields.iter().map(field));
        Ok(assemble(&self.input, columns.try_collect()?, rows.count())?)
    }

    fn evaluate(&self, batch: &RecordBatch, rows: &Selection) -> Result<Vec<ArrayRef>> {
        let input = self.input(batch, rows)?;
        let each = zip(&self.exprs, &self.by_runs).map(|(expr, by_runs)| {
            let quick = by_runs.as_ref().and_then(|it| it.evaluate(&input).transpose());
            quick.unwrap_or_else(|| expr.evaluate(&input)?.into_array(rows.count()))
        });
        each.collect()
    }

    /// For which of `rows` its one expression is true.
    fn test(&self, batch: &RecordBatch, rows: &Selection) -> Result<BooleanBuffer> {
        let answers = &self.evaluate(batch, rows)?[0];
        // An untyped NULL is no array of booleans.
        Ok(answers
            .as_boolean_opt()
            .map_or_else(|| BooleanBuffer::new_unset(answers.len()), is_true))
    }
}
