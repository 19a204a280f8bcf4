//! The operations of a client. Each starts a [`Call`].

use std::sync::Arc;
use std::time::Duration;

use pyo3::prelude::*;
use veract_client::{
    AssignedMessage, Cascade, Completion, Cursor, FeedCursor, ModuleInterfaces, ProcessFilter,
    ResultFilter, Signer, SlotInterfaces, StreamOptions,
};
use veract_interface::{Interface, Role};
use veract_protocol::policy::{PolicyAction, Scope};
use veract_protocol::{
    Action, Body, Bytes, ClientMessage, Controller, Hash, MessageId, ProcessId, ProcessLimits,
    PublicKey, Slot, Spawn, Timestamp,
};
use veract_verifier::{Level, ReplayOptions, UsageTotals};

use crate::call::{Call, Emitter};
use crate::failure::{Failure, Result};
use crate::feed::{Feed, SlotRange};
use crate::input::{Data, Module, Parsed, Payload};
use crate::key::Key;
use crate::message::SignedMessage;
use crate::records::{build_answer, build_cascade, build_dry_run, build_entry};
use crate::stream::StreamInput;
use crate::thread_exit::FilePath;
use crate::trap_handlers::install_trap_handlers;
use crate::value::{Value, record};

/// Longer timeouts overflow when they are added to an instant.
const MAX_TIMEOUT_SECONDS: f64 = 1e9;

#[derive(Clone)]
#[pyclass(frozen, module = "veract._native")]
pub struct Client {
    client: veract_client::Client,
    interfaces: Arc<tokio::sync::Mutex<ModuleInterfaces>>,
}

#[derive(FromPyObject)]
#[pyo3(from_item_all)]
struct SpawnOptions {
    controller: Option<Parsed<Controller>>,
    scheduler: Option<String>,
    committee_size: Option<u8>,
    memory_pages: Option<u32>,
    fuel_per_message: Option<u64>,
    allow_final: bool,
    allow_missing: bool,
}

/// The process, first slot, last slot and cursor.
type RangeArguments = (Parsed<ProcessId>, Slot, Option<Slot>, Option<Parsed<Cursor>>);
/// The owner and the module.
type FilterArguments = (Option<Parsed<PublicKey>>, Option<Parsed<Hash>>);

fn convert_range((process, first_slot, last_slot, after): RangeArguments) -> SlotRange {
    SlotRange { process: process.0, first_slot, last_slot, after: after.map(|cursor| cursor.0) }
}

fn convert_filter((owner, module): FilterArguments) -> ProcessFilter {
    ProcessFilter { owner: owner.map(|key| key.0), module: module.map(|hash| hash.0) }
}

fn select_level(is_full: bool) -> Level {
    if is_full { Level::Full } else { Level::Segment }
}

fn wrap_message(message: ClientMessage) -> Result<Value> {
    Ok(Value::from_object(SignedMessage(message)))
}

impl std::ops::Deref for Client {
    type Target = veract_client::Client;

    fn deref(&self) -> &Self::Target {
        &self.client
    }
}

impl Client {
    fn start_call<F>(&self, build_operation: impl FnOnce(Self, Emitter) -> F) -> Result<Call>
    where
        F: Future<Output = Result<Value>> + Send + 'static,
    {
        Call::start(|emitter| build_operation(self.clone(), emitter))
    }

    fn start_signed_call<F>(
        &self,
        key: Key,
        build_operation: impl FnOnce(Self, Arc<dyn Signer>) -> F,
    ) -> Result<Call>
    where
        F: Future<Output = Result<Value>> + Send + 'static,
    {
        self.start_call(|client, emitter| build_operation(client, key.into_signer(emitter)))
    }

    fn start_feed<F>(
        &self,
        (follows, decodes): (bool, bool),
        build_operation: impl FnOnce(Feed) -> F,
    ) -> Result<Call>
    where
        F: Future<Output = Result<Value>> + Send + 'static,
    {
        let client = self.client.clone();
        Call::start(|emitter| build_operation(Feed { client, emitter, follows, decodes }))
    }

