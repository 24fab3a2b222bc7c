//! What an operator may set.

use std::collections::BTreeMap;
use std::num::NonZeroU16;
use std::time::Duration;

use rebundle_model::UserName;
use rebundle_model::digest::Comparing;

#[derive(Clone, Debug)]
pub struct Config {
    /// How long a worker may be silent before others get its work.
    pub lease: Duration,
    pub max_active: usize,
    /// Further runs that may be active, each since it can share the scan of one that is.
    pub max_riders: usize,
    pub max_queued: usize,
    /// One user's active and queued runs together.
    pub max_per_user: usize,
    /// How often a function may fail on one bundle before the bundle fails.
    pub max_failures: u32,
    /// How long a failed or cancelled run can be resumed.
    pub resume_window: Duration,
    /// For a submit that names none.
    pub task_timeout: Duration,
    /// Sealed jobs with no outcome. Dispatch stops here, or earlier if the catalog is slow.
    pub max_backlog: u64,
    /// Whether runs over the same source read it together.
    pub share_scans: bool,
    pub comparing: Comparing,
    /// Any other user has a weight of 1.
    pub weights: BTreeMap<UserName, NonZeroU16>,
    /// Once a run has committed this many files, workers look up its others. None leaves all to the catalog.
    pub workers_look_after: Option<u64>,
    /// In place of the bundles that one step files or seals, so that a test needs no large run.
    pub bundles_per_step: Option<usize>,
    /// Likewise, in place of the full request that must be waiting for control calls to ride with it.
    pub jobs_worth_a_ride: Option<usize>,
    /// Likewise, in place of the changed pages from which on a write waits for the one before.
    pub pages_worth_gathering: Option<usize>,
    #[cfg(feature = "sabotage")]
    pub sabotage: Option<Sabotage>,
    /// Called after each step of a run, with the place of that step, so that a test can panic there.
    pub poison: Option<fn(&rebundle_model::RunId, &'static std::panic::Location<'static>)>,
}

impl Config {
    pub(crate) fn weight_of(&self, user: &UserName) -> u16 {
        self.weights.get(user).map_or(1, |weight| weight.get())
    }
}

impl Default for Config {
    fn default() -> Self {
        Self {
            lease: Duration::from_secs(10),
            max_active: 16,
            max_riders: 0,
            max_queued: 512,
            max_per_user: 400,
            max_failures: 3,
            resume_window: Duration::from_hours(7 * 24),
            task_timeout: Duration::from_mins(10),
            max_backlog: 250_000,
            share_scans: true,
            weights: BTreeMap::new(),
            comparing: Comparing::default(),
            workers_look_after: None,
            bundles_per_step: None,
            jobs_worth_a_ride: None,
            pages_worth_gathering: None,
            #[cfg(feature = "sabotage")]
            sabotage: None,
            poison: None,
        }
    }
}

/// A deliberate bug, which the checks must catch.
#[cfg(feature = "sabotage")]
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::EnumIter, strum::EnumString)]
#[strum(serialize_all = "snake_case")]
pub enum Sabotage {
    OpenTakenAsFailure,
    CommitBeforeDurable,
    AcceptOverlaps,
    NoHoldBack,
    GuardLostOnRecovery,
    SealWithoutDigestedRows,
    AcknowledgeRewriteEarly,
    StageBeforeDurable,
}

/// Whether this scheduler was told to make that mistake. Constant `false` in a normal build.
macro_rules! sabotaged {
    ($config:expr, $mistake:ident) => {{
        #[cfg(feature = "sabotage")]
        let chosen = $config.sabotage == Some($crate::Sabotage::$mistake);
        #[cfg(not(feature = "sabotage"))]
        let chosen = false;
        chosen
    }};
}
pub(crate) use sabotaged;
