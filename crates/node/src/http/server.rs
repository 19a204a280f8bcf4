//! Serves a router over HTTP/1.1 under a connection quota.

use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use veract_transport::{Quota, QuotaSlot, accept_stream};

/// Time allowed for a request's headers, which also ends idle keep-alive connections.
const HEADER_TIMEOUT: Duration = Duration::from_secs(75);
const MAX_BUFFER_BYTES: usize = 64 << 10;

pub(crate) async fn serve_http(listener: TcpListener, router: Router, max_connections: usize) {
    let quota = Quota::new(max_connections);
    loop {
        let (stream, address) = accept_stream(&listener).await;
        tokio::spawn(serve_connection(
            stream,
            router.clone(),
            quota.admit_connection(address.ip()),
        ));
    }
}

async fn serve_connection(stream: TcpStream, router: Router, slot: QuotaSlot) {
    let router = TowerToHyperService::new(router);
    let service = service_fn(|request| {
        slot.record_activity();
        router.call(request)
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(MAX_BUFFER_BYTES)
        .serve_connection(TokioIo::new(stream), service);
    tokio::select! {
        result = connection => {
            if let Err(error) = result {
                tracing::debug!(%error, "HTTP connection failed");
            }
        }
        () = slot.wait_for_eviction() => {}
    }
}
