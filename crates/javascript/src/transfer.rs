//! Refuses an upgrade that a module of release `e4fe83b4` would let succeed with less than its state.
//!
//! A module contains its exporter, which no later release can correct. It also contains its source, so
//! the current engine can tell what that exporter omits. `sdk/javascript-guest/runtime/version-1.js` does.

use crate::engine::{CURRENT_ENGINE, Snapshot, VERSION_1_ENGINE};
use crate::error::{Error, Result};
use crate::source::SourceSection;

/// Only the Rust SDKs that misread the replies to JavaScript's awaited requests have this text.
const EARLIER_RUST_SDK_TEXT: &[u8] = b"the reply's attachment is not from this SDK";

const ACCEPTANCE: &str = "query that state in a pause, pass it in the upgrade's payload, and give the \
     new class the field `static acceptsStateLoss = true`";

fn has_earlier_rust_sdk(module: &[u8]) -> bool {
    module.windows(EARLIER_RUST_SDK_TEXT.len()).any(|bytes| bytes == EARLIER_RUST_SDK_TEXT)
}

/// Whether [`check_state_transfer`] can refuse an upgrade to `next`, from any module.
pub fn needs_transfer_check(next: &[u8]) -> bool {
    SourceSection::find(next).is_ok() || has_earlier_rust_sdk(next)
}

/// Fails if an upgrade from the module `current` to `next` could succeed and lose state. It evaluates
/// the source of `current` if that has the exporter of version 1, which can take seconds.
pub fn check_state_transfer(current: &[u8], next: &[u8]) -> Result<()> {
    let Ok(old) = SourceSection::find(current) else { return Ok(()) };
    let contains = |text: &str| old.program.files.values().any(|file| file.contains(text));
    let refuse = |cause: String| Err(Error::StateLoss(cause));
    let Ok(new) = SourceSection::find(next) else {
        if has_earlier_rust_sdk(next) && (contains("request") || contains("awaitReply")) {
            return refuse(
                "the new module's Rust SDK misreads the reply to a request that the current module \
                 awaited: copy vendor/veract-guest from a new project, and build it again"
                    .to_owned(),
            );
        }
        return Ok(());
    };
    if old.version > 1 || new.accepts_state_loss {
        return Ok(());
    }
    let evaluate = || {
        let files = old.program.parse_files(&VERSION_1_ENGINE)?;
        Snapshot::evaluate(&CURRENT_ENGINE, &old.program, files).map(|snapshot| snapshot.report)
    };
    let mut report = match evaluate() {
        Ok(report) => report,
        Err(error) => {
            return refuse(format!(
                "the current module's engine omits some kinds of state, and its source cannot be \
                 checked for them ({error}): {ACCEPTANCE}"
            ));
        }
    };
    // The engine creates that object on its first use, so no evaluation shows whether a handler does.
    if contains("import.meta") && !contains("exportState") {
        report.export_gaps.push("a change of import.meta".to_owned());
    }
    if let Some(gap) = report.export_gaps.first() {
        return refuse(format!("the current module's engine does not export {gap}: {ACCEPTANCE}"));
    }
    if new.version == 1 && report.has_generated_class_names && new.program != old.program {
        return refuse(
            "the new module's engine identifies classes only by their names, which a bundler may have \
             exchanged: build it again with this release"
                .to_owned(),
        );
    }
    Ok(())
}
