//! Socket options. The kernel detects dead connections, so an idle one costs no timer or wake-up.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// How long data to a node may stay unacknowledged. TCP doubles its retransmission delay, so after
/// a longer partition a new connection recovers sooner than the old one.
pub(crate) const NODE_STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// The same for client connections, where backpressure keeps the receive window closed for longer.
pub(crate) const CLIENT_STALL_TIMEOUT: Duration = Duration::from_secs(15);

/// Idle time before the first keepalive probe.
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(5);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);

/// The kernel lowers this to `net.core.rmem_max`.
const UDP_RECEIVE_BUFFER_BYTES: usize = 4 << 20;
const LISTEN_BACKLOG: u32 = 4096;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Listens on `address`, even while connections of a previous run are in TIME_WAIT.
/// Requires a runtime context.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let (socket, address) = create_socket(address, Type::STREAM)?;
    socket.set_nonblocking(true)?;
    let socket = TcpSocket::from_std_stream(socket.into());
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Binds a socket whose sends fail instead of fragmenting.
pub(crate) fn bind_udp_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let (socket, address) = create_socket(address, Type::DGRAM)?;
    socket.bind(&address.into())?;
    let socket = UdpSocket::from(socket);
    SockRef::from(&socket).set_recv_buffer_size(UDP_RECEIVE_BUFFER_BYTES)?;
    #[cfg(target_os = "linux")]
    {
        use rustix::net::sockopt::{self, Ipv4PathMtuDiscovery, Ipv6PathMtuDiscovery};
        sockopt::set_ip_mtu_discover(&socket, Ipv4PathMtuDiscovery::DO)?;
        if address.is_ipv6() {
            sockopt::set_ipv6_mtu_discover(&socket, Ipv6PathMtuDiscovery::DO)?;
        }
    }
    Ok(socket)
}

/// Returns a socket and the address to bind it to. `[::]` means every interface in both address
/// families, or in IPv4 alone on a host without IPv6.
fn create_socket(address: SocketAddr, kind: Type) -> io::Result<(Socket, SocketAddr)> {
    let is_dual_stack = address.ip() == Ipv6Addr::UNSPECIFIED;
    match Socket::new(Domain::for_address(address), kind, None) {
        Ok(socket) if is_dual_stack => socket.set_only_v6(false).map(|()| (socket, address)),
        Err(_) if is_dual_stack => {
            create_socket((Ipv4Addr::UNSPECIFIED, address.port()).into(), kind)
        }
        result => Ok((result?, address)),
    }
}

/// Returns the next connection, configured for a client. Failures are retried.
pub async fn accept_stream(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok((stream, address)) => {
                if configure_socket(&stream, CLIENT_STALL_TIMEOUT).is_ok() {
                    return (stream, address);
                }
            }
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// Disables Nagle's algorithm, and makes the connection fail once it stalls for `stall_timeout`.
pub(crate) fn configure_socket(stream: &TcpStream, stall_timeout: Duration) -> io::Result<()> {
    let socket = SockRef::from(stream);
    socket.set_tcp_nodelay(true)?;
    let keepalive = TcpKeepalive::new()
        .with_time(KEEPALIVE_IDLE_TIME)
        .with_interval(KEEPALIVE_INTERVAL)
        .with_retries(stall_timeout.div_duration_f32(KEEPALIVE_INTERVAL) as u32);
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(stall_timeout))?;
    socket.set_tcp_keepalive(&keepalive)
}
