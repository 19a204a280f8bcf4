//! `veract source`.

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use serde_json::json;
use veract_javascript::{Error, verify_source};
use veract_protocol::{Hash, ProcessId, Slot, hash_object};

use crate::connection::TimeoutArguments;
use crate::failure::{Classify, CommandResult, Failure};
use crate::module_file::read_module;
use crate::options::GlobalOptions;
use crate::output::escape_text;
use crate::output_file::write_directory;

const EXAMPLES: &str = "Examples:
  veract source $PROCESS
  veract source $PROCESS --slot 7 --out audited

The command builds the source again, and exits with 1 unless that gives the same module.";

/// Print the JavaScript or TypeScript of a process or module, after checking that it is its code
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// A process id, the hash of an uploaded module, or a .wasm file
    subject: String,
    /// Use the module that the process has after this slot [default: the last]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    slot: Option<Slot>,
    /// Write the files into this new or empty directory, instead of printing them
    #[arg(long, value_name = "DIRECTORY")]
    out: Option<PathBuf>,
    #[command(flatten)]
    timeout: TimeoutArguments,
}

pub fn run(
    Arguments { subject, slot, out, timeout }: Arguments,
    options: &GlobalOptions,
) -> CommandResult {
    let print = |module: &[u8]| print_source(module, out.as_deref(), options);
    if let Ok(process) = subject.parse::<ProcessId>() {
        return timeout.run_client(options, async |client| {
            let module = client.find_module(process, slot).await?;
            let module = module.with_context(|| format!("process {process} has no module"));
            print(&client.get_blob(module.or_invalid_input()?).await?)
        });
    }
    match subject.parse::<Hash>() {
        _ if slot.is_some() => Err(Failure::invalid_input(anyhow!("--slot needs a process id"))),
        Ok(hash) => {
            timeout.run_client(options, async |client| print(&client.get_blob(hash).await?))
        }
        Err(_) => print(&read_module(Path::new(""), &subject)?),
    }
}

fn print_source(
    module: &[u8],
    output_directory: Option<&Path>,
    options: &GlobalOptions,
) -> CommandResult {
    let program = verify_source(module).map_err(|error| match error {
        Error::NoSource => Failure::invalid_input(error),
        _ => Failure::check_failed(error),
    })?;
    if let Some(directory) = output_directory {
        let files = program.files.iter().map(|(path, text)| (path.as_str(), text));
        write_directory(directory, files)
            .with_context(|| format!("cannot write the source to {}", directory.display()))
            .or_invalid_input()?;
    }
    let hash = hash_object(module);
    let result = json!({ "module": hash, "entry": program.entry, "files": program.files });
    options.output.print_result(&result, || {
        let mut lines =
            vec![format!("module {hash} is the build of {}", escape_text(&program.entry))];
        for (path, text) in program.files.iter().filter(|_| output_directory.is_none()) {
            lines.push(format!("\n== {}", escape_text(path)));
            // The line numbers keep a file's text from imitating a heading.
            let format_line = |(number, line): (usize, &str)| {
                format!("{number:>4}  {}", escape_text(&line.replace('\t', "    ")))
            };
            lines.extend((1..).zip(text.lines()).map(format_line));
        }
        lines.join("\n")
    });
    Ok(())
}
