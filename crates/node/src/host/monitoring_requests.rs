//! Requests about the node as a whole, which no lane's machine answers.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use veract_packets::{Envelope, Packet, Request, Response};
use veract_protocol::{Error, Result, decode, encode};
use veract_state_machine::{Peer, Role};

use super::Host;

/// Two lane ids, the packet's tag, the request id and the request's tag.
const FRAME_BYTES: usize = 14;
/// The same with an `AuditorReport`.
const REPORT_FRAME_BYTES: usize = FRAME_BYTES + 28;
const MAX_PENDING_REQUESTS: usize = 4_096;

type Handler = Box<dyn Fn(Request) -> BoxFuture<'static, Result<Response>> + Send + Sync>;

pub(super) struct MonitoringServer {
    handler: Handler,
    runtime: Handle,
    permits: Arc<Semaphore>,
}

impl<R: Role> Host<R> {
    /// Makes `handler` answer `GetObservation`, `GetAssessment`, `ReportAudit` and `GetControlCertificate`,
    /// on the current runtime.
    pub(crate) fn serve_monitoring(&self, handler: Handler) {
        let permits = Arc::new(Semaphore::new(MAX_PENDING_REQUESTS));
        self.monitoring.get_or_init(|| MonitoringServer {
            handler,
            runtime: Handle::current(),
            permits,
        });
    }

    /// Starts to answer `frame` if it is such a request, and returns whether it is.
    pub(super) fn accept_monitoring_frame(self: &Arc<Self>, peer: Peer, frame: &Bytes) -> bool {
        let Some(server) = self
            .monitoring
            .get()
            .filter(|_| matches!(frame.len(), FRAME_BYTES | REPORT_FRAME_BYTES))
        else {
            return false;
        };
        let Ok(Envelope { source_lane, target_lane, packet: Packet::Request { id, request } }) =
            decode(frame)
        else {
            return false;
        };
        if !matches!(
            *request,
            Request::GetObservation
                | Request::GetAssessment
                | Request::ReportAudit(_)
                | Request::GetControlCertificate
        ) {
            return false;
        }
        let host = self.clone();
        let send_response = move |response| {
            let packet = Packet::Response { id, response: Box::new(response) };
            let envelope = Envelope { source_lane: target_lane, target_lane: source_lane, packet };
            host.endpoint().send_frames([(peer, encode(&envelope).into())]);
        };
        match server.permits.clone().try_acquire_owned() {
            Ok(permit) => {
                let response = (server.handler)(*request);
                server.runtime.spawn(async move {
                    send_response(response.await);
                    drop(permit);
                });
            }
            Err(_) => send_response(Err(Error::Overloaded("too many status requests".to_owned()))),
        }
        true
    }
}
