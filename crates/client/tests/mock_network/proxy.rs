//! A loopback proxy with the delays of a long path.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, mpsc};
use tokio::time::{Instant, sleep, sleep_until};

/// The transmission time of one byte on a link, which is locked while it transmits.
pub type Link = Arc<Mutex<Duration>>;

/// The link from the client to all nodes.
#[derive(Clone, Default)]
pub struct Uplink {
    pub link: Link,
    /// The bytes that the client has written, including those that `link` has not transmitted yet.
    pub byte_count: Arc<AtomicUsize>,
}

/// Returns an address that leads to `target`, with `round_trip` for the handshake and each exchange.
/// A `port` of 0 selects a free one.
pub fn start_proxy(
    port: u16,
    target: SocketAddr,
    round_trip: Duration,
    uplink: Uplink,
    downlink: Link,
) -> SocketAddr {
    let listener = std::net::TcpListener::bind(("127.0.0.1", port)).unwrap();
    listener.set_nonblocking(true).unwrap();
    let listener = TcpListener::from_std(listener).unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let (Uplink { link, byte_count }, downlink) = (uplink.clone(), downlink.clone());
            tokio::spawn(async move {
                sleep(round_trip).await;
                let Ok(server) = TcpStream::connect(target).await else { return };
                let [client, server] = [client, server].map(|stream| {
                    stream.set_nodelay(true).unwrap();
                    stream.into_split()
                });
                tokio::join!(
                    forward_bytes(client.0, server.1, round_trip / 2, link, byte_count),
                    forward_bytes(server.0, client.1, round_trip / 2, downlink, Arc::default())
                );
            });
        }
    });
    address
}

async fn forward_bytes(
    mut source: OwnedReadHalf,
    mut target: OwnedWriteHalf,
    delay: Duration,
    link: Link,
    byte_count: Arc<AtomicUsize>,
) {
    let (sender, mut receiver) = mpsc::unbounded_channel::<(Instant, Vec<u8>)>();
    tokio::spawn(async move {
        while let Some((due_at, bytes)) = receiver.recv().await {
            sleep_until(due_at).await;
            for chunk in bytes.chunks(4_096) {
                if let byte_time = link.lock().await
                    && !byte_time.is_zero()
                {
                    sleep(*byte_time * chunk.len() as u32).await;
                }
                let _ = target.write_all(chunk).await;
            }
        }
    });
    let mut buffer = vec![0; 64 << 10];
    while let Ok(length @ 1..) = source.read(&mut buffer).await {
        byte_count.fetch_add(length, Ordering::Relaxed);
        let _ = sender.send((Instant::now() + delay, buffer[..length].to_vec()));
    }
}
