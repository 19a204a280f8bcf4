//! `veract key`.

use std::path::PathBuf;

use serde_json::json;
use veract_config::{create_key_file, read_key_file};
use veract_protocol::SecretKey;

use crate::failure::CommandResult;
use crate::options::GlobalOptions;

/// Generate and inspect Ed25519 key files
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write a new secret key to a private file, and print its public key
    Generate {
        /// File to create; an existing one is never overwritten
        #[arg(long, value_name = "FILE", default_value = "veract.key")]
        out: PathBuf,
    },
    /// Print the public key of a key file
    Show {
        /// Key file
        file: PathBuf,
    },
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> CommandResult {
    let file = match arguments.command {
        Command::Generate { out } => {
            create_key_file(&out, &SecretKey::generate())?;
            options
                .output
                .print_progress(format_args!("Wrote the secret key to {}", out.display()));
            out
        }
        Command::Show { file } => file,
    };
    let public_key = read_key_file(&file)?.public_key();
    let result = json!({ "public_key": public_key, "key_file": file.to_string_lossy() });
    options.output.print_result(&result, || public_key.to_string());
    Ok(())
}
