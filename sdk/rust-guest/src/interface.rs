//! Writes an interface description at compile time. Only `export_interface!` calls this.

pub use postcard_schema::Schema;
use postcard_schema::schema::{DataModelType, DataModelVariant, NamedType, NamedValue};

/// Stores the types of a process's payloads in its module, so that clients can accept and show JSON.
///
/// Each type derives `postcard_schema::Schema`, and the process encodes it with `postcard`. Every key
/// is optional, but they keep this order. `answers` maps variants of `query`, and `events` maps tags.
///
/// ```ignore
/// export_interface! {
///     init: Settings,
///     message: Command,
///     output: Receipt,
///     query: Question,
///     answers: { "Balance": u64 },
///     events: { "transfer": Transfer },
/// }
/// ```
#[macro_export]
macro_rules! export_interface {
    (
        $(init: $init:ty,)? $(message: $message:ty,)? $(output: $output:ty,)? $(query: $query:ty,)?
        $(answers: { $($variant:literal: $answer:ty),* $(,)? },)?
        $(events: { $($tag:literal: $event:ty),* $(,)? },)?
    ) => {
        const _: () = {
            use $crate::interface::{Description, Schema};
            const DESCRIPTION: Description = Description {
                payloads: &[
                    $(("init", <$init as Schema>::SCHEMA),)?
                    $(("message", <$message as Schema>::SCHEMA),)?
                    $(("output", <$output as Schema>::SCHEMA),)?
                    $(("query", <$query as Schema>::SCHEMA),)?
                ],
                answers: &[$($(($variant, <$answer as Schema>::SCHEMA)),*)?],
                events: &[$($(($tag, <$event as Schema>::SCHEMA)),*)?],
            };
            // A custom section is no part of the process's memory.
            #[cfg_attr(target_arch = "wasm32", unsafe(link_section = "veract:interface"))]
            #[allow(dead_code)]
            static SECTION: [u8; DESCRIPTION.count_bytes()] = DESCRIPTION.encode();
        };
    };
}

type NamedTypes = &'static [(&'static str, &'static NamedType)];

pub struct Description {
    pub payloads: NamedTypes,
    pub answers: NamedTypes,
    pub events: NamedTypes,
}

impl Description {
    pub const fn count_bytes(&self) -> usize {
        self.write::<0>().length
    }

    pub const fn encode<const LENGTH: usize>(&self) -> [u8; LENGTH] {
        self.write().bytes
    }

    const fn write<const LENGTH: usize>(&self) -> Writer<LENGTH> {
        let mut writer = Writer { bytes: [0; LENGTH], length: 0, version: 1 };
        writer.write_text("{\"answers\":{").write_members(self.answers);
        writer.write_text("},\"events\":{").write_members(self.events).write_text("}");
        writer.write_separator(self.payloads.len()).write_members(self.payloads);
        let version = writer.version;
        writer.write_text(",\"version\":").write_number(version).write_text("}");
        writer
    }
}

/// Writes JSON. It counts the bytes beyond `LENGTH`, and drops them.
struct Writer<const LENGTH: usize> {
    bytes: [u8; LENGTH],
    length: usize,
    /// The lowest version of the format that has every type written so far.
    version: usize,
}

/// A `for` loop over a slice, which constant functions lack.
macro_rules! for_each {
    ($index:ident, $item:ident in $items:expr => $body:expr) => {
        let mut $index = 0;
        while $index < $items.len() {
            let $item = $items[$index];
            $body;
            $index += 1;
        }
    };
}

impl<const LENGTH: usize> Writer<LENGTH> {
    const fn write_byte(&mut self, byte: u8) -> &mut Self {
        if self.length < LENGTH {
            self.bytes[self.length] = byte;
        }
        self.length += 1;
        self
    }

    const fn write_text(&mut self, text: &str) -> &mut Self {
        for_each!(index, byte in text.as_bytes() => self.write_byte(byte));
        self
    }

    const fn write_string(&mut self, text: &str) -> &mut Self {
        for_each!(index, byte in text.as_bytes() => assert!(
            byte >= b' ' && byte != b'"' && byte != b'\\',
            "a name in an interface has a quote, a backslash or a control character"
        ));
        self.write_byte(b'"').write_text(text).write_byte(b'"')
    }

    const fn write_number(&mut self, number: usize) -> &mut Self {
        if number >= 10 {
            self.write_number(number / 10);
        }
        self.write_byte(b'0' + (number % 10) as u8)
    }

    /// Writes a comma unless `count` is 0.
    const fn write_separator(&mut self, count: usize) -> &mut Self {
        if count > 0 { self.write_byte(b',') } else { self }
    }

    const fn require_version_2(&mut self) -> &mut Self {
        self.version = 2;
        self
    }

    const fn write_members(&mut self, members: NamedTypes) -> &mut Self {
        for_each!(index, member in members => {
            self.write_separator(index).write_string(member.0).write_byte(b':').write_type(member.1)
        });
        self
    }

