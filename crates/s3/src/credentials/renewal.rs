//! Keeps a role's keys fresh, and rides out the passing errors of the service that gives them.
//!
//! That service's answers are never taken for the store's: its 404 does not mean that a file is gone.

use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use backon::{ExponentialBuilder, Retryable};
use object_store::aws::AwsCredential;
use object_store::{CredentialProvider, Error};
use rebundle_model::Problem;
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::ErrorKind;

/// How long a request that has no keys waits for some.
const PATIENCE: Duration = Duration::from_secs(20);
/// After a failure, so that requests do not each ask again.
const PAUSE: Duration = Duration::from_secs(1);
/// STS calls a sound token invalid while it cannot get the issuer's keys. After this, it is believed.
const DOUBT: Duration = Duration::from_mins(2);

#[async_trait::async_trait]
pub trait Source: Debug + Send + Sync + 'static {
    /// How long its keys are used before it is asked again.
    const FRESH_FOR: Duration;
    /// How long they are used if it then fails for a while.
    const GOOD_FOR: Duration;

    async fn fetch(&self) -> Result<Arc<AwsCredential>, Failure>;
}

#[derive(Clone, Debug)]
pub enum Failure {
    Passing(String),
    Doubtful(String),
    Refused(String),
}

impl Failure {
    /// `cause` is the answer's status and code. STS gives 400 for all that are named here.
    pub fn of(kind: ErrorKind, cause: &str) -> Self {
        let message = format!("cannot get AWS credentials: {cause}");
        match (kind, cause.strip_prefix("400 ")) {
            (ErrorKind::Denied | ErrorKind::Throttled | ErrorKind::Transient, _)
            | (_, Some("Throttling" | "RequestLimitExceeded" | "IDPCommunicationError")) => {
                Self::Passing(message)
            }
            (_, Some("InvalidIdentityToken" | "ExpiredTokenException")) => Self::Doubtful(message),
            (ErrorKind::Missing(_) | ErrorKind::Changed | ErrorKind::Refused(_), _) => {
                Self::Refused(message)
            }
        }
    }

    /// For the keys with which others are asked for.
    pub fn of_provider(error: Error) -> Self {
        problem_of(error).into()
    }

    fn may_pass(&self) -> bool {
        !matches!(self, Self::Refused(_))
    }
}

impl From<Problem> for Failure {
    fn from(problem: Problem) -> Self {
        match problem.kind {
            rebundle_model::ProblemKind::Unavailable => Self::Passing(problem.message),
            _ => Self::Refused(problem.message),
        }
    }
}

pub fn problem_of(error: Error) -> Problem {
    match error {
        Error::Unauthenticated { source, .. } => Problem::invalid(source.to_string()),
        Error::Generic { source, .. } => Problem::unavailable(source.to_string()),
        other => Problem::unavailable(other.to_string()),
    }
}

#[derive(Debug)]
pub struct Renewing<S>(Arc<Keeper<S>>);

#[derive(Debug)]
struct Keeper<S> {
    source: S,
    /// Held while the source is asked, so that it is asked once for all who wait.
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    keys: Option<(Arc<AwsCredential>, Instant)>,
    failure: Option<(Failure, Instant)>,
    failing_since: Option<Instant>,
}

impl State {
    fn keys_within(&self, age: Duration) -> Option<Arc<AwsCredential>> {
        self.keys.as_ref().filter(|(_, at)| at.elapsed() < age).map(|(keys, _)| keys.clone())
    }
}

impl<S: Source> Renewing<S> {
    pub fn new(source: S) -> Self {
        Self(Arc::new(Keeper { source, state: Mutex::default() }))
    }
}

#[async_trait::async_trait]
impl<S: Source> CredentialProvider for Renewing<S> {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        if let Some(keys) = self.0.state.try_lock().ok().and_then(|it| it.keys_within(S::FRESH_FOR))
        {
            return Ok(keys);
        }
        // In a task of its own. A request that is set aside for another would otherwise hold the
        // lock that the other waits for.
        let renewal = tokio::spawn(self.0.clone().renew()).await;
        renewal.map_err(|error| Error::Generic { store: "S3", source: error.into() })?
    }
}

