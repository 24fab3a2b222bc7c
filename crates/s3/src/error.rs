//! What a failed request means, by what the caller should do about it.

use std::error::Error as _;

use object_store::client::{HttpError, HttpErrorKind};
use object_store::{Error, RetryError};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorKind {
    /// A store of several machines can say so for a moment while one of them restarts, so read
    /// with [`crate::get`] before doing anything final.
    Missing(Missing),
    /// The store lists the object and gives others, but has denied or failed this one for long. It may be back
    /// later, or never, so fail in a way that can be resumed.
    Denied,
    /// The object is not the version that the request's condition asked for.
    Changed,
    /// The same request would get the same answer. Someone has to be told.
    Refused(Refusal),
    /// The store is over its request rate. The client has slowed down already.
    Throttled,
    /// The store is down, slow or full, or the request was damaged on its way. Try again.
    Transient,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Missing {
    Bucket,
    Object,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// The keys are wrong, have expired, or lack a right.
    Keys,
    Region,
    /// The object is in cold storage.
    Archived,
    /// The store takes no such request.
    Request,
}

impl Refusal {
    pub fn hint(self) -> &'static str {
        match self {
            Self::Keys => {
                "check the store's keys, their expiry and their rights to that bucket and its KMS \
                 key, the region, and the machine's clock. If its policy demands encryption \
                 headers, set `encryption`"
            }
            Self::Region => {
                "set `region` and `endpoint` to the bucket's own. For a bucket that you import from, \
                 they go under `[store.source_buckets.NAME]`"
            }
            Self::Archived => "restore the object from its archive storage class",
            Self::Request => {
                "check the endpoint and the bucket's policy. The store must implement S3's API as \
                 Amazon S3 and MinIO do"
            }
        }
    }
}

/// The codes of a 400 to a body that was damaged or held up on its way. It can be sent again as it is.
const SPOILED_IN_TRANSIT: [&str; 4] =
    ["BadDigest", "XAmzContentChecksumMismatch", "IncompleteBody", "RequestTimeout"];

/// The codes of a 503 for too many requests. MinIO's `SlowDownRead` is for too few drives.
const BUSY: [&str; 4] = ["SlowDown", "RequestTimeout", "ServerBusy", "TooManyRequests"];

const OVER_QUOTA: &str = "XMinioAdminBucketQuotaExceeded";

impl ErrorKind {
    pub fn of(error: &Error) -> Self {
        match (error, find_answer(error)) {
            _ if crate::missing::is_denied(error) => Self::Denied,
            // `object_store` gives no status for S3's answer to another region's endpoint.
            (_, Some(answer)) if answer.to_string().contains("redirect without LOCATION") => {
                Self::Refused(Refusal::Region)
            }
            (Error::Precondition { .. } | Error::AlreadyExists { .. }, _) => Self::Changed,
            (_, Some(answer)) => answer.status().map_or(Self::Transient, |status| {
                Self::of_answer(status.as_u16(), answer.body().unwrap_or_default())
            }),
            (Error::NotFound { .. }, None) => Self::Missing(Missing::Object),
            (Error::PermissionDenied { .. } | Error::Unauthenticated { .. }, None) => {
                Self::Refused(Refusal::Keys)
            }
            (_, None) => Self::Transient,
        }
    }

    /// For a request that went past the client, such as the PUT to a signed address.
    pub fn of_answer(status: u16, body: &str) -> Self {
        let code = error_code(body).unwrap_or_default();
        match (if status == 200 { usual_status(code) } else { status }, code) {
            (404, "NoSuchBucket") => Self::Missing(Missing::Bucket),
            (404, _) => Self::Missing(Missing::Object),
            (304 | 412, _) => Self::Changed,
            (429 | 503, _)
            | (_, "SlowDown" | "ThrottlingException" | "KMS.ThrottlingException") => {
                Self::Throttled
            }
            (403, "InvalidObjectState") => Self::Refused(Refusal::Archived),
            (401 | 403, _) | (400, "ExpiredToken" | "InvalidToken") => Self::Refused(Refusal::Keys),
            (301 | 307, _) | (400, "AuthorizationHeaderMalformed") => {
                Self::Refused(Refusal::Region)
            }
            // The store has lost a part, or the bucket is full.
            (400, "InvalidPart" | OVER_QUOTA) => Self::Transient,
            (400, _) if is_spoiled_in_transit(body) => Self::Transient,
            (400 | 405 | 411 | 413..=417 | 422 | 431 | 501, _) => Self::Refused(Refusal::Request),
            _ => Self::Transient,
        }
    }
}

