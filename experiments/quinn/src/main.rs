//! Sparse all-to-all traffic over TCP, the datagram protocol or QUIC datagrams, on loopback.
//!
//! Run it in a network namespace of its own, whose packet counter it reads:
//! `unshare -n sh -c 'ip link set lo up; quinn-comparison tcp|datagram|quinn|quinn-lazy'`

use std::net::SocketAddr;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::BoxFuture;
use quinn::rustls::{RootCertStore, pki_types::PrivatePkcs8KeyDer};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::runtime::Handle;
use tokio::sync::OnceCell;
use veract_machine::Peer;
use veract_protocol::{NetworkId, NodeId, PublicKey, SecretKey};
use veract_transport::*;

const RECEIVER_COUNT: usize = 80;
const NODE_COUNT: usize = 180;
/// One frame per pair and second.
const FRAMES_PER_MILLISECOND: usize = 8;
const PHASE_MILLISECONDS: [usize; 2] = [5_000, 15_000];

static START: LazyLock<Instant> = LazyLock::new(Instant::now);
static LATENCIES: Mutex<Vec<u64>> = Mutex::new(Vec::new());

type SendFrame = Box<dyn Fn(usize, usize, Bytes) + Send>;

fn get_address(index: usize) -> SocketAddr {
    ([127, 0, 0, 1], 9000 + index as u16).into()
}

fn record_frame(frame: &[u8]) {
    let sent_at = u64::from_le_bytes(*frame.first_chunk().unwrap());
    LATENCIES.lock().unwrap().push(START.elapsed().as_micros() as u64 - sent_at);
}

struct Recorder(Vec<Contact>);

impl Handler for Recorder {
    fn find_node(&self, key: &PublicKey) -> Option<NodeId> {
        self.0.iter().position(|contact| contact.key == *key).map(|index| NodeId(index as u16))
    }
    fn find_contact(&self, node: NodeId) -> Option<Contact> {
        self.0.get(usize::from(node.0)).cloned()
    }
    fn handle_frames(
        &self,
        _: Peer,
        frames: Vec<Bytes>,
    ) -> BoxFuture<'_, Result<(), TransportError>> {
        frames.iter().for_each(|frame| record_frame(frame));
        Box::pin(async { Ok(()) })
    }
    fn handle_datagrams(&self, frames: Vec<(NodeId, Bytes)>) {
        frames.iter().for_each(|(_, frame)| record_frame(frame));
    }
    fn handle_disconnect(&self, _: Peer) {}
}

fn start_veract(uses_datagrams: bool) -> SendFrame {
    let keys = Vec::from_iter((0..NODE_COUNT).map(|index| SecretKey::from_seed([index as u8; 32])));
    let create_contact = |index: usize| Contact {
        address: get_address(index).to_string(),
        key: keys[index].public_key(),
    };
    let handler = Arc::new(Recorder((0..NODE_COUNT).map(create_contact).collect()));
    let endpoints = Vec::from_iter(keys.iter().enumerate().map(|(index, key)| {
        let options = EndpointOptions {
            network_id: NetworkId([1; 32]),
            node: NodeId(index as u16),
            key,
            limits: Limits::default(),
            node_runtimes: vec![Handle::current()],
            client_runtime: Handle::current(),
        };
        let endpoint = Endpoint::new(options, handler.clone());
        endpoint.listen(get_address(index)).unwrap();
        endpoint.listen_udp(get_address(index), uses_datagrams).unwrap();
        endpoint
    }));
    Box::new(move |sender, receiver, frame| {
        let node = NodeId(receiver as u16);
        if !endpoints[sender].send_datagram(node, &frame) {
            endpoints[sender].send_frames([(Peer::Node(node), frame)]);
        }
    })
}

