//! `veract._native`, the private module of the Python package. `python/veract` adds the public names,
//! the default arguments and the types of results.
#![cfg(feature = "extension")]

mod call;
mod client;
mod failure;
mod feed;
mod input;
mod interface;
mod key;
mod message;
mod records;
mod stream;
mod thread_exit;
mod trap_handlers;
mod value;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    const BYTES_MEMBER_NAME: &str = veract_interface::BYTES_MEMBER_NAME;

    #[pymodule_export]
    use crate::{
        call::{Call, Notifier},
        client::Client,
        interface::Interface,
        key::{SecretKey, SignatureRequest},
        message::SignedMessage,
        stream::StreamInput,
    };
}
