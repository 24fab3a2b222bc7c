//! Reads what the scheduler has kept of a run.

use rebundle_model::RunId;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::txn::Txn;
use crate::{Result, SCHEDULERS};

#[derive(Deserialize)]
struct Spec<F> {
    purpose: Purpose<F>,
}

#[derive(Deserialize)]
struct Purpose<F> {
    function: Option<F>,
}

/// The fields that `F` has of its function's spec. None once that has expired.
pub fn function<F: DeserializeOwned>(txn: &Txn, run: &RunId) -> Result<Option<F>> {
    let spec = txn.find::<Spec<F>>(&format!("{SCHEDULERS}run/{run}/spec"))?;
    Ok(spec.and_then(|it| it.purpose.function))
}