/// With `is_lazy`, a receiver acknowledges every hundredth packet, or after 8 s.
fn start_quinn(is_lazy: bool) -> SendFrame {
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap();
    let certificate =
        rcgen::CertificateParams::new(["node".into()]).unwrap().self_signed(&key).unwrap();
    let mut transport = quinn::TransportConfig::default();
    transport.mtu_discovery_config(None);
    if is_lazy {
        let mut frequency = quinn::AckFrequencyConfig::default();
        frequency
            .ack_eliciting_threshold(100u32.into())
            .max_ack_delay(Some(Duration::from_secs(8)));
        transport.ack_frequency_config(Some(frequency));
    }
    let transport = Arc::new(transport);
    let secret = PrivatePkcs8KeyDer::from(key.serialize_der()).into();
    let mut server =
        quinn::ServerConfig::with_single_cert(vec![certificate.der().clone()], secret).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(certificate.der().clone()).unwrap();
    let mut client = quinn::ClientConfig::with_root_certificates(Arc::new(roots)).unwrap();
    server.transport_config(transport.clone());
    client.transport_config(transport);
    let endpoints = Vec::from_iter((0..NODE_COUNT).map(|index| {
        let mut endpoint = quinn::Endpoint::server(server.clone(), get_address(index)).unwrap();
        endpoint.set_default_client_config(client.clone());
        let acceptor = endpoint.clone();
        tokio::spawn(async move {
            while let Some(incoming) = acceptor.accept().await {
                tokio::spawn(async move {
                    let connection = incoming.await.unwrap();
                    while let Ok(frame) = connection.read_datagram().await {
                        record_frame(&frame);
                    }
                });
            }
        });
        endpoint
    }));
    let connections: &[OnceCell<quinn::Connection>] =
        Vec::from_iter((0..NODE_COUNT * RECEIVER_COUNT).map(|_| OnceCell::new())).leak();
    let runtime = Handle::current();
    Box::new(move |sender, receiver, frame| {
        let cell = &connections[sender * RECEIVER_COUNT + receiver];
        if let Some(connection) = cell.get() {
            return connection.send_datagram(frame).unwrap();
        }
        let endpoint = endpoints[sender].clone();
        runtime.spawn(async move {
            let connect = || async {
                endpoint.connect(get_address(receiver), "node").unwrap().await.unwrap()
            };
            cell.get_or_init(connect).await.send_datagram(frame).unwrap();
        });
    })
}

fn read_field(path: &str, line_prefix: &str, index: usize) -> f64 {
    let text = std::fs::read_to_string(path).unwrap();
    let line = text.lines().find(|line| line.trim_start().starts_with(line_prefix)).unwrap();
    line.split_whitespace().nth(index).unwrap().parse().unwrap()
}

/// Returns the packets, and the CPU time in microseconds.
fn read_totals() -> (f64, f64) {
    let tick_count = read_field("/proc/self/stat", "", 13) + read_field("/proc/self/stat", "", 14);
    (read_field("/proc/net/dev", "lo:", 2), tick_count * 1e4)
}

fn main() {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build().unwrap();
    let _context = runtime.enter();
    let variant = std::env::args().nth(1).unwrap();
    let send_frame = match variant.as_str() {
        "tcp" => start_veract(false),
        "datagram" => start_veract(true),
        _ => start_quinn(variant == "quinn-lazy"),
    };
    let mut random = StdRng::seed_from_u64(1);
    for milliseconds in PHASE_MILLISECONDS {
        let (phase_start, before) = (Instant::now(), read_totals());
        for tick in 0..milliseconds {
            std::thread::sleep(
                Duration::from_millis(tick as u64).saturating_sub(phase_start.elapsed()),
            );
            for _ in 0..FRAMES_PER_MILLISECOND {
                let mut frame = (START.elapsed().as_micros() as u64).to_le_bytes().to_vec();
                frame.resize(500, 0);
                send_frame(
                    random.random_range(RECEIVER_COUNT..NODE_COUNT),
                    random.random_range(0..RECEIVER_COUNT),
                    frame.into(),
                );
            }
        }
        let (after, mut latencies) =
            (read_totals(), std::mem::take(&mut *LATENCIES.lock().unwrap()));
        latencies.sort();
        let count = latencies.len();
        println!(
            "{variant} {milliseconds} ms: {count} frames, {:.2} packets and {:.0} us each, p50 {} us, p99 {} us, {:.0} MB",
            (after.0 - before.0) / count as f64,
            (after.1 - before.1) / count as f64,
            latencies[count / 2],
            latencies[count * 99 / 100],
            read_field("/proc/self/status", "VmRSS", 1) / 1e3,
        );
    }
    std::process::exit(0);
}
