//! The decoding functions: as SQL names them, and as planning binds them to one signature.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray};
use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{ScalarValue, internal_err};
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility,
};
use rebundle_model::Problem;

use crate::bytes::{self, ByteColumn, describe, holds_bytes, is_text, list_item};
use crate::decoder::{Decoder, Framing, Input, Source};
use crate::refuse;
use crate::rows::Rows;
use crate::signature::{Abis, Kind};
use crate::types::Scalar;

pub fn functions(abis: &Arc<Abis>) -> impl Iterator<Item = ScalarUDF> {
    [
        ("decode_event", Kind::Event, Output::Struct),
        ("event_status", Kind::Event, Output::Status),
        ("decode_call", Kind::Call, Output::Struct),
        ("call_status", Kind::Call, Output::Status),
        ("decode_abi", Kind::Values, Output::Struct),
    ]
    .into_iter()
    .map(|(name, kind, output)| {
        Decode { name, kind, output, abis: Arc::clone(abis), signature: any_arguments() }.into()
    })
}

/// Our functions check their own arguments, to give hints, and never have them cast.
pub fn any_arguments() -> Signature {
    Signature::variadic_any(Volatility::Immutable)
}

/// What is computed of a decoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Output {
    Struct,
    Status,
    /// Whether the struct is not null.
    Matches,
    /// One of the struct's fields. It takes the column that holds the field, and then which rows
    /// match, unless all are known to.
    Field(usize),
    /// The same for an address or a word, as a fixed-width array.
    FixedWidth(usize),
}

/// A function whose first argument is a signature.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Decode {
    name: &'static str,
    kind: Kind,
    output: Output,
    abis: Arc<Abis>,
    signature: Signature,
}

impl Decode {
    /// The function of the other arguments.
    pub fn bind(&self, signature: Option<&ScalarValue>) -> Result<Bound> {
        let Some(text) = signature.and_then(|value| value.try_as_str().flatten()) else {
            return Err(self.misused("its first argument must be a signature in single quotes"));
        };
        let decoder = self.abis.decoder(self.kind, text).map_err(refuse)?;
        Ok(Bound::new(Arc::new(decoder), self.output))
    }

    fn misused(&self, cause: &str) -> datafusion::error::DataFusionError {
        let (name, example) = (self.name, self.kind.example());
        let columns = match self.kind {
            Kind::Event => "topic0, topic1, topic2, topic3, data",
            Kind::Call => "input",
            Kind::Values => "data",
        };
        let problem = Problem::invalid(format!("`{name}` cannot be called so: {cause}"));
        refuse(problem.hint(format!("write `{name}({example}, {columns})`")))
    }
}

impl ScalarUDFImpl for Decode {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        internal_err!("the type of {} depends on its signature", self.name)
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        let bound = self.bind(args.scalar_arguments.first().copied().flatten())?;
        let mut types: Vec<_> = args.arg_fields[1..].iter().map(|f| f.data_type()).collect();
        match (self.kind, types.as_slice()) {
            (Kind::Event, [_, _, _, _, _]) | (Kind::Call | Kind::Values, [_]) => {}
            (Kind::Event, [topics, _]) if let Some(item) = list_item(topics) => types[0] = item,
            (Kind::Event, [topics, _]) if is_text(topics) => {
                let cause = "its topics are one text; split it with `string_to_array(topics, ',')`";
                return Err(self.misused(cause));
            }
            (Kind::Event, _) => {
                return Err(self.misused("it takes four topics, or a list of them, and the data"));
            }
            _ => return Err(self.misused("it takes a signature and one column")),
        }
        if let Some(ty) = types.iter().find(|ty| !holds_bytes(ty)) {
            return Err(
                self.misused(&format!("it decodes binary or hex text, not {}", describe(ty)))
            );
        }
        Ok(Arc::new(Field::new(self.name, bound.return_type(&[])?, true)))
    }

    /// Runs only where a plan is executed without having been analysed.
    fn invoke_with_args(&self, mut args: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let signature = match args.args.remove(0) {
            ColumnarValue::Scalar(signature) => Some(signature),
            ColumnarValue::Array(_) => None,
        };
        self.bind(signature.as_ref())?.invoke_with_args(args)
    }
}

/// A function with its signature already parsed.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Bound {
    pub decoder: Arc<Decoder>,
    pub output: Output,
    name: String,
    signature: Signature,
}

