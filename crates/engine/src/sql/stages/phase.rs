//! DataFusion's partial and final aggregation, as aggregates of their own.
//!
//! A state is one column, a struct. So each stage is a logical plan with plain groups, and gets the
//! operators that any other function does: in memory, in parts or by sorting.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, StructArray};
use arrow::datatypes::{DataType, Field, FieldRef, Fields, Schema};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::error::Result;
use datafusion::execution::SessionState;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, Expr, ExprSchemable, GroupsAccumulator,
    Signature, Volatility, ident,
};
use datafusion::physical_expr::aggregate::{AggregateFunctionExpr, LoweredAggregateBuilder};
use itertools::Itertools;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Gives {
    State,
    Value,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Phase {
    name: String,
    /// As the query has it. Two calls that differ only in their order have equal functions.
    call: Expr,
    function: Arc<AggregateFunctionExpr>,
    state: Fields,
    /// Whether it takes states, and not the call's arguments.
    merges: bool,
    gives: Gives,
    signature: Signature,
}

impl Eq for Phase {}

impl Hash for Phase {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (&self.name, &self.call).hash(hasher);
    }
}

impl Phase {
    /// Also gives the call that makes states of the rows of `input`.
    pub fn first(
        call: AggregateFunction,
        input: &DFSchema,
        session: &SessionState,
    ) -> Result<(Self, Expr)> {
        let (plain, input) = over_columns(&call, input)?;
        let (params, call) = (call.params.clone(), Expr::AggregateFunction(call));
        let (props, planning) = (session.execution_props(), Default::default());
        let lowered = LoweredAggregateBuilder::new(&plain, &input, input.inner(), props, &planning);
        let function = lowered.build()?.aggregate;
        let state = function.state_fields()?.into_iter().enumerate();
        let state = state.map(|(at, it)| Field::new(at.to_string(), it.data_type().clone(), true));
        // An accumulator takes the keys of its order after its arguments.
        let order = params.order_by.into_iter().take(function.order_bys().len());
        let arguments = params.args.into_iter().chain(order.map(|it| it.expr)).collect();
        let phase = Self {
            name: format!("partial_{}", function.fun().name()),
            call,
            function,
            state: state.collect(),
            merges: false,
            gives: Gives::State,
            signature: Signature::variadic_any(Volatility::Immutable),
        };
        let function = Arc::new(AggregateUDF::from(phase.clone()));
        let call =
            AggregateFunction::new_udf(function, arguments, false, params.filter, vec![], None);
        Ok((phase, Expr::AggregateFunction(call)))
    }

    pub fn merge(&self, states: Expr, gives: Gives) -> Expr {
        let step = if gives == Gives::Value { "final" } else { "merged" };
        let name = format!("{step}_{}", self.function.fun().name());
        AggregateUDF::from(Self { name, merges: true, gives, ..self.clone() }).call(vec![states])
    }

    fn around<T>(&self, inner: T) -> Box<InPhase<T>> {
        Box::new(InPhase {
            inner,
            state: self.state.clone(),
            merges: self.merges,
            gives: self.gives,
        })
    }
}

/// What an accumulator needs of `call`: each key, and each argument but a constant, as a column of its
/// own. DataFusion would drop a key that comes twice, and cannot lower a subquery by itself.
fn over_columns(call: &AggregateFunction, input: &DFSchema) -> Result<(Expr, DFSchema)> {
    let (mut call, mut fields) = (call.clone(), Vec::new());
    call.params.filter = None;
    let arguments = call.params.args.iter_mut().filter(|it| it.as_literal().is_none());
    for expr in arguments.chain(call.params.order_by.iter_mut().map(|it| &mut it.expr)) {
        let name = fields.len().to_string();
        fields.push(Field::clone(&expr.to_field(input)?.1).with_name(&name));
        *expr = ident(name);
    }
    Ok((Expr::AggregateFunction(call), Schema::new(fields).try_into()?))
}

impl AggregateUDFImpl for Phase {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(match self.gives {
            Gives::State => DataType::Struct(self.state.clone()),
            Gives::Value => self.function.field().data_type().clone(),
        })
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let named =
            |it: &FieldRef| Field::clone(it).with_name(format!("{}[{}]", args.name, it.name()));
        Ok(self.state.iter().map(named).map(Arc::new).collect())
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(self.around(self.function.create_accumulator()?))
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        self.function.groups_accumulator_supported()
    }

    fn create_groups_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(self.around(self.function.create_groups_accumulator()?))
    }
}

#[derive(Debug)]
struct InPhase<T> {
    inner: T,
    state: Fields,
    merges: bool,
    gives: Gives,
}

fn pack(fields: &Fields, state: Vec<ArrayRef>) -> Result<Arc<StructArray>> {
    Ok(Arc::new(StructArray::try_new(fields.clone(), state, None)?))
}

fn unpack(values: &[ArrayRef]) -> &[ArrayRef] {
    values[0].as_struct().columns()
}

impl Accumulator for InPhase<Box<dyn Accumulator>> {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        match self.merges {
            true => self.inner.merge_batch(unpack(values)),
            false => self.inner.update_batch(values),
        }
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        if self.gives == Gives::Value {
            return self.inner.evaluate();
        }
        let state = self.inner.state()?.iter().map(ScalarValue::to_array).try_collect()?;
        pack(&self.state, state).map(ScalarValue::Struct)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.inner.state()
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.inner.merge_batch(states)
    }

    fn size(&self) -> usize {
        size_of_val(self) + self.inner.size()
    }
}

/// A call that merges has no filter.
impl GroupsAccumulator for InPhase<Box<dyn GroupsAccumulator>> {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        count: usize,
    ) -> Result<()> {
        match self.merges {
            true => self.inner.merge_batch(unpack(values), groups, count),
            false => self.inner.update_batch(values, groups, filter, count),
        }
    }

    fn evaluate(&mut self, groups: EmitTo) -> Result<ArrayRef> {
        match self.gives {
            Gives::Value => self.inner.evaluate(groups),
            Gives::State => Ok(pack(&self.state, self.inner.state(groups)?)?),
        }
    }

    fn state(&mut self, groups: EmitTo) -> Result<Vec<ArrayRef>> {
        self.inner.state(groups)
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], count: usize) -> Result<()> {
        self.inner.merge_batch(states, groups, count)
    }

    fn convert_to_state(
        &self,
        values: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        match self.merges {
            true => Ok(unpack(values).to_vec()),
            false => self.inner.convert_to_state(values, filter),
        }
    }

    fn size(&self) -> usize {
        self.inner.size()
    }

    fn shrink_to_fit(&mut self) {
        self.inner.shrink_to_fit();
    }
}
