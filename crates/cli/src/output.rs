//! Standard output and standard error.
//!
//! Payloads, guest output and peers' error messages are untrusted, so everything printed here has
//! its terminal control characters escaped.

use std::fmt::{Display, Write as _};
use std::io::{self, Write};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use serde::Serialize;

use crate::failure::{Failure, FailureKind};

/// Whether standard output already holds a JSON value, which a failure must not add to.
static HAS_PRINTED_JSON: AtomicBool = AtomicBool::new(false);

/// What the command has already done, which its caller must learn even if standard output fails.
static OUTPUT_FAILURE_NOTE: OnceLock<String> = OnceLock::new();

/// The exit code that a shell reports for a process ended by SIGPIPE.
const BROKEN_PIPE_EXIT_CODE: i32 = 141;

#[derive(clap::Args, Clone, Copy, Debug)]
pub struct Output {
    /// Print one JSON value (JSON Lines for streams); progress goes to standard error
    #[arg(long, global = true)]
    pub json: bool,
}

impl Output {
    /// Prints `value` as one line of JSON under `--json`, and the result of `format_text` otherwise.
    pub fn print_result<T: Serialize>(self, value: &T, format_text: impl FnOnce() -> String) {
        if self.json {
            print_json(value);
        } else {
            self.print_text(format_text());
        }
    }

    /// Like [`Self::print_result`] for each of one or more `items`, in one write.
    pub fn print_lines<I, T: Serialize>(
        self,
        items: &[I],
        to_value: impl Fn(&I) -> T,
        format_text: impl Fn(&I) -> String,
    ) {
        let format_line = |item| {
            if self.json { encode_json(&to_value(item)) } else { escape_text(&format_text(item)) }
        };
        HAS_PRINTED_JSON.fetch_or(self.json, Ordering::Relaxed);
        write_stdout(&items.iter().map(format_line).collect::<Vec<_>>().join("\n"));
    }

    /// Prints lines for a human: to standard output, or to standard error under `--json`.
    pub fn print_text(self, text: impl Display) {
        if self.json {
            self.print_progress(text);
        } else {
            write_stdout(&escape_lines(&text.to_string()));
        }
    }

    /// Prints lines to standard error.
    pub fn print_progress(self, text: impl Display) {
        // A closed standard error must not fail the command.
        let _ = writeln!(io::stderr(), "{}", escape_lines(&text.to_string()));
    }

    /// Prints `failure` to standard error, and as the JSON value if the command printed none.
    pub fn print_failure(self, failure: &Failure) {
        let message = format!("{:#}", failure.error);
        self.print_progress(format_args!("error: {message}"));
        if self.json && !HAS_PRINTED_JSON.load(Ordering::Relaxed) {
            print_json(&serde_json::json!({ "error": message, "kind": failure.kind }));
        }
    }
}

/// Escapes control characters, line breaks included, so that `text` occupies part of one line.
pub fn escape_text(text: &str) -> String {
    escape_characters(text, is_terminal_control)
}

/// Like [`escape_text`], and also escapes the characters that are invisible or look like a space.
pub fn escape_invisible_text(text: &str) -> String {
    escape_characters(text, |character| is_terminal_control(character) || is_invisible(character))
}

fn escape_characters(text: &str, is_escaped: impl Fn(char) -> bool) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if is_escaped(character) {
            escaped.extend(character.escape_default());
        } else {
            escaped.push(character);
        }
    }
    escaped
}

/// Formats `rows` as left-aligned columns under `header`.
pub fn format_table<const N: usize>(header: [&str; N], rows: &[[String; N]]) -> String {
    let mut lines = vec![header.map(str::to_owned)];
    lines.extend(rows.iter().map(|row| row.each_ref().map(|cell| escape_text(cell))));
    let widths: [usize; N] = std::array::from_fn(|column| {
        lines.iter().map(|line| line[column].chars().count()).max().unwrap_or(0)
    });
    let format_line = |line: &[String; N]| {
        let cells = line.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}"));
        cells.collect::<Vec<_>>().join("  ").trim_end().to_owned()
    };
    lines.iter().map(format_line).collect::<Vec<_>>().join("\n")
}