impl Bound {
    pub fn new(decoder: Arc<Decoder>, output: Output) -> Self {
        let name = match output {
            Output::Struct => format!("decode[{}]", decoder.name),
            Output::Status => format!("status[{}]", decoder.name),
            Output::Matches => format!("matches[{}]", decoder.name),
            Output::Field(index) | Output::FixedWidth(index) => {
                format!("read[{}.{}]", decoder.name, decoder.arguments[index].name)
            }
        };
        Self { decoder, output, name, signature: any_arguments() }
    }

    pub fn call(self, columns: Vec<Expr>) -> Expr {
        ScalarUDF::from(self).call(columns)
    }

    fn evaluate(&self, arguments: &[ColumnarValue], rows: usize) -> Result<ArrayRef> {
        let decoder = &self.decoder;
        let input = || input(decoder, arguments, rows);
        Ok(match self.output {
            Output::Struct => Arc::new(decoder.decode(&input()?)),
            Output::Status => Arc::new(decoder.status(&input()?)),
            Output::Matches => {
                Arc::new(BooleanArray::new(decoder.matches(&input()?).into_mask(), None))
            }
            Output::Field(index) | Output::FixedWidth(index) => {
                let mask = arguments.get(1).map(|mask| mask.to_array(rows)).transpose()?;
                let matches = mask.map(|mask| Rows::new(mask.as_boolean().values().clone()));
                let source = decoder.arguments[index].source;
                let column = part(&arguments[0].to_array(rows)?, source, matches.as_ref())?;
                let rows = matches.unwrap_or_else(|| Rows::all(rows));
                match self.output {
                    Output::FixedWidth(_) => decoder.dense(index, &column, &rows),
                    _ => decoder.argument(index, &column, &rows),
                }
            }
        })
    }
}

impl ScalarUDFImpl for Bound {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(match self.output {
            Output::Struct => DataType::Struct(self.decoder.fields()),
            Output::Status => DataType::Utf8View,
            Output::Matches => DataType::Boolean,
            Output::FixedWidth(index) => {
                self.decoder.scalar(index).map_or(DataType::Null, Scalar::dense_type)
            }
            Output::Field(index) => self.decoder.arguments[index].ty.data_type(),
        })
    }

    fn return_field_from_args(&self, _: ReturnFieldArgs) -> Result<FieldRef> {
        let nullable = self.output != Output::Matches;
        Ok(Arc::new(Field::new(&self.name, self.return_type(&[])?, nullable)))
    }

    fn invoke_with_args(&self, args: ScalarFunctionArgs) -> Result<ColumnarValue> {
        self.evaluate(&args.args, args.number_rows).map(ColumnarValue::Array)
    }
}

/// Which of a decoding's `columns` holds `source`.
pub fn holder<T>(columns: &[T], source: Source) -> &T {
    match (source, columns) {
        (Source::Topic(_), [topics, _]) => topics,
        (Source::Topic(index), _) => &columns[index],
        (Source::Data, _) => &columns[columns.len() - 1],
    }
}

/// The bytes of `source`, given the column that holds it, at least in the `wanted` rows.
fn part(column: &ArrayRef, source: Source, wanted: Option<&Rows>) -> Result<ByteColumn> {
    match (source, list_item(column.data_type())) {
        (Source::Topic(index), Some(_)) => {
            ByteColumn::to_decode(&bytes::nth(column, index)?, wanted)
        }
        _ => ByteColumn::to_decode(column, wanted),
    }
}

fn input(decoder: &Decoder, arguments: &[ColumnarValue], rows: usize) -> Result<Input> {
    let read = |source, wanted| part(&holder(arguments, source).to_array(rows)?, source, wanted);
    let (mut first, mut topics, mut wanted) = (None, Vec::new(), None);
    if let Framing::Log { topic0, .. } = decoder.framing {
        let is_own = matches!((&arguments[0], topic0),
            (ColumnarValue::Scalar(ScalarValue::BinaryView(Some(all))), Some(own)) if *all == own);
        first = (!is_own).then(|| read(Source::Topic(0), None)).transpose()?;
        if let (Some(first), Some([a, b, c, d, ..])) = (&first, topic0)
            && arguments.iter().any(|argument| is_text(&argument.data_type()))
        {
            wanted = Some(Rows::starting_with(first, [a, b, c, d]));
        }
        // A list can hold a fifth topic, which no event has.
        for index in 1..if let [_list, _data] = arguments { 5 } else { 4 } {
            topics.push(read(Source::Topic(index), wanted.as_ref())?);
        }
    }
    Ok(Input { topic0: first, topics, data: read(Source::Data, wanted.as_ref())? })
}
