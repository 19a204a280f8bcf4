//! The key of a command: a file, or a program that signs.

use std::io::{self, ErrorKind, Read, Write};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::{BoxFuture, ready};
use veract_client::{Signer, SignerError};
use veract_protocol::{Hash, NetworkId, PublicKey, SecretKey, Signature};

use crate::failure::{Classify, CommandResult};

pub const SIGNER_COMMAND_HELP: &str = "Sign with this shell command instead of a key file. It gets the \
    argument `public-key` and writes 32 raw bytes, or gets `sign` and writes the 64 raw bytes of the \
    Ed25519 signature of its standard input";

const OUTPUT_POLL_INTERVAL: Duration = Duration::from_millis(1);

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
    let output = read_output(&mut child, LENGTH + 1)?;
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

/// Returns up to `max_length` bytes that `child` writes before it exits. An agent that it has started
/// may keep the pipe open for longer.
fn read_output(child: &mut Child, max_length: usize) -> io::Result<Vec<u8>> {
    let pipe = child.stdout.take().expect("it is piped");
    rustix::io::ioctl_fionbio(&pipe, true)?;
    let (mut pipe, mut output) = (pipe.take(max_length as u64), Vec::new());
    loop {
        let has_exited = child.try_wait()?.is_some();
        match pipe.read_to_end(&mut output) {
            Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error),
            Err(_) if !has_exited => std::thread::sleep(OUTPUT_POLL_INTERVAL),
            _ => return Ok(output),
        }
    }
}
