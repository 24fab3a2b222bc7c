//! Reads what the scheduler has kept of a run.

use rebundle_model::RunId;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::{SCHEDULERS, runner};
use crate::{Records, Result};

#[derive(Deserialize)]
struct Spec<F> {
    purpose: Purpose<F>,
}

#[derive(Deserialize)]
struct Purpose<F> {
    function: Option<F>,
}

/// The fields that `F` has of its function's spec. None once that has expired.
pub(super) fn function<F: DeserializeOwned>(
    records: &dyn Records,
    run: &RunId,
) -> Result<Option<F>> {
    let spec = runner::find::<Spec<F>>(records, &format!("{SCHEDULERS}run/{run}/spec"))?;
    Ok(spec.and_then(|it| it.purpose.function))
}
