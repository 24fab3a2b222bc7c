//! One signature, ready to be matched against batches of logs or calls.

use arrow::array::{ArrayRef, StringViewArray, StructArray};
use arrow::datatypes::{Field, Fields};

use crate::bytes::ByteColumn;
use crate::columns::{self, Place};
use crate::fit::{Walk, Word, in_range, word};
use crate::rows::Rows;
use crate::types::{Scalar, Type, WORD};

/// What surrounds the encoded arguments, and tells this signature from others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Framing {
    /// `topic0` is `None` for an anonymous event. `topics` counts it too.
    Log {
        topic0: Option<Word>,
        topics: usize,
    },
    Call {
        selector: [u8; 4],
    },
    Bare,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Source {
    Topic(usize),
    Data,
}

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Argument {
    pub name: String,
    pub ty: Type,
    pub source: Source,
}

/// A batch to decode. Calls and bare values have no topics.
pub struct Input {
    /// `None` if every row is known to have the event's own.
    pub topic0: Option<ByteColumn>,
    /// The others.
    pub topics: Vec<ByteColumn>,
    pub data: ByteColumn,
}

impl Input {
    fn len(&self) -> usize {
        self.data.array().len()
    }

    pub fn column(&self, source: Source) -> &ByteColumn {
        match source {
            Source::Topic(0) => {
                self.topic0.as_ref().expect("an anonymous event has none of its own")
            }
            Source::Topic(index) => &self.topics[index - 1],
            Source::Data => &self.data,
        }
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Decoder {
    pub name: String,
    pub framing: Framing,
    pub arguments: Vec<Argument>,
    /// Where each argument's head is, after the selector if there is one.
    offsets: Vec<usize>,
    /// The tuple of the arguments that are not topics.
    body: Type,
    /// The body's size, if it has no dynamic part.
    static_bytes: Option<usize>,
    /// Whether the body needs more checking than its size and `narrow` give it.
    nested: bool,
    /// The scalar arguments for which some words are out of range, and where they are.
    narrow: Vec<(Source, usize, Scalar)>,
}

impl Decoder {
    pub fn new(name: &str, framing: Framing, arguments: Vec<Argument>) -> Self {
        let in_data = || arguments.iter().filter(|argument| argument.source == Source::Data);
        let body = Type::tuple(in_data().map(|a| (a.name.clone(), a.ty.clone())));
        let mut end = 0;
        let offsets = arguments.iter().map(|argument| match argument.source {
            Source::Topic(_) => 0,
            Source::Data => {
                let offset = end;
                end += argument.ty.head_bytes();
                offset
            }
        });
        let offsets: Vec<_> = offsets.collect();
        let narrow =
            arguments.iter().zip(&offsets).filter_map(|(argument, at)| match argument.ty {
                Type::Scalar(scalar) if !scalar.takes_any_word() => {
                    Some((argument.source, *at, scalar))
                }
                _ => None,
            });
        Self {
            name: name.to_owned(),
            framing,
            static_bytes: (!body.is_dynamic()).then_some(end),
            nested: in_data().any(|argument| !matches!(argument.ty, Type::Scalar(_))),
            narrow: narrow.collect(),
            offsets,
            body,
            arguments,
        }
    }

    pub fn fields(&self) -> Fields {
        self.arguments.iter().map(|a| Field::new(&a.name, a.ty.data_type(), true)).collect()
    }

    /// The rows that decode.
    pub fn matches(&self, input: &Input) -> Rows {
        self.fitting(input, self.with_topics(input, self.addressed(input)))
    }

    /// Why each row that bears this signature does or does not decode.
    pub fn status(&self, input: &Input) -> StringViewArray {
        let addressed = self.addressed(input);
        let with_topics = self.with_topics(input, addressed.clone());
        let fitting = self.fitting(input, with_topics.clone());
        let masked = fitting.keep(|row| self.is_masked(input, row));
        let stages = [
            (masked, "masked"),
            (fitting, "ok"),
            (with_topics, "bad_data"),
            (addressed, "wrong_topics"),
        ];
        let status = |row| stages.iter().find(|(rows, _)| rows.contains(row)).map(|stage| stage.1);
        (0..input.len()).map(status).collect()
    }

    /// Every argument of the rows that decode, and null for the others.
    pub fn decode(&self, input: &Input) -> StructArray {
        let rows = self.matches(input);
        let arguments = self.arguments.iter().enumerate();
        let columns =
            arguments.map(|(index, a)| self.argument(index, input.column(a.source), &rows));
        StructArray::try_new_with_length(
            self.fields(),
            columns.collect(),
            rows.nulls(),
            input.len(),
        )
        .expect("columns have the arguments' types and the input's length")
    }

    /// One argument from its `column`, in `rows`, which must match, and null elsewhere.
    pub fn argument(&self, index: usize, column: &ByteColumn, rows: &Rows) -> ArrayRef {
        let (base, offset) = (self.body_start(), self.offsets[index]);
        match &self.arguments[index].ty {
            Type::Scalar(scalar) if scalar.data_type() == scalar.dense_type() => {
                self.dense(index, column, rows)
            }
            Type::Scalar(scalar) => columns::scalars(*scalar, &column.views(), rows, |row| {
                Some(Place { row, at: base + offset })
            }),
            ty => {
                let bodies = (0..column.array().len())
                    .map(|row| rows.contains(row).then_some(Place { row, at: base }));
                columns::member(ty, offset, &column.views(), &bodies.collect::<Vec<_>>())
            }
        }
    }

    /// As [`Self::argument`], for a scalar, as its [`Scalar::dense_type`].
    pub fn dense(&self, index: usize, column: &ByteColumn, rows: &Rows) -> ArrayRef {
        let scalar = self.scalar(index).expect("only scalars are read so");
        let values = (0..column.array().len()).map(|row| column.value(row));
        columns::dense(scalar, values, self.head(index), rows.nulls())
    }

    pub fn scalar(&self, index: usize) -> Option<Scalar> {
        if let Type::Scalar(scalar) = self.arguments[index].ty { Some(scalar) } else { None }
    }

    /// Where an argument's head is in its column's values.
    pub fn head(&self, index: usize) -> usize {
        self.body_start() + self.offsets[index]
    }

    fn body_start(&self) -> usize {
        match self.framing {
            Framing::Call { selector } => selector.len(),
            Framing::Log { .. } | Framing::Bare => 0,
        }
    }

    /// The rows that bear this signature, whether or not the rest of them fits.
    fn addressed(&self, input: &Input) -> Rows {
        match self.framing {
            Framing::Log { topic0: Some(topic0 @ [a, b, c, d, ..]), .. } => {
                let Some(topics) = &input.topic0 else { return Rows::all(input.len()) };
                let is_it = |row| topics.value(row).as_array() == Some(&topic0);
                Rows::starting_with(topics, [a, b, c, d]).keep(is_it)
            }
            Framing::Log { topic0: None, .. } => Rows::all(input.len()),
            Framing::Call { selector } => Rows::starting_with(&input.data, selector),
            Framing::Bare => Rows::all(input.len()).valid_in(input.data.array()),
        }
    }

    /// Those of `rows` that have this event's topics and no more.
    fn with_topics(&self, input: &Input, rows: Rows) -> Rows {
        let Framing::Log { topic0, topics } = self.framing else { return rows };
        let unchecked = usize::from(topic0.is_some())..=input.topics.len();
        unchecked.rfold(rows, |rows, index| {
            let wanted = if index < topics { WORD } else { 0 };
            rows.with_len(input.column(Source::Topic(index)), |len| len == wanted)
        })
    }

    /// Those of `rows` whose values are whole and in range.
    fn fitting(&self, input: &Input, mut rows: Rows) -> Rows {
        let (data, start) = (&input.data, self.body_start());
        rows = match (self.static_bytes, self.framing) {
            (Some(size), Framing::Log { .. }) => rows.with_len(data, |len| len == size),
            // Wallets append tags to calldata, proxies pad what they return, and contracts ignore both.
            (Some(size), _) => rows.with_len(data, |len| len >= start + size),
            (None, _) => rows,
        };
        for &(source, offset, scalar) in &self.narrow {
            let word = |row| word(input.column(source).value(row), start + offset);
            rows = rows.keep(|row| word(row).is_some_and(|word| in_range(scalar, word)));
        }
        if self.nested {
            rows = rows.keep(|row| Walk::new(data.value(row)).value(&self.body, start).is_some());
        }
        rows
    }

    fn is_masked(&self, input: &Input, row: usize) -> bool {
        let masked = |source, ty, at| {
            let mut walk = Walk::new(input.column(source).value(row));
            walk.value(ty, at).is_some() && walk.masked
        };
        let mut topics = self.arguments.iter().filter(|argument| argument.source != Source::Data);
        masked(Source::Data, &self.body, self.body_start())
            || topics.any(|topic| masked(topic.source, &topic.ty, 0))
    }
}
