//! The web page: a few static files, built into the binary, that call the users' API.

pub mod sessions;
pub mod sign_outs;

use axum::Router;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS,
};
use axum::routing::get;

/// Nothing loads from elsewhere, and no string can become markup, whatever a script does with it.
const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; \
                      frame-ancestors 'none'; require-trusted-types-for 'script'";

macro_rules! files {
    ($($path:literal => $file:literal as $kind:literal),* $(,)?) => {
        [$(($path, $kind, include_str!(concat!("../../web/", $file)))),*]
    };
}

pub fn routes() -> Router {
    let files = files! {
        "/" => "index.html" as "text/html; charset=utf-8",
        "/web/style.css" => "style.css" as "text/css",
        "/web/icon.svg" => "icon.svg" as "image/svg+xml",
        "/web/advice.js" => "advice.js" as "text/javascript",
        "/web/api.js" => "api.js" as "text/javascript",
        "/web/app.js" => "app.js" as "text/javascript",
        "/web/applies.js" => "applies.js" as "text/javascript",
        "/web/cluster.js" => "cluster.js" as "text/javascript",
        "/web/controls.js" => "controls.js" as "text/javascript",
        "/web/dom.js" => "dom.js" as "text/javascript",
        "/web/fates.js" => "fates.js" as "text/javascript",
        "/web/format.js" => "format.js" as "text/javascript",
        "/web/graph.js" => "graph.js" as "text/javascript",
        "/web/health.js" => "health.js" as "text/javascript",
        "/web/lineage.js" => "lineage.js" as "text/javascript",
        "/web/map.js" => "map.js" as "text/javascript",
        "/web/progress.js" => "progress.js" as "text/javascript",
        "/web/refreshes.js" => "refreshes.js" as "text/javascript",
        "/web/runs.js" => "runs.js" as "text/javascript",
        "/web/sign-out.js" => "sign-out.js" as "text/javascript",
        "/web/tables.js" => "tables.js" as "text/javascript",
    };
    files.into_iter().fold(Router::new(), |router, (path, kind, text)| {
        let headers = [
            (CONTENT_TYPE, kind),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((headers, text)))
    })
}
