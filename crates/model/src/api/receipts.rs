//! What tells a copy of a request from a new try of the same thing.

/// A value that its sender made up for this one request, and gives in each copy of it.
pub const KEY_HEADER: &str = "idempotency-key";
/// On an answer that has been recorded: every copy of the request gets it too, and none acts.
pub const FINAL_HEADER: &str = "rebundle-final";
