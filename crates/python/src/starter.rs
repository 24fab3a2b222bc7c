//! Starts one function's processes. The first may be a spare: one that was started ahead of time,
//! in a sandbox of its own, and has only imported pyarrow. It too serves one function and no other.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rebundle_model::Problem;
use tokio::time::sleep;

use crate::environment::Environment;
use crate::{Failure, Hold, Session, Versions};

/// A spare is frozen after this long, since a package's start-up hook may never end.
const HEAD_START: Duration = Duration::from_secs(2);
/// Long enough for an analyst's next edit.
const SPARE_LIFE: Duration = Duration::from_secs(5 * 60);

pub struct Starter {
    pub(crate) environment: Arc<Environment>,
    hold: Hold,
    spare: Arc<Mutex<Option<Session>>>,
}

impl Starter {
    pub(crate) fn new(environment: Arc<Environment>) -> Self {
        Self { environment, hold: Hold::default(), spare: Arc::default() }
    }

    pub(crate) fn with_spare(environment: Arc<Environment>) -> Self {
        let starter = Self::new(environment);
        // If it cannot start now, the next function is told why.
        *starter.spare.lock() = Session::start(&starter.environment, &starter.hold).ok();
        let spare = Arc::downgrade(&starter.spare);
        tokio::spawn(async move {
            sleep(HEAD_START).await;
            spare.upgrade()?.lock().as_mut()?.suspend();
            sleep(SPARE_LIFE).await;
            spare.upgrade()?.lock().take().map(drop)
        });
        starter
    }

    pub(crate) fn has_spare(&self) -> bool {
        self.spare.lock().is_some()
    }

    pub fn start(&self) -> Result<Session, Failure> {
        let spare = self.spare.lock().take().filter(Session::resume);
        spare.map_or_else(|| Session::start(&self.environment, &self.hold), Ok)
    }

    /// Keeps the function's processes from being evicted.
    pub fn hold(&self) -> Hold {
        self.hold.clone()
    }

    /// What a prepared interpreter has of the packages that `function` asks for. It is an error
    /// if the function rules one of those versions out.
    pub fn versions_for(&self, function: &str) -> Result<Versions, Problem> {
        self.environment.versions_for(function)
    }

    /// Such as `Python 3.12, sandboxed`.
    pub fn describe(&self) -> String {
        self.environment.describe()
    }
}
