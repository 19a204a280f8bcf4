//! Why a program has no module, or a module no verified source, or an upgrade is refused.

use std::io;
use std::path::PathBuf;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot read source file {}: {cause}", path.display())]
    Read { path: PathBuf, cause: io::Error },
    /// `location` is `PATH:LINE:COLUMN`.
    #[error("{location}: {message}")]
    Syntax { location: String, message: String },
    /// The top-level code threw. The text has its stack.
    #[error("{0}")]
    Evaluation(String),
    #[error("{subject} is above the size limit of {max_bytes} bytes")]
    TooLarge { subject: &'static str, max_bytes: usize },
    #[error("the module was not built from JavaScript or TypeScript, so it contains no source")]
    NoSource,
    #[error("the module's source section is invalid: {0}")]
    InvalidSection(String),
    #[error(
        "the module was built by release {release}, whose engine differs from this binary's: check it with that release"
    )]
    OtherEngine { release: String },
    #[error(
        "the module differs from the one that its source builds, so that source is not its code"
    )]
    Mismatch,
    #[error("the upgrade could lose state, because {0}")]
    StateLoss(String),
}

pub type Result<T> = std::result::Result<T, Error>;

impl Error {
    /// Returns an error at the byte `offset` of the file `path`.
    pub(crate) fn from_offset(
        path: &str,
        text: &str,
        offset: usize,
        message: impl ToString,
    ) -> Self {
        let prefix = &text[..text.floor_char_boundary(offset)];
        let (line, line_prefix) = prefix.split('\n').enumerate().last().unwrap_or_default();
        let location = format!("{path}:{}:{}", line + 1, line_prefix.chars().count() + 1);
        Self::Syntax { location, message: message.to_string() }
    }
}
