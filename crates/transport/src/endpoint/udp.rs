//! Frames between nodes as UDP datagrams, which may be lost, repeated or reordered without notice.
//!
//! In a large network most pairs of nodes exchange about one frame per second. Over TCP each costs
//! an acknowledgement packet too, and each pair a handshake (journal/decisions/datagrams.md).

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use rustix::net::{RecvFlags, SendFlags, recvfrom, sendto};
use veract_protocol::NodeId;
use veract_state_machine::Peer;

use super::Endpoint;
use super::path::{Action, Path};
use crate::datagram::{
    DatagramKeys, Header, OVERHEAD_BYTES, join_frames, read_sender, split_frames,
};
use crate::socket::bind_udp_socket;

/// A frame also uses the connection if its datagram would exceed the path's MTU.
const MAX_DATAGRAM_BYTES: u16 = 16 << 10;
/// A frame that probes a size is repeated on the connection unless it is acknowledged in this time.
const SIZE_PROBE_TIMEOUT: Duration = Duration::from_millis(200);
/// Datagrams per call of the handler.
const MAX_RECEIVED_DATAGRAMS: usize = 32;
/// Datagrams to one node that wait for its address.
const MAX_UNSENT_DATAGRAMS: usize = 16;

pub(super) struct UdpEndpoint {
    socket: UdpSocket,
    local_address: SocketAddr,
    is_sending_enabled: bool,
    peers: RwLock<HashMap<NodeId, Arc<UdpPeer>>>,
}

struct UdpPeer {
    keys: DatagramKeys,
    route: Mutex<Route>,
}

struct Route {
    address: Option<SocketAddr>,
    path: Path,
    is_resolving: bool,
    /// The datagrams that wait for the resolution in progress.
    unsent: Vec<Vec<u8>>,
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

    pub fn is_sending_datagrams(&self) -> bool {
        self.udp.get().is_some_and(|udp| udp.is_sending_enabled)
    }

    /// Sends `frames` to `node` in one datagram, without blocking. If it returns false, none has left.
    pub fn send_datagram(self: &Arc<Self>, node: NodeId, frames: &[Bytes]) -> bool {
        let Some(udp) = self.udp.get().filter(|udp| udp.is_sending_enabled) else { return false };
        let Some(content) = join_frames(frames, MAX_DATAGRAM_BYTES) else { return false };
        let byte_count = content.len() + OVERHEAD_BYTES;
        let Some(peer) = self.find_udp_peer(udp, node) else { return false };
        let (action, address) = {
            let mut route = peer.route.lock();
            (route.path.choose_action(Instant::now(), byte_count), route.address)
        };
        let send_frame = |header| {
            let datagram = peer.keys.seal_frame(header, &content);
            match address {
                Some(address) => udp.send_to(&datagram, address),
                None => self.send_after_resolution(udp, node, &peer, datagram),
            }
        };
        let is_sent = match action {
            Action::Send(token) => {
                let is_sent = send_frame(token.map_or(Header::Plain, Header::Request));
                // The request must leave even if its frame exceeds the path's MTU.
                if let Some((token, address)) = token.zip(address).filter(|_| !is_sent) {
                    udp.send_to(&peer.keys.seal_frame(Header::Request(token), &[]), address);
                }
                is_sent
            }
            Action::ProbeSize(token) => {
                let is_sent = send_frame(Header::Request(token));
                if is_sent {
                    self.worker_runtime.spawn(self.clone().repeat_lost_probe(
                        node,
                        peer.clone(),
                        token,
                        frames.to_vec(),
                    ));
                }
                is_sent
            }
            Action::Probe(token) => {
                let probe = peer.keys.seal_frame(Header::Request(token), &[]);
                self.send_after_resolution(udp, node, &peer, probe);
                false
            }
            Action::UseConnection => false,
        };
        self.counters.sent_datagrams.fetch_add(is_sent.into(), Ordering::Relaxed);
        is_sent
    }

    async fn repeat_lost_probe(
        self: Arc<Self>,
        node: NodeId,
        peer: Arc<UdpPeer>,
        token: u64,
        frames: Vec<Bytes>,
    ) {
        tokio::time::sleep(SIZE_PROBE_TIMEOUT).await;
        if peer.route.lock().path.is_size_unconfirmed(token) {
            self.send_frames(frames.into_iter().map(|frame| (Peer::Node(node), frame)));
        }
    }

