//! An analyst's token works from its `user add` until a second after its `user revoke`, at every
//! node and across every takeover, and never for more than it was given. So does her
//! web session, and the operator's opens no more than hers. Her store keys last as long as her token.

use super::{Found, History, at, require};
use crate::record::{Answer, DONE, Request, Time, UNKNOWN};

const REVOKED_WITHIN: Time = 1_000_000;

pub(super) fn check(history: &History<'_>, found: &mut Found) {
    for call in &history.record.calls {
        let (Request::AsUser { user, .. } | Request::WithKeys(user), Answer::HttpStatus(status)) =
            (&call.request, &call.answer)
        else {
            continue;
        };
        // A revoke is repeated until it is answered.
        let revokes: Vec<_> =
            history.calls(|it| matches!(it, Request::Revoke(name) if name == user)).collect();
        let may_be_revoked = revokes.iter().any(|revoke| revoke.begin < call.end);
        let is_revoked = (revokes.iter())
            .any(|revoke| revoke.code != UNKNOWN && revoke.end + REVOKED_WITHIN < call.begin);
        let Request::AsUser { in_session, method, path, .. } = &call.request else {
            let fits = *status == 200 && !is_revoked || *status == 403 && may_be_revoked;
            require!(found, Access, fits, "{}: {user}'s store keys gave {status}", at(call));
            continue;
        };
        let fits = match status {
            401 => may_be_revoked,
            200 => !is_revoked && method == "GET",
            // A session is refused these whoever made it.
            403 => (!is_revoked || *in_session) && method != "GET",
            _ => false,
        };
        let (shown, pass) = (at(call), if *in_session { "session" } else { "token" });
        require!(
            found,
            Access,
            fits,
            "{shown}: {method} {path} with {user}'s {pass} gave {status}"
        );
        let is_lost = revokes.first().is_some_and(|it| !matches!(it.code, DONE | UNKNOWN));
        require!(found, Access, !is_lost, "{user} was added, but could not be revoked");
    }
}
