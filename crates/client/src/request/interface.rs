//! Finds the module of a process, and its interface description.

use veract_interface::Interface;
use veract_protocol::{Error, Hash, ProcessId, Slot};

use super::Requester;
use crate::{ClientError, Result};

impl Requester {
    /// Returns the interface of the module that `process` has after `slot`, by default the last.
    pub async fn read_interface(
        &self,
        process: ProcessId,
        slot: Option<Slot>,
    ) -> Result<Option<Interface>> {
        let Some(module) = self.find_module(process, slot).await? else { return Ok(None) };
        parse_interface(&self.get_blob(module).await?)
    }

    /// Returns the module that `process` has after `slot`, by default the last.
    pub async fn find_module(
        &self,
        process: ProcessId,
        slot: Option<Slot>,
    ) -> Result<Option<Hash>> {
        // Storage alone can answer for code that never changes, so no unit has to load the state.
        if process.is_immutable() {
            let page = self.read_log(process, 1..=1, false).await?;
            // Messages may have reached the id before its spawn.
            if let Some(first) = page.entries.first()
                && let Some(spawn) = first.message.spawn()
            {
                return Ok((!first.flags.is_module_missing()).then_some(spawn.module));
            }
        }
        Ok(self.read_code(process, slot).await?.value.module)
    }
}

pub(crate) fn parse_interface(module: &[u8]) -> Result<Option<Interface>> {
    Interface::from_module(module)
        .map_err(|error| ClientError::Rejected(Error::InvalidModule(error.to_string())))
}
