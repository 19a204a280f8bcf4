//! Whether programs that were written for one interface still work with another.
//!
//! Postcard encodes positions and not names, so a changed type can give old bytes a new meaning.

use crate::{Description, Interface, Type, escape_line_breaks};

/// Further differences are counted in the text of an error, and not named.
const MAX_NAMED_DIFFERENCES: usize = 8;

/// An upgrade after which old senders or readers would be misunderstood or refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the new module's interface is incompatible with the current one: {}", escape_line_breaks(&self.format_differences()))]
pub struct IncompatibleUpgrade {
    /// Each starts with its path, such as `message.Bid.amount`.
    pub differences: Vec<String>,
}

impl IncompatibleUpgrade {
    fn format_differences(&self) -> String {
        match self.differences.split_at_checked(MAX_NAMED_DIFFERENCES) {
            Some((named, others @ [_, ..])) => {
                format!("{}; and {} more", named.join("; "), others.len())
            }
            _ => self.differences.join("; "),
        }
    }
}

/// Refuses an upgrade from `old` to `new` unless every payload that `old` describes keeps its meaning.
pub fn check_upgrade(
    old: Option<&Interface>,
    new: Option<&Interface>,
) -> Result<(), IncompatibleUpgrade> {
    let new_payloads = new.map_or_else(Vec::new, |new| list_payloads(&new.0));
    let new_types: std::collections::BTreeMap<_, _> = new_payloads.into_iter().collect();
    let mut differences = Vec::new();
    for (path, old_type) in old.map_or_else(Vec::new, |old| list_payloads(&old.0)) {
        let is_input = matches!(&path[..], "message" | "query");
        let mut comparison = Comparison { is_input, differences: &mut differences };
        match new_types.get(&path) {
            Some(new_type) => comparison.compare_types(&path, old_type, new_type),
            None => differences.push(format!("{path}: the new module does not describe it")),
        }
    }
    if differences.is_empty() { Ok(()) } else { Err(IncompatibleUpgrade { differences }) }
}

/// Omits `init`, which an upgraded process never receives.
fn list_payloads(description: &Description) -> Vec<(String, &Type)> {
    let Description { message, output, query, answers, events, .. } = description;
    let roles = [("message", message), ("output", output), ("query", query)].into_iter();
    let roles =
        roles.filter_map(|(role, value_type)| Some((role.to_owned(), value_type.as_ref()?)));
    let named = [("answers", answers), ("events", events)].into_iter().flat_map(|(role, types)| {
        types.iter().map(move |(name, value_type)| (format!("{role}.{name}"), value_type))
    });
    roles.chain(named).collect()
}

struct Comparison<'a> {
    /// Whether the process reads the payload. Only then may an integer become wider.
    is_input: bool,
    differences: &'a mut Vec<String>,
}

impl Comparison<'_> {
    fn compare_types(&mut self, path: &str, old: &Type, new: &Type) {
        let (writer, reader) = if self.is_input { (old, new) } else { (new, old) };
        if is_more_restricted(reader, writer) {
            return self.add_type_difference(path, old, new);
        }
        match (&convert_to_version_1(old), &convert_to_version_1(new)) {
            (Type::Option(old), Type::Option(new)) | (Type::List(old), Type::List(new)) => {
                self.compare_types(path, old, new)
            }
            (Type::Tuple(old), Type::Tuple(new)) if old.len() == new.len() => {
                for (index, (old, new)) in old.iter().zip(new).enumerate() {
                    self.compare_types(&format!("{path}.{index}"), old, new);
                }
            }
            (Type::Struct(old), Type::Struct(new)) => {
                self.compare_members(path, "field", old.len().max(new.len()), old, new)
            }
            // An appended variant changes no old payload, and an old reader refuses it.
            (Type::Enum(old), Type::Enum(new)) => {
                self.compare_members(path, "variant", old.len(), old, new)
            }
            (old, new) if old == new || (self.is_input && is_wider_integer(old, new)) => {}
            _ => self.add_type_difference(path, old, new),
        }
    }

    fn add_type_difference(&mut self, path: &str, old: &Type, new: &Type) {
        let (old, new) = (format_kind(old), format_kind(new));
        self.differences.push(format!("{path}: the type was {old}, and is {new}"));
    }

    /// Compares the first `count` members. It stops at a changed name, since all later ones may have moved.
    fn compare_members(
        &mut self,
        path: &str,
        kind: &str,
        count: usize,
        old: &[(String, Type)],
        new: &[(String, Type)],
    ) {
        for index in 0..count {
            match [old.get(index), new.get(index)] {
                [Some((name, old)), Some((new_name, new))] if name == new_name => {
                    self.compare_types(&format!("{path}.{name}"), old, new)
                }
                members => {
                    let [old, new] = members.map(|member| {
                        member.map_or("absent".to_owned(), |(name, _)| format!("{name:?}"))
                    });
                    let difference = format!("{path}: {kind} {index} was {old}, and is {new}");
                    return self.differences.push(difference);
                }
            }
        }
    }
}

/// Whether `reader` would merge items or refuse text that the outermost type of `writer` allows.
fn is_more_restricted(reader: &Type, writer: &Type) -> bool {
    match reader {
        Type::Char => !matches!(writer, Type::Char),
        Type::Set(_) => !matches!(writer, Type::Set(_) | Type::Map(_)),
        Type::Map(_) => !matches!(writer, Type::Map(_)),
        _ => false,
    }
}

/// Returns the outermost type as a description of version 1 has it, with bytes as a list.
fn convert_to_version_1(value_type: &Type) -> Type {
    match value_type {
        Type::Char => Type::String,
        Type::Bytes => Type::List(Type::U8.into()),
        Type::Set(item) => Type::List(item.clone()),
        Type::Map(pair) => Type::List(Type::Tuple(pair.to_vec()).into()),
        other => other.clone(),
    }
}

/// Integers above 8 bits have one encoding for each signedness.
fn is_wider_integer(old: &Type, new: &Type) -> bool {
    old.as_integer().zip(new.as_integer()).is_some_and(|(old, new)| {
        old.is_signed == new.is_signed && (16..new.bit_count).contains(&old.bit_count)
    })
}

/// Returns the type's key in a description, with its length if it has one.
fn format_kind(value_type: &Type) -> String {
    match value_type {
        Type::FixedBytes(length) => format!("fixed_bytes {length}"),
        Type::Tuple(items) => format!("tuple {}", items.len()),
        other => format!("{other:?}").split('(').next().unwrap_or_default().to_lowercase(),
    }
}