    async fn find_interface(
        &self,
        process: ProcessId,
        slot: Option<Slot>,
    ) -> Result<Option<Arc<Interface>>> {
        let Some(module) = self.find_module(process, slot).await? else { return Ok(None) };
        Ok(self.interfaces.lock().await.get_interface(module).await?)
    }

    /// Returns the bytes of `payload`, and the interface if that has encoded it.
    async fn encode_payload(
        &self,
        (process, slot): (ProcessId, Option<Slot>),
        role: Role<'_>,
        payload: Payload,
    ) -> Result<(Bytes, Option<Arc<Interface>>)> {
        let interface = match payload.is_json() {
            true => self.find_interface(process, slot).await?,
            false => None,
        };
        Ok((payload.encode(interface.as_deref(), role)?, interface))
    }

    /// An upgrade must not come between the look-up of an interface and the read that uses it.
    async fn pin_described_slot(
        &self,
        process: ProcessId,
        slot: Option<Slot>,
        payload: &Payload,
    ) -> Result<Option<Slot>> {
        match payload.is_json() && !process.is_immutable() {
            true => Ok(Some(self.pin_slot(process, slot).await?)),
            false => Ok(slot),
        }
    }

    async fn describe_cascade(
        &self,
        (assigned, cascade): (&AssignedMessage, &Cascade),
        decodes: bool,
    ) -> Result<Value> {
        let mut interfaces = SlotInterfaces::default();
        if let Some(result) = cascade.find_final_result().filter(|_| decodes) {
            let interface = self.find_interface(result.process, Some(result.slot)).await?;
            let is_message = assigned.entry().message.body().is_some_and(Body::is_plain);
            interfaces = SlotInterfaces::new(interface, is_message);
        }
        Ok(build_cascade(assigned.entry(), cascade, &interfaces))
    }
}

#[pymethods]
impl Client {
    #[new]
    fn read_network_file(network_file: FilePath) -> Result<Self> {
        let registry = veract_config::read_registry(&network_file.0);
        let client = veract_client::Client::new(registry.map_err(Failure::invalid_input)?);
        let interfaces = Arc::new(ModuleInterfaces::new(&client, None).into());
        Ok(Self { client, interfaces })
    }

    #[pyo3(name = "with_timeout")]
    fn clone_with_timeout(&self, seconds: f64) -> Result<Self> {
        if !(seconds > 0.0 && seconds <= MAX_TIMEOUT_SECONDS) {
            return Err(Failure::invalid_input(format!(
                "timeout is {seconds} seconds, expected above 0 and at most {MAX_TIMEOUT_SECONDS}"
            )));
        }
        let client = self.client.with_timeout(Duration::from_secs_f64(seconds));
        Ok(Self { client, ..self.clone() })
    }

    #[pyo3(name = "connect")]
    fn start_connect(&self) -> Result<Call> {
        self.start_call(|client, _| async move {
            client.load_latest_state().await?;
            Ok(Value::None)
        })
    }

    #[pyo3(name = "upload_module")]
    fn start_upload(&self, key: Key, module: Module) -> Result<Call> {
        self.start_signed_call(key, |client, key| async move {
            let module = module.read_bytes(&client).await?;
            Ok(client.upload_module_as(&*key, module).await?.into())
        })
    }

    #[pyo3(name = "sign_spawn")]
    fn start_spawn_signing(
        &self,
        key: Key,
        module: Module,
        payload: Payload,
        options: SpawnOptions,
    ) -> Result<Call> {
        self.start_signed_call(key, |client, key| async move {
            let module = module.read_bytes(&client).await?;
            let interface = Interface::from_module(&module).map_err(Failure::invalid_input)?;
            let payload = payload.encode(interface.as_ref(), Role::Init)?;
            let controller = options.controller.map(|controller| controller.0);
            if !options.allow_missing {
                client.check_controller(controller).await?;
            }
            let hash = client.upload_module_as(&*key, module.clone()).await?;
            if controller.is_some() && !options.allow_final {
                veract_client::Client::check_upgradable(&module)?;
            }
            let defaults = ProcessLimits::default();
            let limits = ProcessLimits {
                memory_pages: options.memory_pages.unwrap_or(defaults.memory_pages),
                fuel_per_message: options.fuel_per_message.unwrap_or(defaults.fuel_per_message),
            };
            let spawn = Spawn { limits, controller, ..Spawn::new(hash, key.public_key()) };
            let shard = match options.committee_size {
                Some(size) => {
                    client.resolve_committee_shard(size, veract_protocol::generate_nonce()).await?
                }
                None => {
                    client
                        .resolve_shard(
                            options.scheduler.as_deref(),
                            veract_protocol::generate_nonce(),
                        )
                        .await?
                }
            };
            wrap_message(client.sign_spawn_with(&*key, shard, spawn, payload).await?)
        })
    }

