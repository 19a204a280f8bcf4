//! Serves the web explorer, one self-contained page that `npm run build` generates from `explorer/`.

use axum::http::header;
use axum::response::Html;
use axum::routing::{MethodRouter, get};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use veract_client::Client;
use veract_examples::EXAMPLE_MODULES;
use veract_protocol::{Bytes, Genesis, encode};

/// The page carries its own content security policy, so that a saved copy keeps it.
const PAGE: &str = include_str!("../assets/explorer.html");
/// The one directive that a `meta` element cannot set.
const FRAME_POLICY: &str = "frame-ancestors 'none'";

/// Returns the handler of `/`. The page embeds `genesis`, so a saved copy needs only a network id.
pub(crate) fn create_explorer_route(genesis: &Genesis) -> MethodRouter<Client> {
    let module_names: Vec<_> =
        EXAMPLE_MODULES.iter().map(|module| format!("{}={}", module.hash(), module.name)).collect();
    let page = PAGE.replacen("{{genesis}}", &STANDARD.encode(encode(genesis)), 1).replacen(
        "{{module_names}}",
        &module_names.join(","),
        1,
    );
    let headers = [
        (header::CONTENT_SECURITY_POLICY, FRAME_POLICY),
        (header::CACHE_CONTROL, "no-cache"),
        (header::REFERRER_POLICY, "no-referrer"),
    ];
    get((headers, Html(Bytes::from(page))))
}
