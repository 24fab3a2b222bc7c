//! An expression whose names and types are known, and its value for one row.

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::DataType;

use crate::shortcuts::Shortcut;
use crate::types::Type;
use crate::value::{Outcome, Owned, Value, or_null};

#[derive(Clone, Debug, PartialEq)]
pub struct Expr {
    pub ty: Type,
    pub node: Node,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Node {
    /// What only the planner can compute: a column, an aggregate, a window or a subquery.
    Sql(Arc<str>, Layout),
    Constant(Owned),
    /// A [`Program`](crate::Program)'s argument.
    Input(usize),
    /// A lambda's, counted from those of the outermost one.
    Variable(usize),
    Call(Operation, Arc<[Expr]>),
    Form(Form, Arc<[Expr]>),
    /// The place of its first variable, and its body.
    Lambda(usize, Arc<Expr>),
}

/// How values are held.
#[derive(Clone, Debug, PartialEq)]
pub enum Layout {
    /// As [`Type::arrow`] says.
    Usual,
    /// As a table has them. They stay so while they can, since its keys and statistics are theirs.
    Stored(DataType),
    /// As the planner likes.
    Unknown,
}

/// Each computes only the operands that it needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    And,
    Or,
    /// Pairs of a test and a result, and a last result.
    Case,
    Coalesce,
    Try,
}

/// Calls the lambda that is so many arguments from the first, with these values.
pub type Apply<'a> = &'a mut dyn FnMut(usize, &[&Value]) -> Outcome;
type Plain = dyn Fn(&[Value]) -> Outcome + Send + Sync;
type Higher = dyn Fn(&[Value], Apply) -> Outcome + Send + Sync;

#[derive(Clone)]
enum Kernel {
    Plain(Arc<Plain>),
    Higher(Arc<Higher>),
}

/// Its name, with its arguments and its type, says all that it does.
#[derive(Clone)]
pub struct Operation {
    pub name: Arc<str>,
    kernel: Kernel,
    /// How many of its first arguments make it null if they are.
    strict: usize,
    /// The same in the default dialect, with `$1` for the first argument.
    pub native: Option<Arc<str>>,
    /// Whether that takes integers as they are stored.
    pub takes_stored: bool,
    /// Whether ordinary values make it fail, so that a query would test them first.
    pub is_partial: bool,
    pub shortcut: Option<Shortcut>,
}

impl Operation {
    pub fn new(name: &str, kernel: impl Fn(&[Value]) -> Outcome + Send + Sync + 'static) -> Self {
        Self::of(name, Kernel::Plain(Arc::new(kernel)))
    }

    pub fn with_lambdas(
        name: &str,
        kernel: impl Fn(&[Value], Apply) -> Outcome + Send + Sync + 'static,
    ) -> Self {
        Self::of(name, Kernel::Higher(Arc::new(kernel))).strict_in(1)
    }

    fn of(name: &str, kernel: Kernel) -> Self {
        let (name, strict) = (name.into(), usize::MAX);
        Self {
            name,
            kernel,
            strict,
            native: None,
            takes_stored: false,
            is_partial: false,
            shortcut: None,
        }
    }

    pub fn strict_in(self, strict: usize) -> Self {
        Self { strict, ..self }
    }

    pub fn native<T: AsRef<str>>(self, template: Option<T>) -> Self {
        Self { native: template.map(|it| it.as_ref().into()), ..self }
    }

    pub fn on_stored(self) -> Self {
        Self { takes_stored: true, ..self }
    }

    pub fn partial(self, is_partial: bool) -> Self {
        Self { is_partial, ..self }
    }

    pub fn shortcut(self, shortcut: impl Into<Option<Shortcut>>) -> Self {
        Self { shortcut: shortcut.into(), ..self }
    }

    pub fn call(self, arguments: impl Into<Arc<[Expr]>>, ty: Type) -> Expr {
        Expr { ty, node: Node::Call(self, arguments.into()) }.folded()
    }

    #[inline]
    pub fn run(&self, arguments: &[Value], apply: Apply) -> Outcome {
        if arguments.iter().take(self.strict).any(Value::is_null) {
            return Ok(Value::Null);
        }
        match &self.kernel {
            Kernel::Plain(kernel) => kernel(arguments),
            Kernel::Higher(kernel) => kernel(arguments, apply),
        }
    }
}

impl PartialEq for Operation {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl fmt::Debug for Operation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.name)
    }
}

impl Form {
    pub fn of(self, operands: impl Into<Arc<[Expr]>>, ty: Type) -> Expr {
        Expr { ty, node: Node::Form(self, operands.into()) }.folded()
    }
}