    #[pyo3(name = "sign_message")]
    fn start_signing(
        &self,
        key: Key,
        process: Parsed<ProcessId>,
        payload: Payload,
    ) -> Result<Call> {
        self.start_signed_call(key, |client, key| async move {
            let (payload, _) =
                client.encode_payload((process.0, None), Role::Message, payload).await?;
            wrap_message(
                client.sign_body_with(&*key, process.0, Body::from_payload(payload)).await?,
            )
        })
    }

    fn sign_upgrade(
        &self,
        key: Key,
        process: Parsed<ProcessId>,
        module: Module,
        payload: Data,
        allow_final: bool,
        allow_incompatible: bool,
    ) -> Result<Call> {
        self.start_signed_call(key, |client, key| async move {
            let module = module.read_bytes(&client).await?;
            let hash = client.upload_module_as(&*key, module.clone()).await?;
            if !allow_final && veract_interface::can_migrate(&module) {
                veract_client::Client::check_upgradable(&module)?;
            }
            if !allow_incompatible {
                client.check_upgrade(process.0, &module).await?;
            }
            client.check_state_transfer(process.0, &module).await?;
            let body = Body::new(Action::Upgrade(hash), payload.0);
            wrap_message(client.sign_body_with(&*key, process.0, body).await?)
        })
    }

    fn sign_controller_change(
        &self,
        key: Key,
        process: Parsed<ProcessId>,
        controller: Option<Parsed<Controller>>,
        allow_missing: bool,
    ) -> Result<Call> {
        let controller = controller.map(|controller| controller.0);
        self.start_signed_call(key, |client, key| async move {
            if !allow_missing {
                client.check_controller(controller).await?;
            }
            let body = Body::new(Action::SetController(controller), Bytes::new());
            wrap_message(client.sign_body_with(&*key, process.0, body).await?)
        })
    }

    fn sign_retirement(&self, key: Key, process: Parsed<ProcessId>) -> Result<Call> {
        self.start_signed_call(key, |client, key| async move {
            let body = Body::new(Action::Retire, Bytes::new());
            wrap_message(client.sign_body_with(&*key, process.0, body).await?)
        })
    }

    #[pyo3(name = "send")]
    fn start_submission(&self, message: &SignedMessage) -> Result<Call> {
        let message = message.0.clone();
        self.start_call(|client, _| async move {
            Ok(build_entry(client.submit(message).await?.entry(), None, &Default::default()))
        })
    }

    #[pyo3(name = "settle")]
    fn start_settlement(&self, message: &SignedMessage, decodes: bool) -> Result<Call> {
        let message = message.0.clone();
        self.start_call(|client, _| async move {
            let (assigned, cascade) = match message.body.is_control() {
                true => client.settle_control(message).await?,
                false => client.settle(message).await?,
            };
            client.describe_cascade((&assigned, &cascade), decodes).await
        })
    }

    #[pyo3(name = "open_stream")]
    fn start_stream(&self, settles: bool, capacity: u32) -> Result<(StreamInput, Call)> {
        let completion = if settles { Completion::Settled } else { Completion::Assigned };
        let options = StreamOptions { completion, capacity, timeout: self.timeout() };
        StreamInput::open(self.client.clone(), options)
    }