fn escape_lines(text: &str) -> String {
    text.split('\n').map(escape_text).collect::<Vec<_>>().join("\n")
}

/// C0 and C1 controls, line separators and bidirectional controls.
fn is_terminal_control(character: char) -> bool {
    character.is_control()
        || matches!(character, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// Unicode's default-ignorable code points, and blanks other than the space.
fn is_invisible(character: char) -> bool {
    (character.is_whitespace() && character != ' ')
        || matches!(character, '\u{ad}' | '\u{34f}' | '\u{115f}' | '\u{1160}' | '\u{17b4}' | '\u{17b5}'
            | '\u{180b}'..='\u{180f}' | '\u{200b}'..='\u{200f}' | '\u{2060}'..='\u{206f}' | '\u{2800}'
            | '\u{3164}' | '\u{fe00}'..='\u{fe0f}' | '\u{feff}' | '\u{ffa0}' | '\u{fff0}'..='\u{fffb}'
            | '\u{1bca0}'..='\u{1bca3}' | '\u{1d173}'..='\u{1d17a}' | '\u{e0000}'..='\u{e0fff}')
}

fn print_json<T: Serialize>(value: &T) {
    HAS_PRINTED_JSON.store(true, Ordering::Relaxed);
    write_stdout(&encode_json(value));
}

/// Encodes `value` on one line. `serde_json` escapes only C0 controls; this escapes the others too.
fn encode_json<T: Serialize>(value: &T) -> String {
    let json = serde_json::to_string(value).expect("command results have string keys");
    if json.bytes().all(|byte| byte < 0x7f) {
        return json;
    }
    json.chars().fold(String::with_capacity(json.len()), |mut escaped, character| {
        if is_terminal_control(character) {
            let _ = write!(escaped, "\\u{:04x}", u32::from(character));
        } else {
            escaped.push(character);
        }
        escaped
    })
}

/// Sets the text that goes to standard error if a later write to standard output fails.
pub fn set_output_failure_note(note: String) {
    _ = OUTPUT_FAILURE_NOTE.set(note);
}

/// Writes one line, and exits if it cannot: quietly when the reader closed the pipe, unless there is a note.
fn write_stdout(line: &str) {
    let Err(error) = writeln!(io::stdout(), "{line}") else { return };
    let is_closed = error.kind() == io::ErrorKind::BrokenPipe;
    let note = OUTPUT_FAILURE_NOTE.get().map(|note| format!("; {note}")).unwrap_or_default();
    if !is_closed || !note.is_empty() {
        let _ = writeln!(io::stderr(), "error: cannot write to standard output: {error}{note}");
    }
    std::process::exit(if is_closed {
        BROKEN_PIPE_EXIT_CODE
    } else {
        FailureKind::Unavailable as i32
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const UNTRUSTED_TEXT: &str = "a\u{1b}[2J\u{9b}\u{202e}\né";

    #[test]
    fn text_has_no_terminal_controls() {
        assert_eq!(escape_text(UNTRUSTED_TEXT), r"a\u{1b}[2J\u{9b}\u{202e}\né");
    }

    #[test]
    fn json_has_no_terminal_controls_and_round_trips() {
        let json = encode_json(&UNTRUSTED_TEXT);
        assert!(!json.chars().any(is_terminal_control));
        assert_eq!(serde_json::from_str::<String>(&json).unwrap(), UNTRUSTED_TEXT);
    }

    #[test]
    fn table_columns_align() {
        let rows = [["storage-0".to_owned(), "yes".to_owned()]];
        assert_eq!(format_table(["NAME", "READY"], &rows), "NAME       READY\nstorage-0  yes");
    }
}
