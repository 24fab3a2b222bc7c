//! What orders submits by when they were sent, with no clock.
//!
//! | Request | Body | Answer |
//! |---|---|---|
//! | `POST /api/v1/reservations/{run}` | [`ReserveQuery`] | a [`RunSeq`], for [`SubmitQuery`] |
//! | `GET /api/v1/reservations/{run}` | | the newest [`RunSeq`], for [`CancelQuery`] |
//! | `DELETE /api/v1/reservations/{run}` | [`WithdrawQuery`] | [`Withdrawal`] |

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::RunSeq;

#[derive(Clone, Copy, Debug, Default, Deserialize, IntoParams)]
pub struct SubmitQuery {
    /// What `POST /api/v1/reservations/{run}` answered before this submit's first try. Without
    /// it, a submit is refused if another run has written its blocks or may yet.
    pub seq: Option<RunSeq>,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, IntoParams)]
#[serde(default)]
pub struct ReserveQuery {
    /// The submit has arrived already, so nobody knows how long ago it was sent.
    pub on_arrival: bool,
    /// For an apply, the number of its models. Each gets a place too.
    pub models: u64,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct CancelQuery {
    /// Spares the submits that reserve a higher number, as a later one under this ID does.
    pub seq: Option<RunSeq>,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub struct WithdrawQuery {
    /// Spares the submits that reserve a higher number.
    pub seq: Option<RunSeq>,
    /// Spares other users' submits, even if the operator asks.
    pub own: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Withdrawal {
    /// No submit that has been sent under this ID will be accepted. False if one has been.
    pub withdrawn: bool,
}
