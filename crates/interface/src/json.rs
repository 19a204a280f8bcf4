//! JSON as it was typed. A parsed `Value` has rounded its numbers and dropped its repeated keys.

use std::fmt;
use std::str::FromStr;

use serde::Deserialize;
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

/// The only member of the object with which a binding passes a value of its own type for bytes. The
/// member is hexadecimal. Unlike a plain string, no type but `bytes` and `fixed_bytes` accepts it.
pub const BYTES_MEMBER_NAME: &str = "\0bytes";

/// Text that has the syntax of JSON.
#[derive(Clone, Debug)]
pub struct JsonText(Box<RawValue>);

impl FromStr for JsonText {
    type Err = serde_json::Error;

    fn from_str(text: &str) -> serde_json::Result<Self> {
        serde_json::from_str(text).map(Self)
    }
}

impl JsonText {
    pub fn as_str(&self) -> &str {
        self.0.get()
    }

    pub(crate) fn get_root(&self) -> Json<'_> {
        Json(&self.0)
    }
}

/// One value of a [`JsonText`].
#[derive(Clone, Copy, Deserialize)]
#[serde(transparent)]
pub(crate) struct Json<'a>(#[serde(borrow)] &'a RawValue);

impl<'a> Json<'a> {
    pub const NULL: Self = Self(RawValue::NULL);

    pub fn get_text(self) -> &'a str {
        self.0.get()
    }

    pub fn is_null(self) -> bool {
        self.get_text() == "null"
    }

    pub fn parse<T: Deserialize<'a>>(self) -> Option<T> {
        T::deserialize(self.0).ok()
    }

    /// Returns the hexadecimal string in an object of [`BYTES_MEMBER_NAME`].
    pub fn find_tagged_bytes(self) -> Option<Self> {
        let members = self.get_text().starts_with(r#"{"\u0000"#).then(|| self.list_members())??;
        matches!(&members[..], [(name, _)] if name == BYTES_MEMBER_NAME).then(|| members[0].1)
    }

    pub fn list_items(self) -> Option<Vec<Self>> {
        self.parse()
    }

    /// Returns every member of an object, also those that repeat a name.
    pub fn list_members(self) -> Option<Vec<(String, Self)>> {
        self.0.deserialize_map(MemberCollector).ok()
    }
}

struct MemberCollector;

impl<'a> Visitor<'a> for MemberCollector {
    type Value = Vec<(String, Json<'a>)>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'a>>(self, mut members: A) -> Result<Self::Value, A::Error> {
        std::iter::from_fn(|| members.next_entry().transpose()).collect()
    }
}
