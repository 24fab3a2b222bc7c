//! Refuses query options that a request does not take. One that was ignored, such as `dry_run` or
//! `blocks`, would let the request do more than its sender meant.

use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use rebundle_model::Problem;
use rebundle_model::api::import_pages::PagesQuery;
use rebundle_model::api::refresh::{StaleQuery, WaitQuery};
use rebundle_model::api::reservations::{CancelQuery, ReserveQuery, SubmitQuery, WithdrawQuery};
use rebundle_model::api::revisions::RevisionQuery;
use rebundle_model::api::runs::{ListQuery, StatusQuery};
use rebundle_model::api::tables::{BlocksQuery, ImportFlags};
use rebundle_model::api::undo::FatesQuery;
use rebundle_model::api::users::NewUserFlags;
use utoipa::IntoParams;

use super::ApiError;

pub async fn refuse_unknown(request: Request, next: Next) -> Result<Response, ApiError> {
    let uri = request.uri();
    if let Some((path, query)) = uri.path().strip_prefix("/api/v1/").zip(uri.query()) {
        let known = options(request.method().as_str(), path);
        let mut given = url::form_urlencoded::parse(query.as_bytes()).map(|(name, _)| name);
        if let Some(name) = given.find(|name| !known.iter().any(|it| it == name)) {
            let hint = match known.as_slice() {
                [] => "it takes none in its address".into(),
                known => format!("its address takes only `{}`", known.join("`, `")),
            };
            let problem = Problem::invalid(format!("this request has no option `{name:.100}`"));
            return Err(problem.hint(hint).into());
        }
    }
    Ok(next.run(request).await)
}

fn options(method: &str, path: &str) -> Vec<String> {
    let segments: Vec<_> = path.split('/').collect();
    match (method, segments.as_slice()) {
        ("GET" | "HEAD", ["runs"]) => names::<ListQuery>(),
        ("GET" | "HEAD", ["runs", _]) => names::<StatusQuery>(),
        ("GET" | "HEAD", ["refreshes" | "applies", _]) => names::<WaitQuery>(),
        ("GET" | "HEAD", ["tables", _, "stale"]) => names::<StaleQuery>(),
        ("GET" | "HEAD", ["fates"]) => names::<FatesQuery>(),
        ("GET" | "HEAD", ["versions", _, _]) => names::<BlocksQuery>(),
        ("PUT", ["runs" | "refreshes" | "applies" | "switches", _]) => names::<SubmitQuery>(),
        ("POST", ["reservations", _]) => names::<ReserveQuery>(),
        ("DELETE", ["reservations", _]) => names::<WithdrawQuery>(),
        ("POST", ["runs", _, "cancel"]) => {
            [names::<RevisionQuery>(), names::<CancelQuery>()].concat()
        }
        ("POST", ["users"]) => [names::<RevisionQuery>(), names::<NewUserFlags>()].concat(),
        ("PUT", ["tables", _, "import"]) => {
            [names::<RevisionQuery>(), names::<ImportFlags>(), names::<PagesQuery>()].concat()
        }
        ("POST", ["runs", _, _] | ["tables", _, "declare" | "publish" | "restore"])
        | ("DELETE", ["tables" | "users" | "stages", _])
        | ("PUT", ["faults"]) => names::<RevisionQuery>(),
        _ => Vec::new(),
    }
}

fn names<T: IntoParams>() -> Vec<String> {
    T::into_params(|| None).into_iter().map(|parameter| parameter.name).collect()
}
