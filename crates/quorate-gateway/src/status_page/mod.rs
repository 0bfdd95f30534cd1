//! The status page: static files that read `/v1/status`, `/v1/history` and `/v1/explanations` with the operator's token.

use axum::Router;
use axum::http::header;
use axum::routing::get;

const HTML: &str = "text/html; charset=utf-8";
const CSS: &str = "text/css; charset=utf-8";
const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

/// Path, content type and body. The files hold no cluster data, so they need no token.
const ASSETS: [(&str, &str, &str); 8] = [
    ("/", HTML, include_str!("assets/index.html")),
    ("/assets/style.css", CSS, include_str!("assets/style.css")),
    ("/assets/chart.js", JAVASCRIPT, include_str!("assets/chart.js")),
    ("/assets/dom.js", JAVASCRIPT, include_str!("assets/dom.js")),
    ("/assets/explanation.js", JAVASCRIPT, include_str!("assets/explanation.js")),
    ("/assets/main.js", JAVASCRIPT, include_str!("assets/main.js")),
    ("/assets/overview.js", JAVASCRIPT, include_str!("assets/overview.js")),
    ("/assets/samples.js", JAVASCRIPT, include_str!("assets/samples.js")),
];

/// Permits only this origin. With Trusted Types and no policy, the browser rejects every string-to-markup assignment.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
    img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

pub(crate) fn create_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    ASSETS.into_iter().fold(Router::new(), |router, (path, content_type, body)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            // An upgrade replaces all files at once.
            (header::CACHE_CONTROL, "no-store"),
        ];
        router.route(path, get(async move || (headers, body)))
    })
}
