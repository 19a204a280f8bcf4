//! Commands from a node's operator, who authenticates with the node's own key.

use std::time::Duration;

use veract_config::{NodeConfig, read_key_file, read_registry};
use veract_packets::{Envelope, Packet, Request};
use veract_protocol::{LaneId, encode};
use veract_transport::{Connector, TransportError};

use crate::NodeError;

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(10);

/// Tells the running storage node of `config` to leave the restart gate of `lanes` without the
/// missing members. Blocks that only those members hold may be lost. For `LaneId::ARCHIVE`, it gives up
/// the deleted blocks that the archive has lost.
pub async fn accept_data_loss(config: &NodeConfig, lanes: &[LaneId]) -> Result<(), NodeError> {
    let key = read_key_file(&config.key_file)?;
    let network_id = read_registry(&config.network_file)?.network_id();
    let address = config.get_local_address();
    let send_commands = async {
        let connector = Connector::authenticated(network_id, &key);
        let (sender, mut receiver) =
            connector.connect(&address.to_string(), key.public_key()).await?;
        for &lane in lanes {
            // The command has no reply. The reply to the request after it shows that it arrived.
            let request = Packet::Request { id: 0, request: Box::new(Request::GetStatus) };
            let request_lane = if lane == LaneId::ARCHIVE { LaneId::CONTROL } else { lane };
            for (lane, packet) in [(lane, Packet::AcceptDataLoss), (request_lane, request)] {
                sender.send(
                    encode(&Envelope { source_lane: lane, target_lane: lane, packet }).into(),
                )?;
            }
            receiver.receive().await?;
        }
        Ok(())
    };
    let timeout_error = TransportError::Timeout { operation: "command", timeout: RESPONSE_TIMEOUT };
    let result = tokio::time::timeout(RESPONSE_TIMEOUT, send_commands).await;
    result.unwrap_or(Err(timeout_error)).map_err(|error| NodeError::Unreachable { address, error })
}