    /// Resolves the registered address of `node`, and then sends `datagram`. Returns false if too
    /// many wait.
    fn send_after_resolution(
        &self,
        udp: &Arc<UdpEndpoint>,
        node: NodeId,
        peer: &Arc<UdpPeer>,
        datagram: Vec<u8>,
    ) -> bool {
        let Some(contact) = self.handler.find_contact(node) else { return false };
        let mut route = peer.route.lock();
        if !std::mem::replace(&mut route.is_resolving, true) {
            self.worker_runtime.spawn(udp.clone().resolve_address(peer.clone(), contact.address));
        }
        let has_room = route.unsent.len() < MAX_UNSENT_DATAGRAMS;
        route.unsent.extend(has_room.then_some(datagram));
        has_room
    }

    /// Returns `None` unless `node` is registered now.
    fn find_udp_peer(&self, udp: &UdpEndpoint, node: NodeId) -> Option<Arc<UdpPeer>> {
        let contact = self.handler.find_contact(node)?;
        if let Some(peer) = udp.peers.read().get(&node) {
            return Some(peer.clone());
        }
        let keys = self.datagram_identity.derive_keys(node, contact.key)?;
        let path = Path::new(Instant::now());
        let route = Route { address: None, path, is_resolving: false, unsent: Vec::new() };
        let peer = UdpPeer { keys, route: Mutex::new(route) };
        Some(udp.peers.write().entry(node).or_insert(Arc::new(peer)).clone())
    }

    fn receive_datagrams(&self, udp: &UdpEndpoint) {
        let mut buffer = vec![0; MAX_DATAGRAM_BYTES.into()];
        loop {
            let mut frames = Vec::new();
            for index in 0..MAX_RECEIVED_DATAGRAMS {
                let flags = if index == 0 { RecvFlags::empty() } else { RecvFlags::DONTWAIT };
                let Ok((length, _, source)) = recvfrom(&udp.socket, &mut buffer[..], flags) else {
                    break;
                };
                let source = source.and_then(|source| source.try_into().ok());
                match self.handle_datagram(udp, source, &mut buffer[..length]) {
                    Some((_, [])) => {}
                    Some((sender, content)) => {
                        self.counters.received_datagrams.fetch_add(1, Ordering::Relaxed);
                        let copies = split_frames(content).map(Bytes::copy_from_slice);
                        frames.extend(copies.map(|frame| (sender, frame)));
                    }
                    None => _ = self.counters.invalid_datagrams.fetch_add(1, Ordering::Relaxed),
                }
            }
            self.handler.handle_datagrams(frames);
        }
    }

    /// Acts on the header of a valid `datagram`, and returns its sender and joined frames.
    fn handle_datagram<'a>(
        &self,
        udp: &UdpEndpoint,
        source: Option<SocketAddr>,
        datagram: &'a mut [u8],
    ) -> Option<(NodeId, &'a [u8])> {
        let sender = read_sender(datagram)?;
        let peer = self.find_udp_peer(udp, sender)?;
        let (header, frame) = peer.keys.open_frame(datagram)?;
        match header {
            Header::Plain => {}
            // The answer is no larger than the request, so a replay with a false source amplifies nothing.
            Header::Request(token) => {
                udp.send_to(&peer.keys.seal_frame(Header::Acknowledgement(token), &[]), source?);
            }
            Header::Acknowledgement(token) => {
                let peer_count = udp.peers.read().len() as u32;
                peer.route.lock().path.handle_acknowledgement(Instant::now(), token, peer_count)
            }
        }
        Some((sender, frame))
    }
}

impl UdpEndpoint {
    /// Returns false if `datagram` exceeds the path's MTU, or the socket's buffer is full.
    fn send_to(&self, datagram: &[u8], address: SocketAddr) -> bool {
        sendto(&self.socket, datagram, SendFlags::DONTWAIT, &address).is_ok()
    }

    /// A failure keeps the previous address.
    async fn resolve_address(self: Arc<Self>, peer: Arc<UdpPeer>, registered_address: String) {
        let addresses = tokio::net::lookup_host(registered_address).await;
        let is_reachable = |address: &SocketAddr| {
            address.is_ipv4() == self.local_address.is_ipv4()
                || self.local_address.ip() == std::net::Ipv6Addr::UNSPECIFIED
        };
        // A peer with addresses of both families may listen on 0.0.0.0.
        let address =
            addresses.into_iter().flatten().filter(is_reachable).min_by_key(SocketAddr::is_ipv6);
        let mut route = peer.route.lock();
        (route.address, route.is_resolving) = (address.or(route.address), false);
        let unsent = std::mem::take(&mut route.unsent);
        if let Some(address) = route.address {
            unsent.iter().for_each(|datagram| _ = self.send_to(datagram, address));
        }
    }
}
