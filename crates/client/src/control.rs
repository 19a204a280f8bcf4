//! The operations of a process's controller.
//!
//! Each returns the attested result of its slot. A refusal, such as that of a key which is not the
//! controller or of a migration that traps, is the status of that result.

use bytes::Bytes;
use veract_protocol::{
    Action, Body, ClientMessage, Controller, ExecutionResult, Hash, ProcessId, SecretKey,
};

use crate::{Client, Result};

impl Client {
    /// Signs a message with any `action`, a random nonce and the default validity period.
    pub fn sign_action(
        &self,
        key: &SecretKey,
        target: ProcessId,
        action: Action,
        payload: impl Into<Bytes>,
    ) -> ClientMessage {
        self.sign_body(key, target, rand::random(), Body::new(action, payload))
    }

    /// Replaces the code of `process` by the uploaded `module`, whose migration receives `payload`.
    pub async fn upgrade_process(
        &self,
        key: &SecretKey,
        process: ProcessId,
        module: Hash,
        payload: impl Into<Bytes>,
    ) -> Result<ExecutionResult> {
        self.apply_action(key, process, Action::Upgrade(module), payload.into()).await
    }

    /// Passes control of `process` to `controller`. `None` makes the process immutable for ever.
    pub async fn set_controller(
        &self,
        key: &SecretKey,
        process: ProcessId,
        controller: Option<Controller>,
    ) -> Result<ExecutionResult> {
        self.apply_action(key, process, Action::SetController(controller), Bytes::new()).await
    }

    /// Discards the memory and timers of `process`. Every later message fails.
    pub async fn retire_process(
        &self,
        key: &SecretKey,
        process: ProcessId,
    ) -> Result<ExecutionResult> {
        self.apply_action(key, process, Action::Retire, Bytes::new()).await
    }

    async fn apply_action(
        &self,
        key: &SecretKey,
        process: ProcessId,
        action: Action,
        payload: Bytes,
    ) -> Result<ExecutionResult> {
        self.prepare_submission(process.shard()).await;
        let (_, cascade) = self.settle(self.sign_action(key, process, action, payload)).await?;
        Ok(cascade.root().result().expect("a settled cascade has every result").clone())
    }
}
