//! Socket options. The kernel detects dead connections, so an idle one costs no timer or wake-up.

use std::convert::Infallible;
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use futures::stream::{FuturesUnordered, StreamExt};
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::error::{TransportError, run_with_timeout};

/// Covers two SYN packets, a second apart. Dialing again is quicker than TCP's next retransmission.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
/// The time after which a host's next address is tried beside the pending ones, as in RFC 8305.
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(250);

/// How long data to a node may stay unacknowledged. TCP doubles its retransmission delay, so after
/// a longer partition a new connection recovers sooner than the old one.
const NODE_STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// The same for clients, whose receive window backpressure keeps closed for longer. It is also the
/// silence after which an idle connection closes, so it spans several keepalive probes.
const STALL_TIMEOUT: Duration = Duration::from_secs(15);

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

/// Returns the first connection to one of `addresses`, and the time of its TCP handshake.
pub(crate) async fn connect_any(
    addresses: Vec<SocketAddr>,
) -> Result<(TcpStream, Duration), TransportError> {
    let connect_address = |address: SocketAddr| {
        run_with_timeout("TCP connect", CONNECT_TIMEOUT, async move {
            let started_at = Instant::now();
            Ok((TcpStream::connect(address).await?, started_at.elapsed()))
        })
    };
    let (mut addresses, mut attempts) = (addresses.into_iter(), FuturesUnordered::new());
    let mut last_error = io::Error::from(io::ErrorKind::AddrNotAvailable).into();
    loop {
        attempts.extend(addresses.next().map(connect_address));
        match timeout(NEXT_ADDRESS_DELAY, attempts.next()).await {
            Ok(Some(Ok(connection))) => return Ok(connection),
            Ok(Some(Err(error))) => last_error = error,
            Ok(None) => return Err(last_error),
            Err(_) => {}
        }
    }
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

/// Returns the next connection, configured. Failures are retried.
pub async fn accept_stream(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok((stream, address)) => {
                if configure_socket(&stream).is_ok() {
                    return (stream, address);
                }
            }
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// Disables Nagle's algorithm, and makes the connection fail once it stalls.
pub(crate) fn configure_socket(stream: &TcpStream) -> io::Result<()> {
    let socket = SockRef::from(stream);
    socket.set_tcp_nodelay(true)?;
    let keepalive = TcpKeepalive::new()
        .with_time(KEEPALIVE_IDLE_TIME)
        .with_interval(KEEPALIVE_INTERVAL)
        .with_retries(
            (STALL_TIMEOUT - KEEPALIVE_IDLE_TIME).div_duration_f32(KEEPALIVE_INTERVAL) as u32
        );
    set_stall_timeout(stream, STALL_TIMEOUT)?;
    socket.set_tcp_keepalive(&keepalive)
}

/// Applies [`NODE_STALL_TIMEOUT`] after each of `writes`, and lifts it before the first keepalive
/// probe. Linux has one timeout for both, and the short one would end with a single lost probe.
pub(crate) async fn follow_writes(stream: &TcpStream, writes: &Notify) -> io::Result<Infallible> {
    loop {
        writes.notified().await;
        set_stall_timeout(stream, NODE_STALL_TIMEOUT)?;
        while timeout(KEEPALIVE_IDLE_TIME - KEEPALIVE_INTERVAL, writes.notified()).await.is_ok() {
            // A busy connection wakes this task once per interval, not for each write.
            sleep(KEEPALIVE_INTERVAL).await;
        }
        set_stall_timeout(stream, STALL_TIMEOUT)?;
    }
}

#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
fn set_stall_timeout(stream: &TcpStream, timeout: Duration) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    SockRef::from(stream).set_tcp_user_timeout(Some(timeout))?;
    Ok(())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use socket2::SockFilter;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    /// The BPF instruction `ret #0`, which drops every packet.
    const DROP_PACKET: SockFilter = SockFilter::new(0x06, 0, 0, 0);

    #[tokio::test]
    async fn later_address_is_tried_while_the_first_drops_packets() {
        let listeners = [(); 2].map(|()| bind_listener(([127, 0, 0, 1], 0).into()).unwrap());
        SockRef::from(&listeners[0]).attach_filter(&[DROP_PACKET]).unwrap();
        let addresses = listeners.each_ref().map(|listener| listener.local_addr().unwrap());
        let (stream, _) = connect_any(addresses.into()).await.unwrap();
        assert_eq!(stream.peer_addr().unwrap(), addresses[1]);
        let outcome = connect_any(vec![addresses[0]]).await;
        assert!(matches!(outcome, Err(TransportError::Timeout { .. })), "{outcome:?}");
    }

    /// Writes one byte to a peer that drops every packet for `loss_time` from `loss_delay` on, and
    /// returns whether the connection survives.
    async fn survives_loss(loss_delay: Duration, loss_time: Duration) -> bool {
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let mut stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut peer, writes) = (listener.accept().await.unwrap().0, Notify::new());
        configure_socket(&stream).unwrap();
        if !loss_delay.is_zero() {
            stream.write_all(&[0]).await.unwrap();
            peer.read_u8().await.unwrap();
        }
        writes.notify_one();
        let lose_packets = async {
            sleep(loss_delay).await;
            SockRef::from(&peer).attach_filter(&[DROP_PACKET]).unwrap();
            if loss_delay.is_zero() {
                stream.try_write(&[0]).unwrap();
            }
            sleep(loss_time).await;
        };
        tokio::select! {
            biased;
            _ = follow_writes(&stream, &writes) => false,
            _ = stream.readable() => false,
            () = lose_packets => true,
        }
    }

    #[tokio::test]
    async fn lost_keepalive_probes_keep_a_connection_that_lost_data_would_end() {
        let outcomes = tokio::join!(
            survives_loss(KEEPALIVE_INTERVAL, KEEPALIVE_IDLE_TIME + 2 * KEEPALIVE_INTERVAL),
            survives_loss(Duration::ZERO, 3 * NODE_STALL_TIMEOUT),
        );
        assert_eq!(outcomes, (true, false));
    }
}
