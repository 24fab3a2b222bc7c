//! The functions as analysts meet them: through SQL.

mod abi_files;
mod constants;
mod encoder;
mod hostile;
mod inputs;
mod numbers;
mod plans;
mod real;
mod signatures;
mod spellings;
mod support;
mod words;