impl Expr {
    pub fn constant(value: impl Into<Owned>, ty: Type) -> Self {
        Self { ty, node: Node::Constant(value.into()) }
    }

    pub fn sql(text: impl Into<Arc<str>>, ty: Type, layout: Layout) -> Self {
        Self { ty, node: Node::Sql(text.into(), layout) }
    }

    pub fn as_constant(&self) -> Option<&Owned> {
        if let Node::Constant(value) = &self.node { Some(value) } else { None }
    }

    /// If it is a constant, and not null.
    pub fn known(&self) -> Option<&Owned> {
        self.as_constant()?.present()
    }

    pub fn layout(&self) -> Layout {
        if let Node::Sql(_, layout) = &self.node { layout.clone() } else { Layout::Usual }
    }

    pub fn operands(&self) -> &[Self] {
        match &self.node {
            Node::Call(_, operands) | Node::Form(_, operands) => operands,
            Node::Lambda(_, body) => std::slice::from_ref(&**body),
            _ => &[],
        }
    }

    /// Whether it has over `limit` terms, as it would be written out.
    pub fn exceeds(&self, limit: &mut usize) -> bool {
        let own = if let Node::Sql(text, _) = &self.node { 1 + text.len() / 32 } else { 1 };
        *limit = limit.saturating_sub(own);
        *limit == 0 || self.operands().iter().any(|it| it.exceeds(limit))
    }

    /// One that fails stays as it is, since no row may ever need it.
    fn folded(self) -> Self {
        if !self.operands().iter().all(|it| it.as_constant().is_some()) {
            return self;
        }
        match self.evaluate(&[], &mut Vec::new()).map(Value::into_owned) {
            Ok(value) => Self::constant(value, self.ty),
            Err(_) => self,
        }
    }

    pub fn evaluate<'a>(
        &'a self,
        inputs: &'a [Value],
        variables: &mut Vec<Owned>,
    ) -> Outcome<Value<'a>> {
        match &self.node {
            Node::Constant(value) => Ok(value.borrowed()),
            Node::Input(at) => Ok(inputs[*at].borrowed()),
            Node::Variable(at) => Ok(variables[*at].clone()),
            Node::Lambda(..) => Ok(Value::Null),
            Node::Sql(..) => unreachable!("a program takes these as inputs"),
            Node::Form(form, operands) => form.evaluate(operands, inputs, variables),
            Node::Call(operation, operands) => {
                let (mut few, mut many) = ([const { Value::Null }; 3], Vec::new());
                let arguments = few.get_mut(..operands.len()).unwrap_or_else(|| {
                    many.resize(operands.len(), Value::Null);
                    &mut many
                });
                for (argument, operand) in arguments.iter_mut().zip(operands.iter()) {
                    *argument = operand.evaluate(inputs, variables)?;
                }
                operation.run(arguments, &mut |at, values| {
                    let Node::Lambda(first, body) = &operands[at].node else {
                        unreachable!("its function has checked that")
                    };
                    variables.resize(*first, Value::Null);
                    variables.extend(values.iter().map(|it| it.owned()));
                    body.evaluate(inputs, variables).map(Value::into_owned)
                })
            }
        }
    }
}

impl Form {
    fn evaluate<'a>(
        self,
        operands: &'a [Expr],
        inputs: &'a [Value],
        variables: &mut Vec<Owned>,
    ) -> Outcome<Value<'a>> {
        let mut value = |operand: &'a Expr| operand.evaluate(inputs, variables);
        match self {
            Self::And | Self::Or => {
                let (decisive, mut has_null) = (self == Self::Or, false);
                for operand in operands {
                    match value(operand)? {
                        Value::Boolean(it) if it == decisive => return Ok(Value::Boolean(it)),
                        other => has_null |= other.is_null(),
                    }
                }
                Ok(if has_null { Value::Null } else { Value::Boolean(!decisive) })
            }
            Self::Case => {
                let (branches, [otherwise]) = operands.as_chunks::<2>() else {
                    unreachable!("it has a last result")
                };
                for [test, result] in branches {
                    if value(test)?.is_true() {
                        return value(result);
                    }
                }
                value(otherwise)
            }
            Self::Coalesce => {
                let mut values = operands.iter().map(value);
                values.find(|it| !matches!(it, Ok(Value::Null))).unwrap_or(Ok(Value::Null))
            }
            Self::Try => or_null(value(&operands[0])),
        }
    }
}
