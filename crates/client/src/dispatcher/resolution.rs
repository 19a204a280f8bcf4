//! Decides the fate of a message without its scheduler, whose refusals are only claims.

use veract_protocol::{ClientMessage, Error, Refusal, Registry, ReportQuery, Signature};

use crate::{AssignedMessage, Requester, Result};

pub(super) enum Resolution {
    Assigned(AssignedMessage),
    /// The verdict on the copy of the message with `signature`.
    Refused {
        signature: Signature,
        refusal: Refusal,
    },
    /// The message has no known slot and may still get one.
    Unknown,
}

/// Checks the scheduler's `claim` that `message` is inadmissible, and otherwise looks for its assignment.
pub(super) async fn resolve_denial(
    requester: &Requester,
    message: &ClientMessage,
    claim: Error,
) -> Resolution {
    let requester = requester.with_lookup_timeout(3);
    if let Ok(Some(refusal)) = confirm_claim(&requester, message, &claim).await {
        return Resolution::Refused { signature: message.signature, refusal };
    }
    let search = requester.find_message(message.compute_id(), Some(message.target)).await;
    search.map_or(Resolution::Unknown, Resolution::Assigned)
}

/// Returns a proven reason why `message` has no slot and is inadmissible.
async fn confirm_claim(
    requester: &Requester,
    message: &ClientMessage,
    claim: &Error,
) -> Result<Option<Refusal>> {
    let query = ReportQuery::for_message(veract_protocol::generate_nonce(), message);
    if let Error::InvalidSignature(_) = claim {
        let (network_id, digest) = (requester.registry().network_id(), message.compute_id().into());
        let check = message.sender.verify(network_id, digest, &message.signature);
        return Ok(check.err().map(Refusal::Permanent));
    }
    let quorum = requester.read_reports(query).await?;
    let refusal = quorum.find_refusal(message);
    if refusal.is_some() || quorum.get_message_slot().is_some() {
        return Ok(refusal);
    }
    let registry = requester.get_current_registry().await?;
    if let Error::Refused(_) = claim {
        return Ok(requester
            .find_policy_refusal(&registry, message)
            .await?
            .map(Refusal::Temporary));
    }
    Ok(check_registry(&registry, message).err().map(Refusal::Temporary))
}

/// Applies the admission rules that depend only on the `registry`.
fn check_registry(registry: &Registry, message: &ClientMessage) -> Result<(), Error> {
    match message.body.module().filter(|module| !registry.has_module(*module)) {
        Some(module) => Err(Error::UnknownModule(module)),
        None => Ok(()),
    }
}