impl<S: Source> Keeper<S> {
    async fn renew(self: Arc<Self>) -> object_store::Result<Arc<AwsCredential>> {
        let mut state = self.state.lock().await;
        if let Some(keys) = state.keys_within(S::FRESH_FOR) {
            return Ok(keys);
        }
        let failure = match &state.failure {
            Some((failure, at)) if at.elapsed() < PAUSE => failure.clone(),
            _ => {
                let (began, has_none) = (Instant::now(), state.keys_within(S::GOOD_FOR).is_none());
                let pauses = ExponentialBuilder::new().with_min_delay(PAUSE / 10).with_jitter();
                let fetch = (|| self.source.fetch())
                    .retry(pauses.with_max_delay(4 * PAUSE).without_max_times())
                    .when(|it| it.may_pass() && has_none && began.elapsed() < PATIENCE);
                let failure = match fetch.await {
                    Ok(keys) => {
                        let got = Some((keys.clone(), Instant::now()));
                        *state = State { keys: got, ..State::default() };
                        return Ok(keys);
                    }
                    Err(failure) => failure,
                };
                state.failure = Some((failure.clone(), Instant::now()));
                state.failing_since.get_or_insert(began);
                failure
            }
        };
        let is_doubted = state.failing_since.is_some_and(|since| since.elapsed() < DOUBT);
        match (state.keys_within(S::GOOD_FOR).filter(|_| failure.may_pass()), failure) {
            (Some(keys), _) => Ok(keys),
            (_, Failure::Passing(why)) => Err(Error::Generic { store: "S3", source: why.into() }),
            (_, Failure::Doubtful(why)) if is_doubted => {
                Err(Error::Generic { store: "S3", source: why.into() })
            }
            (_, Failure::Doubtful(why) | Failure::Refused(why)) => {
                Err(Error::Unauthenticated { path: String::new(), source: why.into() })
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Refusal;

    /// Fails with the code that it holds, if any.
    #[derive(Debug, Default)]
    struct Sts(parking_lot::Mutex<Option<&'static str>>);

    #[async_trait::async_trait]
    impl Source for Sts {
        const FRESH_FOR: Duration = Duration::from_mins(30);
        const GOOD_FOR: Duration = Duration::from_mins(55);

        async fn fetch(&self) -> Result<Arc<AwsCredential>, Failure> {
            let Some(code) = *self.0.lock() else {
                return Ok(Arc::new(super::super::signing_keys(Default::default())));
            };
            let body = format!("<Code>{code}</Code>");
            Err(Failure::of(ErrorKind::of_answer(400, &body), &crate::cause_of_answer(400, &body)))
        }
    }

    async fn after(minutes: u64, keys: &Renewing<Sts>) -> Result<(), ErrorKind> {
        tokio::time::advance(Duration::from_mins(minutes)).await;
        keys.get_credential().await.map(drop).map_err(|error| ErrorKind::of(&error))
    }

    #[tokio::test(start_paused = true)]
    async fn keys_outlast_a_throttled_renewal_but_not_their_life() {
        let keys = Renewing::new(Sts::default());
        assert_eq!(after(0, &keys).await, Ok(()));
        *keys.0.source.0.lock() = Some("Throttling");
        assert_eq!(after(40, &keys).await, Ok(()));
        assert_eq!(after(20, &keys).await, Err(ErrorKind::Transient));
        *keys.0.source.0.lock() = None;
        assert_eq!(after(1, &keys).await, Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_that_is_set_aside_holds_up_no_other() {
        let keys = Renewing::new(Sts(Some("Throttling").into()));
        let mut aside = keys.get_credential();
        tokio::time::timeout(PAUSE, &mut aside).await.unwrap_err();
        *keys.0.source.0.lock() = None;
        tokio::time::timeout(PATIENCE, keys.get_credential()).await.unwrap().unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_token_is_believed_invalid_only_after_a_while() {
        let keys = Renewing::new(Sts(Some("InvalidIdentityToken").into()));
        assert_eq!(after(0, &keys).await, Err(ErrorKind::Transient));
        assert_eq!(after(2, &keys).await, Err(ErrorKind::Refused(Refusal::Keys)));
    }
}
