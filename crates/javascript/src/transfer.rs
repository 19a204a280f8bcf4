//! Refuses an upgrade from JavaScript to a Rust module that would misread an awaited reply.

use crate::error::{Error, Result};
use crate::source::SourceSection;

/// Only the Rust SDKs that misread the replies to JavaScript's awaited requests have this text.
const EARLIER_RUST_SDK_TEXT: &[u8] = b"the reply's attachment is not from this SDK";

/// Whether [`check_state_transfer`] can refuse an upgrade to `next`, from any module.
pub fn needs_transfer_check(next: &[u8]) -> bool {
    next.windows(EARLIER_RUST_SDK_TEXT.len()).any(|bytes| bytes == EARLIER_RUST_SDK_TEXT)
        && SourceSection::find(next).is_err()
}

/// Fails if an upgrade from the module `current` to `next` could succeed and lose state.
pub fn check_state_transfer(current: &[u8], next: &[u8]) -> Result<()> {
    let Ok(old) = SourceSection::find(current) else { return Ok(()) };
    let contains = |text: &str| old.program.files.values().any(|file| file.contains(text));
    if needs_transfer_check(next) && (contains("request") || contains("awaitReply")) {
        return Err(Error::StateLoss(
            "the new module's Rust SDK misreads the reply to a request that the current module \
             awaited: copy vendor/veract-guest from a new project, and build it again"
                .to_owned(),
        ));
    }
    Ok(())
}
