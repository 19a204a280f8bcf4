//! The key of a command: a file, or a program that signs.

use std::io::{Read, Write};
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};
use futures::future::{BoxFuture, ready};
use veract_client::{Signer, SignerError};
use veract_protocol::{Hash, NetworkId, PublicKey, SecretKey, Signature};

use crate::failure::{Classify, CommandResult};

pub const SIGNER_COMMAND_HELP: &str = "Sign with this shell command instead of a key file. It gets the \
    argument `public-key` and writes 32 raw bytes, or gets `sign` and writes the 64 raw bytes of the \
    Ed25519 signature of its standard input";

pub enum SigningKey {
    File(SecretKey),
    Command { command: String, public_key: PublicKey },
}

impl SigningKey {
    pub fn from_command(command: &str) -> CommandResult<Self> {
        let public_key = run_signer(command, "public-key", &[]).map(PublicKey);
        let public_key = public_key.context("--signer-command failed").or_invalid_input()?;
        Ok(Self::Command { command: command.to_owned(), public_key })
    }

    pub fn public_key(&self) -> PublicKey {
        match self {
            Self::File(key) => key.public_key(),
            Self::Command { public_key, .. } => *public_key,
        }
    }

    pub fn sign_blocking(&self, network_id: NetworkId, digest: Hash) -> CommandResult<Signature> {
        Ok(futures::executor::block_on(self.sign_digest(network_id, digest))?)
    }
}

impl Signer for SigningKey {
    fn public_key(&self) -> PublicKey {
        self.public_key()
    }

    /// It blocks, so that the prompts of concurrent calls do not overlap.
    fn sign_bytes(&self, data: Vec<u8>) -> BoxFuture<'_, Result<Signature, SignerError>> {
        Box::pin(ready(match self {
            Self::File(key) => Ok(key.sign_bytes(&data)),
            Self::Command { command, .. } => {
                run_signer(command, "sign", &data).map(Signature).map_err(Into::into)
            }
        }))
    }
}

/// The program keeps standard error and the terminal, on which it may ask for a PIN.
fn run_signer<const LENGTH: usize>(
    command: &str,
    operation: &str,
    input: &[u8],
) -> anyhow::Result<[u8; LENGTH]> {
    ensure!(!command.trim().is_empty(), "the command is empty");
    let mut child = Command::new("sh")
        .args(["-c", &format!("{} {operation}", command.trim_end())])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()?;
    // The input fits the pipe. If the program ends without reading it, its exit status says more.
    _ = child.stdin.take().expect("it is piped").write_all(input);
    let mut output = Vec::new();
    child.stdout.take().expect("it is piped").take(LENGTH as u64 + 1).read_to_end(&mut output)?;
    let (status, length) = (child.wait()?, output.len());
    ensure!(
        length <= LENGTH,
        "`{operation}` wrote more than {LENGTH} bytes; expected raw bytes, not text"
    );
    ensure!(status.success(), "`{operation}` ended with {status}");
    output
        .try_into()
        .ok()
        .with_context(|| format!("`{operation}` wrote {length} bytes, expected {LENGTH}"))
}
