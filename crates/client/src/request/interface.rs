//! Finds the interface description of a process.

use veract_interface::Interface;
use veract_protocol::{Error, Hash, ProcessId, Slot};
use veract_verifier::{Level, ReplayOptions};

use super::Requester;
use crate::{ClientError, Result};

impl Requester {
    /// Returns the interface of the module that `process` runs after `slot`, by default the last.
    /// A process that can be upgraded is replayed from its last checkpoint, to learn its module.
    pub async fn read_interface(
        &self,
        process: ProcessId,
        slot: Option<Slot>,
    ) -> Result<Option<Interface>> {
        let Some(module) = self.find_module(process, slot).await? else { return Ok(None) };
        Interface::from_module(&self.get_blob(module).await?)
            .map_err(|error| ClientError::Rejected(Error::InvalidModule(error.to_string())))
    }

    async fn find_module(&self, process: ProcessId, slot: Option<Slot>) -> Result<Option<Hash>> {
        if process.is_immutable() {
            let page = self.read_log(process, 1..=1, false).await?;
            // Messages may have reached the id before its spawn.
            if let Some(first) = page.entries.first()
                && let Some(spawn) = first.message.spawn()
            {
                return Ok((!first.is_module_missing).then_some(spawn.module));
            }
        }
        let slot = Some(self.pin_slot(process, slot).await?);
        let replay = self.run_verifier(move |verifier| {
            let options = ReplayOptions { level: Level::Segment, slot, ..ReplayOptions::default() };
            Ok(verifier.replay_process(process, &options)?.1.module())
        });
        replay.await.map_err(|error| match error {
            veract_verifier::Error::Invalid(error) => ClientError::InvalidAnswer(error),
            other => ClientError::NotFound(format!("the module of process {process}: {other}")),
        })
    }
}