    #[pyo3(name = "find_message")]
    fn start_message_search(&self, message_id: Parsed<MessageId>) -> Result<Call> {
        self.start_call(|client, _| async move {
            let assigned = client.find_message(message_id.0, None).await?;
            let marks = client.find_entry_marks(std::slice::from_ref(assigned.entry())).await;
            Ok(build_entry(assigned.entry(), None, &marks))
        })
    }

    #[pyo3(name = "trace")]
    fn start_trace(
        &self,
        message_id: Parsed<MessageId>,
        waits: bool,
        decodes: bool,
    ) -> Result<Call> {
        self.start_call(|client, _| async move {
            let assigned = client.find_message(message_id.0, None).await?;
            let mut cascade = match waits {
                true => client.wait_for_settlement(&assigned).await?,
                false => client.trace(&assigned).await?,
            };
            client.add_timestamps(&mut cascade).await?;
            client.describe_cascade((&assigned, &cascade), decodes).await
        })
    }

    #[pyo3(name = "query")]
    fn start_query(
        &self,
        process: Parsed<ProcessId>,
        slot: Option<Slot>,
        payload: Payload,
        exports: bool,
    ) -> Result<Call> {
        let process = process.0;
        self.start_call(|client, _| async move {
            let slot = client.pin_described_slot(process, slot, &payload).await?;
            let (payload, interface) =
                client.encode_payload((process, slot), Role::Query, payload).await?;
            let answer = client.query(process, slot, payload.clone()).await?;
            if exports {
                return Ok(Bytes::from(client.export_answer(payload, &answer).await?).into());
            }
            Ok(build_answer(&answer, interface.as_deref(), &payload))
        })
    }

    #[pyo3(name = "dry_run")]
    fn start_dry_run(
        &self,
        sender: Parsed<PublicKey>,
        process: Parsed<ProcessId>,
        payload: Payload,
        slot: Option<Slot>,
        timestamp: Option<Timestamp>,
    ) -> Result<Call> {
        let process = process.0;
        self.start_call(|client, _| async move {
            let timestamp = match timestamp {
                Some(timestamp) => timestamp,
                None => client.select_dry_run_time(slot).await?,
            };
            let slot = client.pin_described_slot(process, slot, &payload).await?;
            let (payload, interface) =
                client.encode_payload((process, slot), Role::Message, payload).await?;
            let answer = client.dry_run_at(process, slot, timestamp, sender.0, payload).await?;
            Ok(build_dry_run(&answer, interface.as_deref()))
        })
    }

    #[pyo3(name = "read_state")]
    fn start_state_read(&self, process: Parsed<ProcessId>, slot: Option<Slot>) -> Result<Call> {
        self.start_call(|client, _| async move {
            let state = client.read_state(process.0, slot).await?;
            let code = client.read_code(process.0, Some(state.slot)).await?.value;
            Ok(record!(State(
                state.slot,
                state.value,
                code.module,
                code.controller,
                code.is_retired
            )))
        })
    }

    #[pyo3(name = "read_interface")]
    fn start_interface_read(&self, process: Parsed<ProcessId>, slot: Option<Slot>) -> Result<Call> {
        self.start_call(|client, _| async move {
            let interface = client.find_interface(process.0, slot).await?;
            Ok(interface.map(crate::interface::Interface).map(Value::from_object).into())
        })
    }

    /// `mode` has the flags `follow` and `decode`.
    #[pyo3(name = "read_log")]
    fn start_log(&self, range: RangeArguments, mode: (bool, bool)) -> Result<Call> {
        self.start_feed(mode, |feed| feed.emit_log(convert_range(range)))
    }

    fn read_results(
        &self,
        range: RangeArguments,
        mode: (bool, bool),
        tags: Vec<String>,
        is_failure_only: bool,
    ) -> Result<Call> {
        let filter = ResultFilter { tags, is_failure_only };
        self.start_feed(mode, |feed| feed.emit_results(convert_range(range), filter))
    }

