//! What a process can do as the controller of others. Each operation is a message, whose outcome
//! [`Context::request_reply`] reports.

use crate::{Context, ModuleHash, ProcessId, Sender, abi};

const UPGRADE_TAG: u8 = 2;
const SET_CONTROLLER_TAG: u8 = 3;
const RETIRE_TAG: u8 = 4;

impl Context {
    /// Like [`Self::spawn_process_in_shard`], with this process as the child's controller.
    pub fn spawn_controlled_process(
        &self,
        module: ModuleHash,
        shard: u16,
        payload: impl AsRef<[u8]>,
    ) -> ProcessId {
        let (payload, mut child) = (payload.as_ref(), [0; 24]);
        // SAFETY: the host reads `module` and `payload` and writes the 24 bytes of `child`.
        unsafe {
            abi::spawn_controlled(
                &module.0,
                shard.into(),
                payload.as_ptr(),
                payload.len(),
                &mut child,
            )
        };
        ProcessId(child)
    }

    /// Replaces the code of `target` by `module`, whose [`crate::Process::migrate`] gets `payload`.
    pub fn upgrade_process(
        &self,
        target: ProcessId,
        module: ModuleHash,
        payload: impl AsRef<[u8]>,
    ) {
        send_control(target, &[UPGRADE_TAG], &module.0, payload.as_ref());
    }

    /// Passes control of `target` to `controller`. [`Sender::None`] makes it immutable for ever.
    pub fn set_controller(&self, target: ProcessId, controller: Sender) {
        match controller {
            Sender::None => send_control(target, &[SET_CONTROLLER_TAG, 0], &[], &[]),
            Sender::Key(key) => send_control(target, &[SET_CONTROLLER_TAG, 1, 0], &key.0, &[]),
            Sender::Process(id) => send_control(target, &[SET_CONTROLLER_TAG, 1, 1], &id.0, &[]),
        }
    }

    /// Discards the memory and timers of `target`. Every later message to it fails.
    pub fn retire_process(&self, target: ProcessId) {
        send_control(target, &[RETIRE_TAG], &[], &[]);
    }

    /// Retires this process if the current handler succeeds. It needs no controller. The handler's
    /// messages, events and output stand. It fails in a query or an upgrade.
    pub fn retire_self(&self) {
        abi::retire();
    }
}

fn send_control(target: ProcessId, tags: &[u8], argument: &[u8], payload: &[u8]) {
    let body = [tags, argument, &(payload.len() as u32).to_le_bytes(), payload].concat();
    // SAFETY: the host only reads the two ranges, which are live for the call.
    unsafe { abi::control(&target.0, body.as_ptr(), body.len()) }
}
