//! The operations of a process's controller.
//!
//! Each returns the attested result of its slot. A refusal, such as that of a key which is not the
//! controller or of a migration that traps, is the status of that result.

use bytes::Bytes;
use veract_protocol::{
    Action, Body, ClientMessage, Controller, Error, ExecutionResult, Hash, ProcessCode, ProcessId,
    SecretKey,
};

use crate::request::interface::parse_interface;
use crate::{AssignedMessage, Cascade, Client, ClientError, Result, Signer};

impl Client {
    /// Signs a message with any `action`, a random nonce and the default validity period.
    pub fn sign_action(
        &self,
        key: &SecretKey,
        target: ProcessId,
        action: Action,
        payload: impl Into<Bytes>,
    ) -> ClientMessage {
        self.sign_body(key, target, veract_protocol::generate_nonce(), Body::new(action, payload))
    }

    /// Replaces the code of `process` by the uploaded `module`, whose migration receives `payload`.
    /// It first calls [`Self::check_upgrade`] and [`Self::check_state_transfer`], and
    /// [`Self::check_upgradable`] unless the migration must fail.
    pub async fn upgrade_process(
        &self,
        key: &dyn Signer,
        process: ProcessId,
        module: Hash,
        payload: impl Into<Bytes>,
    ) -> Result<ExecutionResult> {
        if self.get_recent_registry().await.has_module(module)
            || self.refresh_registry().await?.has_module(module)
        {
            let module = self.get_blob(module).await?;
            if veract_interface::can_migrate(&module) {
                Self::check_upgradable(&module)?;
            }
            self.check_upgrade(process, &module).await?;
            self.check_state_transfer(process, &module).await?;
        }
        self.upgrade_process_unchecked(key, process, module, payload).await
    }

    /// Refuses a `module` that no upgrade could replace.
    pub fn check_upgradable(module: &[u8]) -> Result<()> {
        let cause = "a process that runs this module can never be upgraded, because it does not \
                     implement `export_state`";
        let refusal = || ClientError::Rejected(Error::Refused(cause.to_owned()));
        veract_interface::can_export_state(module).then_some(()).ok_or_else(refusal)
    }

    /// Refuses `module` as the next code of `process` if its interface changes the meaning of a payload.
    pub async fn check_upgrade(&self, process: ProcessId, module: &[u8]) -> Result<()> {
        if process.is_immutable() {
            return Ok(());
        }
        let current = self.read_interface(process, None).await?;
        veract_interface::check_upgrade(current.as_ref(), parse_interface(module)?.as_ref())
            .map_err(|error| ClientError::Rejected(Error::Refused(error.to_string())))
    }

    /// Refuses `module` as the next code of `process` if the upgrade could succeed and lose state, as
    /// one from JavaScript to an earlier Rust SDK can. The error says how to proceed.
    pub async fn check_state_transfer(&self, process: ProcessId, module: &[u8]) -> Result<()> {
        if process.is_immutable() || !veract_javascript::needs_transfer_check(module) {
            return Ok(());
        }
        let Some(current) = self.find_module(process, None).await? else { return Ok(()) };
        let (current, next) = (self.get_blob(current).await?, module.to_vec());
        tokio::task::spawn_blocking(move || {
            veract_javascript::check_state_transfer(&current, &next)
        })
        .await
        .expect("the check does not panic")
        .map_err(|error| ClientError::Rejected(Error::Refused(error.to_string())))
    }

    /// Like [`Self::upgrade_process`], without its checks.
    pub async fn upgrade_process_unchecked(
        &self,
        key: &dyn Signer,
        process: ProcessId,
        module: Hash,
        payload: impl Into<Bytes>,
    ) -> Result<ExecutionResult> {
        self.apply_action(key, process, Action::Upgrade(module), payload.into()).await
    }

    /// Passes control of `process` to `controller`. `None` makes the process immutable for ever.
    /// It first calls [`Self::check_controller`].
    pub async fn set_controller(
        &self,
        key: &dyn Signer,
        process: ProcessId,
        controller: Option<Controller>,
    ) -> Result<ExecutionResult> {
        self.check_controller(controller).await?;
        self.set_controller_unchecked(key, process, controller).await
    }

    /// Refuses a process as `controller` unless it is running.
    pub async fn check_controller(&self, controller: Option<Controller>) -> Result<()> {
        let Some(Controller::Process(process)) = controller else { return Ok(()) };
        let condition = match self.read_code(process, None).await.map(|answer| answer.value) {
            Ok(ProcessCode { is_retired: true, .. }) => "is retired",
            Ok(ProcessCode { module: Some(_), .. }) => return Ok(()),
            Ok(_) | Err(ClientError::Rejected(_)) => "does not exist",
            Err(error) => return Err(error),
        };
        let cause = format!("control would be lost, because process {process} {condition}");
        Err(ClientError::Rejected(Error::Refused(cause)))
    }

    /// Like [`Self::set_controller`], also for a process that is yet to be spawned.
    pub async fn set_controller_unchecked(
        &self,
        key: &dyn Signer,
        process: ProcessId,
        controller: Option<Controller>,
    ) -> Result<ExecutionResult> {
        self.apply_action(key, process, Action::SetController(controller), Bytes::new()).await
    }

    /// Discards the memory and timers of `process`. Every later message fails.
    pub async fn retire_process(
        &self,
        key: &dyn Signer,
        process: ProcessId,
    ) -> Result<ExecutionResult> {
        self.apply_action(key, process, Action::Retire, Bytes::new()).await
    }

    /// Like [`Self::settle`]. If the target's outbox is held, as in a pause, it waits only for the
    /// result of `message` itself.
    pub async fn settle_control(
        &self,
        message: ClientMessage,
    ) -> Result<(AssignedMessage, Cascade)> {
        if !matches!(self.describe_hold(message.target).await, Ok(Some(_))) {
            return self.settle(message).await;
        }
        let assigned = self.submit(message.clone()).await?;
        let (message_id, slot) = (assigned.entry().message_id(), assigned.slot());
        let read_cascade = async {
            self.open_results(assigned.entry().process(), slot..=slot)?.wait_for_page().await?;
            self.trace_partially(&assigned).await.map(|(cascade, _)| cascade)
        };
        let cause = match read_cascade.await {
            Ok(cascade) if cascade.root().result().is_some() => return Ok((assigned, cascade)),
            Ok(cascade) => cascade.describe_pending(self.timeout()),
            Err(error) => error.to_string(),
        };
        Err(ClientError::Unsettled { message_id, slot, cause, message: Some(Box::new(message)) })
    }

    async fn apply_action(
        &self,
        key: &dyn Signer,
        process: ProcessId,
        action: Action,
        payload: Bytes,
    ) -> Result<ExecutionResult> {
        let message = self.sign_body_with(key, process, Body::new(action, payload)).await?;
        let (_, cascade) = self.settle_control(message).await?;
        Ok(cascade.find_final_result().expect("the root has its result").clone())
    }
}
