//! Binary values in JSON and in the OpenAPI document.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use borsh::BorshSerialize;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;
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
            .map_err(|error| serde::de::Error::custom(format!("invalid base64: {error}")))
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
