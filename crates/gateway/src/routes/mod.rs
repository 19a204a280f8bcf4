//! The handlers, grouped into classes with separate memory budgets.

mod blobs;
mod bundle;
mod log;
mod messages;
mod network;
mod policy;
mod process_feed;
mod processes;
mod refuted;
mod reports;
mod results;
mod start;

use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use veract_client::Client;
use veract_protocol::limits::{
    MAX_BLOB_BYTES, MAX_MODULE_BYTES, MAX_OUTBOX_BYTES, MAX_PAYLOAD_BYTES,
};

use crate::limits::RouteClass;

const SMALL_READS: RouteClass = RouteClass::new(MAX_PAYLOAD_BYTES, 256 << 10);
const LARGE_READS: RouteClass = RouteClass::new(0, 8 << 20);
const RESULT_READS: RouteClass = RouteClass { has_path_shares: true, ..LARGE_READS };
const SUBSCRIPTIONS: RouteClass = RouteClass::new(0, 512 << 10);
const FEEDS: RouteClass = RouteClass::new(0, process_feed::FEED_BUFFER_BYTES);
const MESSAGES: RouteClass = RouteClass::new(8 << 20, 64 << 10);
const DRY_RUNS: RouteClass = RouteClass::new(MAX_PAYLOAD_BYTES, MAX_OUTBOX_BYTES);
const MODULES: RouteClass = RouteClass::new(MAX_MODULE_BYTES, 8 << 20);
const FRAUD_PROOFS: RouteClass = RouteClass { max_body_bytes: MAX_BLOB_BYTES, ..MODULES };

/// The query of a route without parameters, which would otherwise ignore any.
#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct NoParameters {}

/// Builds the router of one class from its handlers.
macro_rules! define_class {
    ($class:expr, $($module:ident::$handler:ident),+) => {
        $class.limit_routes(OpenApiRouter::new()$(.routes(routes!($module::$handler)))+)
    };
}

pub(crate) fn create_routes() -> OpenApiRouter<Client> {
    let classes = [
        define_class!(
            SMALL_READS,
            network::get_genesis,
            network::get_registry,
            network::get_network,
            network::get_health,
            policy::get_policy,
            policy::submit_command,
            processes::list_processes,
            processes::get_process,
            processes::get_state,
            processes::get_code,
            processes::run_query,
            processes::list_checkpoints,
            messages::get_message,
            reports::get_reports,
            blobs::list_fraud_proofs
        ),
        define_class!(
            LARGE_READS,
            log::get_log,
            processes::search_processes,
            blobs::get_module,
            blobs::get_fraud_proof
        ),
        define_class!(
            LARGE_READS,
            bundle::get_bundle,
            bundle::get_cascade_bundle,
            refuted::list_refuted_messages
        ),
        define_class!(RESULT_READS, results::get_results),
        define_class!(SUBSCRIPTIONS, log::subscribe_log, results::subscribe_results),
        define_class!(FEEDS, process_feed::get_feed_page),
        define_class!(FEEDS, process_feed::subscribe_feed),
        define_class!(SUBSCRIPTIONS, messages::get_cascade),
        define_class!(MESSAGES, messages::submit_message, messages::submit_batch),
        define_class!(DRY_RUNS, processes::run_dry_run, bundle::export_answer),
        define_class!(MODULES, blobs::upload_module),
        define_class!(FRAUD_PROOFS, blobs::submit_fraud_proof),
    ];
    classes.into_iter().fold(OpenApiRouter::new(), OpenApiRouter::merge)
}
