//! The error type of handlers.

use std::fmt;

/// The return type of handlers.
pub type Result<T = (), E = Error> = std::result::Result<T, E>;

/// The text of a trap. Any [`fmt::Display`] value converts into it, so `?` works on all errors.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Error(String);

impl Error {
    /// The text that appears in the result.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl<E: fmt::Display> From<E> for Error {
    #[cold]
    fn from(error: E) -> Self {
        Self(error.to_string())
    }
}

/// Returns an [`Error`] with a formatted message.
#[macro_export]
macro_rules! bail {
    ($($format:tt)+) => {
        return ::core::result::Result::Err($crate::Error::from(::core::format_args!($($format)+)))
    };
}

/// Returns an [`Error`] with a formatted message unless the condition holds.
#[macro_export]
macro_rules! ensure {
    ($condition:expr, $($format:tt)+) => {
        if !$condition {
            $crate::bail!($($format)+);
        }
    };
}