/// S3 answers a completion with 200 before it knows the outcome, and puts any error in the body.
fn usual_status(code: &str) -> u16 {
    match code {
        "AccessDenied" | "AllAccessDisabled" | "AccountProblem" | "InvalidAccessKeyId" => 403,
        "NoSuchBucket" | "NoSuchUpload" => 404,
        "" | "InternalError" | "OperationAborted" | "ClientDisconnected" => 500,
        "ServiceUnavailable" | "XMinioServerNotInitialized" | "XMinioStorageFull" => 503,
        _ if code.starts_with("SlowDown") => 503,
        _ => 400,
    }
}

/// Whether an error says that the store itself is done with the request. A gateway's does not: the
/// request may still be on its way behind it. Nor does a failure in the middle of the work, such as
/// MinIO's `SlowDownWrite` for a quorum that it missed: some of its machines may still be writing.
pub(crate) fn is_definite(status: u16, body: &str) -> bool {
    let code = error_code(body).unwrap_or_default();
    matches!(status, 0..=407 | 409..=498 | 501 | 507)
        || matches!(code, "SlowDown" | "XMinioServerNotInitialized")
}

/// Whether the store answered that it has failed. Throttling is no failure, and may be of one prefix.
pub(crate) fn says_it_failed(error: &Error) -> bool {
    find_answer(error).is_some_and(|answer| {
        let code = answer.body().and_then(error_code).unwrap_or_default();
        answer.status().is_some_and(|status| match status.as_u16() {
            503 => !BUSY.contains(&code) && !code.contains("Throttl"),
            _ => status.is_server_error() && ErrorKind::of(error) == ErrorKind::Transient,
        })
    })
}

/// Whether the body of an error says that a signed address has ended, or the keys that signed it.
pub fn says_expired(body: &str) -> bool {
    match error_code(body) {
        Some("AccessDenied") => body.contains("Request has expired"),
        code => matches!(code, Some("ExpiredToken" | "TokenRefreshRequired")),
    }
}

pub fn says_full(error: &Error) -> bool {
    find_answer(error).is_some_and(|answer| {
        answer.status().is_some_and(|status| status.as_u16() == 507)
            || answer.body().and_then(error_code) == Some(OVER_QUOTA)
    })
}

/// The store's own words for an error, without the request's address: `403 AccessDenied`.
pub fn cause(error: &Error) -> String {
    let answer = find_answer(error).and_then(|answer| Some((answer.status()?, answer.body())));
    match answer {
        Some((status, body)) => cause_of_answer(status.as_u16(), body.unwrap_or_default()),
        None => error.to_string(),
    }
}

/// Why a request got no answer, with each of its causes once.
pub fn cause_of_silence(error: &HttpError) -> String {
    let causes = std::iter::successors(error.source(), |&error| error.source());
    let mut told = Vec::<String>::new();
    for cause in causes.filter(|it| !it.is::<HttpError>()).map(ToString::to_string) {
        if !told.iter().any(|it| it.contains(&cause)) {
            told.push(cause);
        }
    }
    told.join(": ")
}

/// The same error, for the store's client to retry otherwise.
pub(crate) fn as_kind(kind: HttpErrorKind, error: &HttpError) -> HttpError {
    HttpError::new_boxed(kind, cause_of_silence(error).into())
}

pub fn cause_of_answer(status: u16, body: &str) -> String {
    error_code(body).map_or(status.to_string(), |code| format!("{status} {code:.64}"))
}

pub(crate) fn is_spoiled_in_transit(body: &str) -> bool {
    error_code(body).is_some_and(|code| SPOILED_IN_TRANSIT.contains(&code))
}

fn error_code(body: &str) -> Option<&str> {
    Some(body.split_once("<Code>")?.1.split_once("</Code>")?.0.trim())
}

fn find_answer(error: &Error) -> Option<&RetryError> {
    let error: &(dyn std::error::Error + 'static) = error;
    std::iter::successors(Some(error), |&error| error.source()).find_map(|it| it.downcast_ref())
}