    fn read_process_feed(
        &self,
        processes: FilterArguments,
        after: Option<Parsed<FeedCursor>>,
        mode: (bool, bool),
        tags: Vec<String>,
        is_failure_only: bool,
    ) -> Result<Call> {
        let (filter, after) =
            (ResultFilter { tags, is_failure_only }, after.map(|cursor| cursor.0));
        self.start_feed(mode, |feed| {
            feed.emit_process_feed(convert_filter(processes), filter, after)
        })
    }

    #[pyo3(name = "find_processes")]
    fn start_process_search(&self, processes: FilterArguments) -> Result<Call> {
        self.start_feed((false, false), |feed| feed.emit_processes(convert_filter(processes)))
    }

    /// `subject` is a process id or an owner's key.
    fn set_paused(&self, key: Key, subject: &str, is_paused: bool) -> Result<Call> {
        let scope = (subject.parse().map(Scope::Process))
            .or_else(|_| subject.parse().map(Scope::Owner))
            .map_err(|_| {
                Failure::invalid_input(
                    "subject is a process id (48 hexadecimal digits) or an owner's public key (64)",
                )
            })?;
        let action =
            if is_paused { PolicyAction::Pause(scope) } else { PolicyAction::Resume(scope) };
        self.start_signed_call(key, |client, key| async move {
            Ok(client.change_policy(&*key, action).await?.into())
        })
    }

    #[pyo3(name = "transfer_owner")]
    fn start_transfer(
        &self,
        key: Key,
        old: Parsed<PublicKey>,
        new: Parsed<PublicKey>,
        new_key: Option<Key>,
    ) -> Result<Call> {
        self.start_call(|client, emitter| async move {
            let key = key.into_signer(emitter.clone());
            let transfer = match new_key.map(|new_key| new_key.into_signer(emitter)) {
                Some(new_key) => client.transfer_owner_to_signer(&*key, old.0, &*new_key).await?,
                None => client.transfer_owner(&*key, old.0, new.0).await?,
            };
            let holders = transfer.other_holders.into_iter();
            let holders =
                holders.map(|(owner, holder)| (owner.to_string(), holder.to_string().into()));
            let remaining = transfer.remaining.into_iter();
            let remaining = remaining.map(|(process, cause)| (process.to_string(), cause.into()));
            let controllers = transfer.other_controllers.into_iter();
            let controllers = controllers.map(|(process, controller)| {
                (process.to_string(), controller.as_ref().map(ToString::to_string).into())
            });
            Ok(record!(OwnerTransfer(
                Value::from_iter(transfer.passed),
                Value::Dictionary(remaining.collect()),
                Value::Dictionary(controllers.collect()),
                Value::Dictionary(holders.collect())
            )))
        })
    }

    fn compute_usage(
        &self,
        owner: Option<Parsed<PublicKey>>,
        until: Option<Timestamp>,
    ) -> Result<Call> {
        let owner = owner.map(|key| key.0);
        self.start_call(|client, _| async move {
            install_trap_handlers();
            let usage = client.client.compute_usage(owner, until, |_, _| {});
            Ok(Value::from_iter(usage.await?.into_iter().map(|usage| {
                let UsageTotals { process_count, slot_count, fuel, stored_bytes } = usage.totals;
                record!(Usage(
                    usage.owner,
                    usage.transferred_to,
                    process_count,
                    slot_count,
                    fuel,
                    stored_bytes
                ))
            })))
        })
    }

    fn verify_process(
        &self,
        process: Parsed<ProcessId>,
        slot: Option<Slot>,
        is_full: bool,
    ) -> Result<Call> {
        self.start_call(|client, _| async move {
            install_trap_handlers();
            let verification = client.run_verifier(move |verifier| {
                let level = select_level(is_full);
                verifier
                    .verify_process(process.0, &ReplayOptions { level, slot, ..Default::default() })
            });
            Ok(Value::from_serde(verification.await?))
        })
    }

    fn verify_cascade(&self, message_id: Parsed<MessageId>, is_full: bool) -> Result<Call> {
        self.start_call(|client, _| async move {
            install_trap_handlers();
            let verification = client.run_verifier(move |verifier| {
                verifier.verify_cascade(message_id.0, select_level(is_full))
            });
            Ok(Value::from_serde(verification.await?))
        })
    }
}
