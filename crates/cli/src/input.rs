//! Payloads and keys from the command line.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use veract_protocol::limits::MAX_PAYLOAD_BYTES;
use veract_protocol::{Bytes, ProcessId, Slot};

use crate::failure::{Classify, CommandResult, Failure};
use crate::json_payload::PayloadInput;
use crate::output_file::protect_input;
use crate::signing_key::{SIGNER_COMMAND_HELP, SigningKey};

/// JSON spells a payload out, and may be indented.
const MAX_JSON_BYTES: usize = 16 * MAX_PAYLOAD_BYTES;

#[derive(clap::Args)]
pub struct StateArguments {
    /// Id of the process
    pub process: ProcessId,
    /// Use the state after this slot [default: the last]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    pub slot: Option<Slot>,
}

#[derive(clap::Args)]
#[group(multiple = false)]
pub struct PayloadArguments {
    /// Payload as text [default: empty]
    #[arg(long, value_name = "TEXT", allow_negative_numbers = true)]
    data: Option<String>,
    /// Payload in hexadecimal
    #[arg(long, value_name = "HEX")]
    data_hex: Option<String>,
    /// Payload as JSON, for a module with an interface description; @FILE reads it, and @- standard input
    #[arg(long, value_name = "JSON", allow_negative_numbers = true)]
    data_json: Option<String>,
    /// Payload from a file; `-` is standard input
    #[arg(long, value_name = "FILE")]
    data_file: Option<PathBuf>,
}

impl PayloadArguments {
    pub fn read_input(&self) -> CommandResult<PayloadInput> {
        let Some(text) = &self.data_json else {
            return self.read_payload().map(PayloadInput::Bytes);
        };
        let file = text
            .strip_prefix('@')
            .map(|path| read_limited_file(Path::new(path), "JSON", MAX_JSON_BYTES));
        let file = file.transpose()?;
        let text = match &file {
            Some(bytes) => {
                str::from_utf8(bytes).context("the JSON file is not UTF-8").or_invalid_input()?
            }
            None => text,
        };
        let value = text
            .trim_start_matches('\u{feff}')
            .parse()
            .context("--data-json is not JSON; a string needs double quotes");
        value.map(PayloadInput::Json).or_invalid_input()
    }

    /// Reads a payload that no interface describes.
    pub fn read_payload(&self) -> CommandResult<Bytes> {
        if self.data_json.is_some() {
            return Err(anyhow::anyhow!("this payload has no type, so --data-json does not apply"))
                .or_invalid_input();
        }
        if let Some(path) = &self.data_file {
            return read_limited_file(path, "payload", MAX_PAYLOAD_BYTES);
        }
        let Some(digits) = &self.data_hex else {
            return Ok(self.data.clone().unwrap_or_default().into());
        };
        hex::decode(digits)
            .map(Bytes::from)
            .context("--data-hex is not hexadecimal")
            .or_invalid_input()
    }
}

/// Reads the `description` file at `path`, or standard input for `-`, and stops past `max_bytes`.
pub fn read_limited_file(path: &Path, description: &str, max_bytes: usize) -> CommandResult<Bytes> {
    let mut bytes = Vec::new();
    let mut read_prefix =
        |reader: &mut dyn Read| reader.take(max_bytes as u64 + 1).read_to_end(&mut bytes);
    let result = if path == "-" {
        protect_input(io::stdin());
        read_prefix(&mut io::stdin())
    } else {
        File::open(path)
            .inspect(|file| protect_input(file))
            .and_then(|mut file| read_prefix(&mut file))
    };
    let path = path.display();
    if result
        .with_context(|| format!("cannot read {description} file {path}"))
        .or_invalid_input()?
        > max_bytes
    {
        return Err(Failure::invalid_input(anyhow!(
            "{description} file {path} is above the size limit of {max_bytes} bytes"
        )));
    }
    Ok(bytes.into())
}

#[derive(clap::Args)]
pub struct KeyArguments {
    /// Key file of the sender [default: $VERACT_KEY, or ~/.veract/client.key, created on first use]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    #[arg(long, value_name = "COMMAND", conflicts_with = "key", help = SIGNER_COMMAND_HELP)]
    signer_command: Option<String>,
}

impl KeyArguments {
    pub fn read_key(&self) -> CommandResult<SigningKey> {
        if let Some(command) = &self.signer_command {
            return SigningKey::from_command(command);
        }
        // With clap's `env`, the variable would conflict with `--signer-command` too.
        let path = self.key.clone().or_else(|| std::env::var_os("VERACT_KEY").map(PathBuf::from));
        veract_config::read_client_key(path.as_deref()).map(SigningKey::File).or_invalid_input()
    }
}
