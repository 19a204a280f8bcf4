//! Applies [`check_local_path`] to every path argument of every command.

use std::any::TypeId;
use std::path::PathBuf;

use clap::builder::{PathBufValueParser, TypedValueParser};
use clap::{Arg, Command};
use veract_config::check_local_path;

/// The ids of the arguments that read standard input for `-`.
const STREAM_ARGUMENT_IDS: [&str; 2] = ["data_file", "file"];

pub fn restrict_path_arguments(command: Command) -> Command {
    command.mut_args(restrict_argument).mut_subcommands(restrict_path_arguments)
}

fn restrict_argument(argument: Arg) -> Arg {
    if argument.get_value_parser().type_id() != TypeId::of::<PathBuf>() {
        return argument;
    }
    let accepts_stream = STREAM_ARGUMENT_IDS.contains(&argument.get_id().as_str());
    argument.value_parser(PathBufValueParser::new().try_map(move |path| {
        match accepts_stream && path.as_os_str() == "-" {
            true => Ok(path),
            false => check_local_path(&path).map(|()| path),
        }
    }))
}
