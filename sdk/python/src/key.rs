//! Secret keys, and signers that Python implements.

use std::path::PathBuf;
use std::sync::Arc;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use pyo3::prelude::*;
use tokio::sync::oneshot;
use veract_client::{Signer, SignerError};
use veract_protocol::{PublicKey, Signature};

use crate::call::Emitter;
use crate::failure::{Failure, Result};
use crate::input::Parsed;
use crate::thread_exit::FilePath;
use crate::value::Value;

/// An Ed25519 key in memory.
#[pyclass(frozen, module = "veract")]
pub struct SecretKey(pub veract_protocol::SecretKey);

#[pymethods]
impl SecretKey {
    #[staticmethod]
    fn generate() -> Self {
        Self(veract_protocol::SecretKey::generate())
    }

    /// Derives the key from its 32-byte seed.
    #[staticmethod]
    fn from_seed(seed: &[u8]) -> Result<Self> {
        let seed = seed.try_into().map_err(|_| {
            Failure::invalid_input(format!("seed has {} bytes, expected 32", seed.len()))
        })?;
        Ok(Self(veract_protocol::SecretKey::from_seed(seed)))
    }

    /// Reads a file of `veract key generate`.
    #[staticmethod]
    fn read(path: FilePath) -> Result<Self> {
        veract_config::read_key_file(&path.0).map(Self).map_err(Failure::invalid_input)
    }

    /// Returns the command line's key: VERACT_KEY, or else ~/.veract/client.key, which it creates.
    #[staticmethod]
    fn read_default() -> Result<Self> {
        let path = std::env::var_os("VERACT_KEY").map(PathBuf::from);
        veract_config::read_client_key(path.as_deref()).map(Self).map_err(Failure::invalid_input)
    }

    /// Writes a new key file, which only its owner can read.
    fn write(&self, path: FilePath) -> Result<()> {
        veract_config::create_key_file(&path.0, &self.0).map_err(Failure::invalid_input)
    }

    #[getter]
    fn public_key(&self) -> String {
        self.0.public_key().to_string()
    }

    /// Returns the Ed25519 signature of `data`.
    fn sign(&self, data: &[u8]) -> [u8; 64] {
        self.0.sign_bytes(data).0
    }

    fn __repr__(&self) -> String {
        format!("SecretKey(public_key='{}')", self.0.public_key())
    }
}

/// A value of a call that needs a signature. The call continues after `respond`.
#[pyclass(frozen, module = "veract._native")]
pub struct SignatureRequest {
    #[pyo3(get)]
    data: Vec<u8>,
    #[pyo3(get)]
    public_key: String,
    response: Mutex<Option<oneshot::Sender<Vec<u8>>>>,
}

#[pymethods]
impl SignatureRequest {
    fn respond(&self, signature: &[u8]) {
        self.response.lock().take().map(|response| response.send(signature.to_vec()));
    }
}

/// A [`SecretKey`], or the public key of a signer.
pub enum Key {
    Secret(veract_protocol::SecretKey),
    External(PublicKey),
}

impl FromPyObject<'_, '_> for Key {
    type Error = PyErr;

    fn extract(object: Borrowed<'_, '_, PyAny>) -> PyResult<Self> {
        if let Ok(key) = object.cast::<SecretKey>() {
            return Ok(Self::Secret(key.get().0.clone()));
        }
        Ok(Self::External(object.extract::<Parsed<_>>()?.0))
    }
}

impl Key {
    pub fn into_signer(self, emitter: Emitter) -> Arc<dyn Signer> {
        match self {
            Self::Secret(key) => Arc::new(key),
            Self::External(public_key) => Arc::new(ExternalSigner { public_key, emitter }),
        }
    }
}

/// Has the caller's own thread or event loop sign.
struct ExternalSigner {
    public_key: PublicKey,
    emitter: Emitter,
}

impl Signer for ExternalSigner {
    fn public_key(&self) -> PublicKey {
        self.public_key
    }

    fn sign_bytes(
        &self,
        data: Vec<u8>,
    ) -> BoxFuture<'_, std::result::Result<Signature, SignerError>> {
        Box::pin(async {
            let (sender, receiver) = oneshot::channel();
            let (public_key, response) = (self.public_key.to_string(), Mutex::new(Some(sender)));
            let request = SignatureRequest { data, public_key, response };
            self.emitter.emit_value(Value::from_object(request)).await;
            let signature = receiver.await?.try_into().map_err(|bytes: Vec<u8>| {
                format!("the signature has {} bytes, expected 64", bytes.len())
            })?;
            Ok(Signature(signature))
        })
    }
}
