//! The text form of an interface, which resembles the JSON of its values.

use std::fmt::{Display, Formatter, Result};

use crate::{Description, Interface, Type};

impl Display for Interface {
    /// One line for each payload, and for each variant of a payload that is an enum.
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        let Description { init, message, output, query, answers, events, .. } = &self.0;
        let mut lines = Vec::new();
        for (role, value_type) in
            [("init", init), ("message", message), ("output", output), ("query", query)]
        {
            match value_type {
                Some(Type::Enum(variants)) => lines.extend(
                    variants.iter().map(|variant| format!("{role:<8} {}", format_variant(variant))),
                ),
                other => {
                    lines.extend(other.iter().map(|value_type| format!("{role:<8} {value_type}")))
                }
            }
        }
        for (role, types) in [("answer", answers), ("event", events)] {
            lines.extend(
                types
                    .iter()
                    .map(|(name, value_type)| format!("{role:<8} {name:?} is {value_type}")),
            );
        }
        formatter.write_str(&lines.join("\n"))
    }
}

impl Display for Type {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        match self {
            Self::Unit => write!(formatter, "null"),
            Self::Bytes => write!(formatter, "hex"),
            Self::FixedBytes(length) => write!(formatter, "hex({length} bytes)"),
            Self::Option(inner) => write!(formatter, "{inner} | null"),
            Self::List(item) => write!(formatter, "[{item}, ...]"),
            Self::Set(item) => write!(formatter, "set [{item}, ...]"),
            Self::Map(pair) => write!(formatter, "map [[{}, {}], ...]", pair[0], pair[1]),
            Self::Tuple(items) => {
                write!(formatter, "[{}]", join_items(items, ", ", Type::to_string))
            }
            Self::Struct(fields) => {
                write!(formatter, "{{{}}}", join_items(fields, ", ", format_member))
            }
            Self::Enum(variants) => {
                write!(formatter, "{}", join_items(variants, " | ", format_variant))
            }
            scalar => write!(formatter, "{}", format!("{scalar:?}").to_lowercase()),
        }
    }
}

fn format_member((name, member_type): &(String, Type)) -> String {
    format!("{name:?}: {member_type}")
}

fn format_variant(variant: &(String, Type)) -> String {
    match variant {
        (name, Type::Unit) => format!("{name:?}"),
        _ => format!("{{{}}}", format_member(variant)),
    }
}

fn join_items<T>(items: &[T], separator: &str, format_item: impl Fn(&T) -> String) -> String {
    items.iter().map(format_item).collect::<Vec<_>>().join(separator)
}