    const fn write_type(&mut self, named: &NamedType) -> &mut Self {
        use DataModelType::*;
        match named.ty {
            Unit | UnitStruct => self.write_string("unit"),
            Bool => self.write_string("bool"),
            U8 => self.write_string("u8"),
            U16 => self.write_string("u16"),
            U32 | Usize => self.write_string("u32"),
            U64 => self.write_string("u64"),
            U128 => self.write_string("u128"),
            I8 => self.write_string("i8"),
            I16 => self.write_string("i16"),
            I32 | Isize => self.write_string("i32"),
            I64 => self.write_string("i64"),
            I128 => self.write_string("i128"),
            F32 => self.write_string("f32"),
            F64 => self.write_string("f64"),
            Char => self.require_version_2().write_string("char"),
            String => self.write_string("string"),
            Seq(item) if is_set(named.name) => {
                self.require_version_2().write_text("{\"set\":").write_type(item).write_byte(b'}')
            }
            ByteArray | Seq(NamedType { ty: U8, .. }) => self.write_string("bytes"),
            NewtypeStruct(inner) => self.write_type(inner),
            Option(inner) => self.write_text("{\"option\":").write_type(inner).write_byte(b'}'),
            Seq(item) => self.write_text("{\"list\":").write_type(item).write_byte(b'}'),
            Map { key, val } => {
                self.require_version_2().write_text("{\"map\":[").write_type(key);
                self.write_byte(b',').write_type(val).write_text("]}")
            }
            Tuple(items) if is_byte_array(items) => {
                self.write_text("{\"fixed_bytes\":").write_number(items.len()).write_byte(b'}')
            }
            Tuple(items) | TupleStruct(items) => self.write_tuple(items),
            Struct(fields) => self.write_struct(fields),
            Enum(variants) => {
                self.write_text("{\"enum\":[");
                for_each!(index, variant in variants => {
                    self.write_separator(index).write_byte(b'[').write_string(variant.name);
                    self.write_byte(b',').write_variant(variant.ty).write_byte(b']')
                });
                self.write_text("]}")
            }
            Schema => panic!("an interface cannot contain a schema"),
        }
    }

    const fn write_variant(&mut self, variant: &DataModelVariant) -> &mut Self {
        match variant {
            DataModelVariant::UnitVariant => self.write_string("unit"),
            DataModelVariant::NewtypeVariant(inner) => self.write_type(inner),
            DataModelVariant::TupleVariant(items) => self.write_tuple(items),
            DataModelVariant::StructVariant(fields) => self.write_struct(fields),
        }
    }

    const fn write_tuple(&mut self, items: &[&NamedType]) -> &mut Self {
        self.write_text("{\"tuple\":[");
        for_each!(index, item in items => self.write_separator(index).write_type(item));
        self.write_text("]}")
    }

    const fn write_struct(&mut self, fields: &[&NamedValue]) -> &mut Self {
        self.write_text("{\"struct\":[");
        for_each!(index, field in fields => {
            self.write_separator(index).write_byte(b'[').write_string(field.name);
            self.write_byte(b',').write_type(field.ty).write_byte(b']')
        });
        self.write_text("]}")
    }
}

/// Serde's data model has no sets, so only a name such as `BTreeSet<K>` tells one from a list.
const fn is_set(type_name: &str) -> bool {
    matches!(type_name.as_bytes(), [.., b'S', b'e', b't', b'<', _, b'>'])
}

const fn is_byte_array(items: &[&NamedType]) -> bool {
    for_each!(index, item in items => if !matches!(item.ty, DataModelType::U8) {
        return false;
    });
    !items.is_empty()
}

macro_rules! describe_ids {
    ($($name:ident: $length:literal),*) => {$(
        impl Schema for crate::$name {
            const SCHEMA: &'static NamedType = <[u8; $length]>::SCHEMA;
        }
    )*};
}

describe_ids!(ProcessId: 24, PublicKey: 32, ModuleHash: 32, TimerId: 16);

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Schema)]
    #[allow(dead_code)]
    enum Question {
        All,
        One(crate::ProcessId),
        Range(u8, Option<i64>),
        Initials(std::collections::BTreeSet<char>),
        Search { words: Vec<String>, index: std::collections::BTreeMap<u32, Vec<u8>> },
    }

    #[test]
    fn description_is_json_of_the_derived_types() {
        const DESCRIPTION: Description = Description {
            payloads: &[("init", <()>::SCHEMA), ("query", Question::SCHEMA)],
            answers: &[("All", bool::SCHEMA), ("One", f64::SCHEMA)],
            events: &[],
        };
        let expected = concat!(
            r#"{"answers":{"All":"bool","One":"f64"},"events":{},"init":"unit","query":{"enum":["#,
            r#"["All","unit"],["One",{"fixed_bytes":24}],["Range",{"tuple":["u8",{"option":"i64"}]}],"#,
            r#"["Initials",{"set":"char"}],"#,
            r#"["Search",{"struct":[["words",{"list":"string"}],["index",{"map":["u32","bytes"]}]]}]]},"version":2}"#,
        );
        assert_eq!(
            str::from_utf8(&DESCRIPTION.encode::<{ DESCRIPTION.count_bytes() }>()),
            Ok(expected)
        );
    }
}
