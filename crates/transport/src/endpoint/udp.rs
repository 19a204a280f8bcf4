//! Frames between nodes as UDP datagrams, which may be lost, repeated or reordered without notice.
//!
//! In a large network most pairs of nodes exchange about one frame per second. Over TCP each costs
//! an acknowledgement packet too, and each pair a handshake (journal/datagrams.md).

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use rustix::net::{RecvFlags, SendFlags, recv, sendto};
use veract_protocol::NodeId;

use super::Endpoint;
use crate::datagram::{DatagramKeys, OVERHEAD_BYTES, read_sender};
use crate::socket::bind_udp_socket;

/// A frame also uses the connection if its datagram would exceed the path's MTU.
const MAX_DATAGRAM_BYTES: usize = 16 << 10;
/// Datagrams per call of the handler.
const MAX_RECEIVED_DATAGRAMS: usize = 32;
/// Datagrams to one node that wait for its address.
const MAX_UNSENT_DATAGRAMS: usize = 16;
/// Time after which a host name is resolved again, randomized by up to this much more.
const ADDRESS_LIFETIME: Duration = Duration::from_secs(20);

pub(super) struct UdpEndpoint {
    socket: UdpSocket,
    local_address: SocketAddr,
    is_sending_enabled: bool,
    peers: RwLock<HashMap<NodeId, Arc<UdpPeer>>>,
}

struct UdpPeer {
    keys: DatagramKeys,
    /// As in the registry: a host name or IP address, and a port.
    registered_address: String,
    route: Mutex<Route>,
}

struct Route {
    address: Option<SocketAddr>,
    resolve_at: Instant,
    /// `None` once the first resolution has ended.
    unsent: Option<Vec<Vec<u8>>>,
}

impl Endpoint {
    /// Receives datagrams on `address` until the process exits. Every node receives them, so that
    /// `is_sending_enabled` can change one node at a time.
    pub fn listen_udp(
        self: &Arc<Self>,
        address: SocketAddr,
        is_sending_enabled: bool,
    ) -> io::Result<()> {
        let socket = bind_udp_socket(address)?;
        let local_address = socket.local_addr()?;
        let udp =
            UdpEndpoint { socket, local_address, is_sending_enabled, peers: RwLock::default() };
        let (endpoint, udp) = (self.clone(), self.udp.get_or_init(|| Arc::new(udp)).clone());
        let builder = std::thread::Builder::new().name("udp".to_owned());
        builder.spawn(move || endpoint.receive_datagrams(&udp)).map(drop)
    }

    /// Sends `frame` to `node` without blocking. If it returns false, the frame needs a connection.
    pub fn send_datagram(&self, node: NodeId, frame: &[u8]) -> bool {
        let fits = frame.len() + OVERHEAD_BYTES <= MAX_DATAGRAM_BYTES;
        let Some(udp) = self.udp.get().filter(|udp| udp.is_sending_enabled && fits) else {
            return false;
        };
        let Some(peer) = self.find_udp_peer(udp, node) else { return false };
        let (datagram, now) = (peer.keys.seal_frame(frame), Instant::now());
        let mut route = peer.route.lock();
        if now >= route.resolve_at {
            route.resolve_at = now + ADDRESS_LIFETIME.mul_f32(rand::random_range(1.0..2.0));
            self.get_runtime(node).spawn(udp.clone().resolve_address(peer.clone()));
        }
        let is_sent = if let Some(address) = route.address {
            drop(route);
            udp.send_to(&datagram, address)
        } else {
            let unsent = route.unsent.as_mut().filter(|unsent| unsent.len() < MAX_UNSENT_DATAGRAMS);
            unsent.map(|unsent| unsent.push(datagram)).is_some()
        };
        self.counters.sent_datagrams.fetch_add(is_sent.into(), Ordering::Relaxed);
        is_sent
    }

    /// Returns `None` unless `node` is registered now.
    fn find_udp_peer(&self, udp: &UdpEndpoint, node: NodeId) -> Option<Arc<UdpPeer>> {
        let contact = self.handler.find_contact(node)?;
        if let Some(peer) = udp.peers.read().get(&node) {
            return Some(peer.clone());
        }
        let keys = self.datagram_identity.derive_keys(node, contact.key)?;
        let route = Route { address: None, resolve_at: Instant::now(), unsent: Some(Vec::new()) };
        let peer = UdpPeer { keys, registered_address: contact.address, route: Mutex::new(route) };
        Some(udp.peers.write().entry(node).or_insert(Arc::new(peer)).clone())
    }

    fn receive_datagrams(&self, udp: &UdpEndpoint) {
        let mut buffer = vec![0; MAX_DATAGRAM_BYTES];
        loop {
            let mut frames = Vec::new();
            for index in 0..MAX_RECEIVED_DATAGRAMS {
                let flags = if index == 0 { RecvFlags::empty() } else { RecvFlags::DONTWAIT };
                let Ok((length, _)) = recv(&udp.socket, &mut buffer[..], flags) else { break };
                match self.open_datagram(udp, &buffer[..length]) {
                    Some(frame) => frames.push(frame),
                    None => _ = self.counters.invalid_datagrams.fetch_add(1, Ordering::Relaxed),
                }
            }
            self.counters.received_datagrams.fetch_add(frames.len() as u64, Ordering::Relaxed);
            self.handler.handle_datagrams(frames);
        }
    }

    fn open_datagram(&self, udp: &UdpEndpoint, datagram: &[u8]) -> Option<(NodeId, Bytes)> {
        let sender = read_sender(datagram)?;
        Some((sender, self.find_udp_peer(udp, sender)?.keys.open_frame(datagram)?))
    }
}

impl UdpEndpoint {
    /// Returns false if `datagram` exceeds the path's MTU, or the socket's buffer is full.
    fn send_to(&self, datagram: &[u8], address: SocketAddr) -> bool {
        sendto(&self.socket, datagram, SendFlags::DONTWAIT, &address).is_ok()
    }

    /// A failure keeps the previous address.
    async fn resolve_address(self: Arc<Self>, peer: Arc<UdpPeer>) {
        let addresses = tokio::net::lookup_host(&peer.registered_address).await;
        let is_reachable = |address: &SocketAddr| {
            address.is_ipv4() == self.local_address.is_ipv4()
                || self.local_address.ip() == std::net::Ipv6Addr::UNSPECIFIED
        };
        // A peer with addresses of both families may listen on 0.0.0.0.
        let address =
            addresses.into_iter().flatten().filter(is_reachable).min_by_key(SocketAddr::is_ipv6);
        let mut route = peer.route.lock();
        route.address = address.or(route.address);
        if let Some((unsent, address)) = route.unsent.take().zip(address) {
            unsent.iter().for_each(|datagram| _ = self.send_to(datagram, address));
        }
    }
}
