//! Binary values in JSON and in the OpenAPI document.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use borsh::BorshSerialize;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;
use veract_protocol::limits::{MAX_BATCH_ITEMS, check_limit};
use veract_protocol::{Bytes, encode};

/// Bytes in standard base64 with padding.
#[derive(Clone, Debug, ToSchema)]
#[schema(value_type = String, format = Byte)]
pub struct Base64(pub Bytes);

impl Base64 {
    /// Returns the canonical encoding of `value`.
    pub(crate) fn encode(value: &impl BorshSerialize) -> Self {
        Self(encode(value).into())
    }
}

impl Serialize for Base64 {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&STANDARD.encode(&self.0))
    }
}

impl<'de> Deserialize<'de> for Base64 {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = STANDARD.decode(String::deserialize(deserializer)?);
        bytes
            .map(|bytes| Self(bytes.into()))
            .map_err(|error| Error::custom(format!("invalid base64: {error}")))
    }
}

/// Stops at the first item above the limit, because short items decode to many times their size.
pub(crate) fn deserialize_batch<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<Base64>, D::Error> {
    deserializer.deserialize_seq(BatchVisitor)
}

struct BatchVisitor;

impl<'de> Visitor<'de> for BatchVisitor {
    type Value = Vec<Base64>;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("an array of base64 strings")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Self::Value, A::Error> {
        let mut items = Vec::new();
        while let Some(item) = sequence.next_element()? {
            items.push(item);
            check_limit("message count", items.len(), MAX_BATCH_ITEMS).map_err(Error::custom)?;
        }
        Ok(items)
    }
}

/// A body of raw bytes.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
pub(crate) struct Binary(pub Bytes);

impl axum::response::IntoResponse for Binary {
    fn into_response(self) -> axum::response::Response {
        self.0.into_response()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batch_is_refused_before_its_end_is_parsed() {
        let parse_batch = |item_count, suffix: &str| {
            let text = format!("[{}{suffix}", vec![r#""""#; item_count].join(","));
            deserialize_batch(&mut serde_json::Deserializer::from_str(&text))
        };
        assert_eq!(parse_batch(MAX_BATCH_ITEMS, "]").unwrap().len(), MAX_BATCH_ITEMS);
        let error = parse_batch(MAX_BATCH_ITEMS + 1, ",invalid").unwrap_err();
        assert!(error.to_string().contains("above the limit of 4096"), "{error}");
    }
}
