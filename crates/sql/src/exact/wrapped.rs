//! One of DataFusion's functions, under its own name and types, with a step around each call.

use std::fmt::Debug;
use std::hash::Hash;
use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::ScalarValue;
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};

pub trait Around: Debug + Eq + Hash + Send + Sync + Sized + 'static {
    /// Whether the values of constant arguments may decide the type.
    const SEES_CONSTANTS: bool = true;

    fn invoke(&self, function: &ScalarUDF, call: ScalarFunctionArgs) -> Result<ColumnarValue>;

    /// Whether a call on these constants may be computed while planning.
    fn may_fold(&self, _constants: &[&ScalarValue]) -> bool {
        true
    }

    fn wrap(self, function: &Arc<ScalarUDF>) -> Arc<ScalarUDF> {
        Arc::new(Wrapped { function: Arc::clone(function), around: self }.into())
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Wrapped<A> {
    function: Arc<ScalarUDF>,
    around: A,
}

impl<A: Around> ScalarUDFImpl for Wrapped<A> {
    fn name(&self) -> &str {
        self.function.name()
    }

    fn signature(&self) -> &Signature {
        self.function.signature()
    }

    fn is_strict(&self) -> bool {
        self.function.inner().is_strict()
    }

    fn should_evaluate_const(&self, constants: &[&ScalarValue]) -> bool {
        self.around.may_fold(constants) && self.function.should_evaluate_const(constants)
    }

    fn coerce_types(&self, arguments: &[DataType]) -> Result<Vec<DataType>> {
        self.function.coerce_types(arguments)
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        self.function.return_type(arguments)
    }

    fn return_field_from_args(&self, arguments: ReturnFieldArgs) -> Result<FieldRef> {
        let seen = arguments.scalar_arguments.iter().map(|it| it.filter(|_| A::SEES_CONSTANTS));
        let scalar_arguments = &seen.collect::<Vec<_>>();
        self.function.return_field_from_args(ReturnFieldArgs { scalar_arguments, ..arguments })
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        self.around.invoke(&self.function, call)
    }
}

/// For an aggregate whose only field is one of DataFusion's: the name and the types of that.
macro_rules! same_name_and_types {
    () => {
        fn name(&self) -> &str {
            self.0.name()
        }

        fn signature(&self) -> &Signature {
            self.0.signature()
        }

        fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
            self.0.return_type(arguments)
        }
    };
}
pub(super) use same_name_and_types;
