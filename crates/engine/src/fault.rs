//! Why an attempt stopped early, grouped by what should happen next.

use std::any::Any;
use std::sync::LazyLock;

use arrow::error::ArrowError;
use datafusion::error::DataFusionError;
use rebundle_model::worker_link::Failure;
use rebundle_model::{Problem, ProblemKind};
use rebundle_s3::{ErrorKind, Missing};
use regex::Regex;

const MAX_CAUSE_CHARS: usize = 300;
const MAX_DETAIL_CHARS: usize = 4000;

#[derive(Clone, Debug, thiserror::Error)]
pub enum Fault {
    /// The store failed, for now. The function is not to blame, so no retry is used up.
    #[error("{0}")]
    Store(String),
    /// This machine failed, and another may not. No retry is used up either.
    #[error("{}", .0.detail.as_ref().unwrap_or(&.0.cause))]
    Node(Failure),
    /// The function needs more memory than it was given. It may fit alone, or by spilling.
    #[error("{0}")]
    Memory(String),
    /// The function is far slower than the others that share its scan.
    #[error("the function holds up a shared scan")]
    Slow,
    #[error("{}", .0.detail.as_ref().unwrap_or(&.0.cause))]
    Failed(Failure),
}

impl Fault {
    /// A failure whose cause is `message` without its values, so that bundles that fail alike
    /// are reported together.
    pub fn failed(message: impl AsRef<str>) -> Self {
        Self::with_cause(&Self::without_values(message.as_ref()), message.as_ref())
    }

    pub(crate) fn without_values(message: &str) -> String {
        static VALUE: LazyLock<Regex> = LazyLock::new(|| {
            Regex::new(r#"\B'[^']*'|\B"[^"]*"|-?\b\d[\w.]*\b"#).expect("a valid pattern")
        });
        let first_line = message.lines().next().unwrap_or_default();
        VALUE.replace_all(first_line, "…").into_owned()
    }

    pub fn with_cause(cause: &str, detail: &str) -> Self {
        Self::Failed(failure(cause, detail))
    }

    pub(crate) fn node(cause: &str, detail: &str) -> Self {
        Self::Node(failure(cause, detail))
    }

    pub(crate) fn panicked(payload: &(dyn Any + Send)) -> Self {
        let text = payload.downcast_ref::<String>().map(String::as_str);
        let text = text.or(payload.downcast_ref::<&str>().copied()).unwrap_or("no message");
        Self::failed(format!("the function panicked: {text}"))
    }

    pub(crate) fn scratch(error: impl std::fmt::Display) -> Self {
        Self::node("the worker's scratch disk failed or is full", &error.to_string())
    }
}

pub(crate) fn failure(cause: &str, detail: &str) -> Failure {
    Failure {
        cause: cause.chars().take(MAX_CAUSE_CHARS).collect(),
        detail: (detail != cause).then(|| detail.chars().take(MAX_DETAIL_CHARS).collect()),
    }
}

impl From<Problem> for Fault {
    fn from(Problem { kind, message, hint, .. }: Problem) -> Self {
        let text = hint.map_or(message.clone(), |hint| format!("{message}\nhint: {hint}"));
        match kind {
            ProblemKind::Overloaded => Self::Store(text),
            ProblemKind::Unavailable => Self::node(message.lines().next().unwrap_or(""), &text),
            _ => Self::failed(text),
        }
    }
}

impl From<rebundle_columnar::Error> for Fault {
    fn from(error: rebundle_columnar::Error) -> Self {
        use rebundle_columnar::Error;
        let cause = match error {
            Error::Store { ref key, ref source } => {
                let hint = match ErrorKind::of(source) {
                    ErrorKind::Refused(refusal) => refusal.hint(),
                    ErrorKind::Missing(Missing::Bucket) => {
                        "check `bucket` in the worker's settings"
                    }
                    _ => return Self::Store(error.to_string()),
                };
                let cause = format!("the store refused a request: {}", rebundle_s3::cause(source));
                let detail = format!("{cause}, for {key}\nhint: {hint}");
                return Self::with_cause(&cause, &detail);
            }
            Error::Output(problem) => return problem.into(),
            Error::Scratch { .. } => return Self::scratch(error),
            Error::NoRoom { .. } => return Self::Memory(error.to_string()),
            Error::Changed { .. } => "a source file has changed or gone",
            Error::Denied { .. } => "the store cannot read a source file",
            Error::Corrupt { .. } => "a source file is damaged",
            Error::Unverified { .. } => "a source file is unverified",
            Error::TooLarge { .. } => "a page of a source file does not fit in the slot's memory",
        };
        Self::with_cause(cause, &error.to_string())
    }
}

impl From<ArrowError> for Fault {
    fn from(error: ArrowError) -> Self {
        DataFusionError::from(error).into()
    }
}

impl From<DataFusionError> for Fault {
    fn from(error: DataFusionError) -> Self {
        match error.find_root() {
            DataFusionError::External(inner) => match inner.downcast_ref::<Self>() {
                Some(fault) => fault.clone(),
                None => Self::failed(inner.to_string()),
            },
            DataFusionError::ResourcesExhausted(detail) => Self::Memory(detail.clone()),
            DataFusionError::IoError(error) => Self::scratch(error),
            DataFusionError::NotImplemented(_) => {
                Self::failed(rebundle_sql::problem(error).message)
            }
            root => Self::failed(root.message()),
        }
    }
}

/// Lets a fault of the input pass through DataFusion's operators and keep its kind.
impl From<Fault> for DataFusionError {
    fn from(fault: Fault) -> Self {
        Self::External(Box::new(fault))
    }
}
