//! Signs a command's message, so that the same `--nonce` and `--expires-at` give the same bytes.
//!
//! The lower half of a generated nonce is a hash of its upper half, the expiry, the template and its
//! binding. A retry finds the binding by that hash, whatever has changed, and repeats no check. Any
//! other nonce says nothing, so the arguments must then decide the binding.

use veract_client::Client;
use veract_interface::Interface;
use veract_protocol::limits::DEFAULT_TTL;
use veract_protocol::{ClientMessage, Hash, ReportQuery, Timestamp, encode, hash_object};

use crate::failure::CommandResult;
use crate::message_template::{Binding, Content, MessageTemplate};
use crate::signing_key::SigningKey;

#[derive(clap::Args)]
pub struct RetryArguments {
    /// With --expires-at, repeats a message exactly, so that it takes one slot at most [default: random]
    #[arg(long, value_name = "NUMBER", requires = "expires_at")]
    nonce: Option<u64>,
    /// Expiry time in microseconds since the Unix epoch [default: in 60 seconds]
    #[arg(long, value_name = "TIME")]
    expires_at: Option<Timestamp>,
}

/// A message, and the interface that has encoded its payload.
pub type SignedContent = (ClientMessage, Option<Interface>);

impl RetryArguments {
    /// Signs the message of `template`. `prepare` runs the checks and uploads that a new message
    /// needs. Its failure does not stop a retry.
    pub async fn sign_message(
        &self,
        client: &Client,
        key: &SigningKey,
        template: &MessageTemplate,
        prepare: impl AsyncFnOnce() -> CommandResult,
    ) -> CommandResult<SignedContent> {
        let template_hash = hash_object(&template.encode());
        let sign_content = async |binding, nonce, expires_at| {
            let Content { target, body, interface } =
                template.build_content(client, binding, nonce).await?;
            let message =
                client.sign_with_nonce(key, target, nonce, Some(expires_at), body).await?;
            CommandResult::Ok((message, interface))
        };
        let (Some(nonce), Some(expires_at)) = (self.nonce, self.expires_at) else {
            let seed = veract_protocol::generate_nonce();
            let binding = template.find_current_binding(client, seed).await?;
            prepare().await?;
            let expires_at = match self.expires_at {
                Some(expires_at) => expires_at,
                None => client.fetch_network_time().await? + DEFAULT_TTL,
            };
            // Without a binding, all 64 bits can tell equal messages with one expiry time apart.
            let nonce = match (self.expires_at, binding) {
                (Some(_), Binding::None) => seed,
                _ => derive_nonce(seed, expires_at, template_hash, binding),
            };
            return sign_content(binding, nonce, expires_at).await;
        };

        let registry = client.get_current_registry().await?;
        let is_named =
            |binding: &Binding| derive_nonce(nonce, expires_at, template_hash, *binding) == nonce;
        if let Some(binding) = Binding::list_all(&registry).find(is_named) {
            return sign_content(binding, nonce, expires_at).await;
        }
        let binding = template.find_fixed_binding(client, nonce).await?;
        let preparation = prepare().await;
        let signed = sign_content(binding, nonce, expires_at).await?;
        let has_shard = signed.0.target.shard().0 < registry.parameters().shard_count;
        match preparation {
            Err(failure) if !(has_shard && is_stored(client, &signed.0).await?) => Err(failure),
            _ => Ok(signed),
        }
    }
}

/// Keeps the upper half of `seed`, and fills the lower half with a hash of that and the other arguments.
fn derive_nonce(seed: u64, expires_at: Timestamp, template_hash: Hash, binding: Binding) -> u64 {
    let upper_half = seed >> 32;
    let hash = hash_object(&encode(&(upper_half, expires_at, template_hash, binding.encode())));
    let [first, second, third, fourth, ..] = hash.0;
    upper_half << 32 | u64::from(u32::from_le_bytes([first, second, third, fourth]))
}

async fn is_stored(client: &Client, message: &ClientMessage) -> CommandResult<bool> {
    let quorum = client
        .read_reports(ReportQuery::for_message(veract_protocol::generate_nonce(), message))
        .await?;
    Ok(quorum.get_message_slot().is_some())
}
