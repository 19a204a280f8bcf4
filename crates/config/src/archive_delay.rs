//! The setting `archive_delay_seconds`.

use std::str::FromStr;

use serde::{Deserialize, Serialize};

const NEVER: &str = "never";

/// The time for which a storage node keeps its own copy of a block that is in the archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "toml::Value", into = "toml::Value")]
pub enum ArchiveDelay {
    Seconds(u32),
    /// The node keeps full copies.
    Never,
}

impl ArchiveDelay {
    pub fn to_seconds(self) -> Option<u32> {
        match self {
            Self::Seconds(seconds) => Some(seconds),
            Self::Never => None,
        }
    }
}

impl Default for ArchiveDelay {
    fn default() -> Self {
        Self::Seconds(3_600)
    }
}

impl FromStr for ArchiveDelay {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            NEVER => Ok(Self::Never),
            _ => text.parse().map(Self::Seconds).map_err(|_| {
                format!(
                    "the archive delay is {text}; expected 0 to {} seconds, or \"{NEVER}\"",
                    u32::MAX
                )
            }),
        }
    }
}

impl TryFrom<toml::Value> for ArchiveDelay {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        value.as_str().map_or_else(|| value.to_string().parse(), str::parse)
    }
}

impl From<ArchiveDelay> for toml::Value {
    fn from(delay: ArchiveDelay) -> Self {
        delay.to_seconds().map_or(NEVER.into(), Self::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Settings;

    #[test]
    fn setting_is_a_number_of_seconds_or_never() {
        let parse_settings =
            |value| toml::from_str::<Settings>(&format!("archive_delay_seconds = {value}"));
        for (value, expected) in [("0", Some(0)), ("90", Some(90)), ("\"never\"", None)] {
            let settings = parse_settings(value).unwrap();
            assert_eq!(
                settings.archive_delay_seconds.map(ArchiveDelay::to_seconds),
                Some(expected)
            );
            assert_eq!(
                toml::to_string(&settings).unwrap(),
                format!("archive_delay_seconds = {value}\n")
            );
        }
        for value in ["-1", "1.5", "4294967296", "false", "\"off\""] {
            assert!(
                parse_settings(value).unwrap_err().to_string().contains("or \"never\""),
                "{value}"
            );
        }
        assert_eq!(ArchiveDelay::default().to_seconds(), Some(3_600));
    }
}
