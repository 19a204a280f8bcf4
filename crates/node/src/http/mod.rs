//! The node's HTTP server.

mod metrics;
mod monitoring;
mod server;

pub(crate) use monitoring::create_monitoring_router;
pub(crate) use server::serve_http;
