//! Tells from a JavaScript module's source whether version 1 of its export could omit state.
//!
//! Results depend on it, so it reads bytes and parses neither JSON nor JavaScript.
//! `docs/spec/javascript.md` specifies it, and `tests/script-sources.json` has its cases.

use std::collections::BTreeSet;

use veract_protocol::{Hash, hash_object};
use wasmparser::{Parser, Payload};

const SECTION_NAME: &str = "veract:source";
/// The first bytes of an export of version 1 that `exportState` has not replaced.
pub const VERSION_1_EXPORT_MARK: &[u8] = b"veract-javascript\x01";

const METADATA_CONSTRUCT: &str = "import.meta";
const BUNDLE_CONSTRUCT: &str = "class names that a bundler may exchange";

/// What an upgrade needs of a module's source section.
pub struct ScriptSource {
    is_version_1: bool,
    accepts_state_loss: bool,
    program_hash: Hash,
    /// The constructs that could hide state, in the order of their first tokens. Only version 1 has any.
    constructs: Vec<&'static str>,
}

/// Returns the bytes after the first `pattern`.
fn find_suffix<'a>(bytes: &'a [u8], pattern: &[u8]) -> Option<&'a [u8]> {
    let index = bytes.windows(pattern.len()).position(|window| window == pattern)?;
    Some(&bytes[index + pattern.len()..])
}

fn is_word_byte(byte: &u8) -> bool {
    byte.is_ascii_alphanumeric() || b"_$".contains(byte) || !byte.is_ascii()
}

/// Removes the first token of `text`. At the end, that is empty.
fn take_token<'a>(text: &mut &'a [u8]) -> &'a [u8] {
    while let [b' ', rest @ ..] | [b'\\', _, rest @ ..] = *text {
        *text = rest;
    }
    let length = text.iter().take_while(|byte| is_word_byte(byte)).count().max(1);
    text.split_off(..length).unwrap_or_default()
}

fn starts_class(tokens: &[&[u8]]) -> bool {
    let follows_name =
        |token: &[u8]| matches!(token, b"{" | b"<" | b"/" | b"extends" | b"implements");
    matches!(tokens, [b"class", first, second, ..]
        if follows_name(first) || (first.iter().all(is_word_byte) && follows_name(second)))
}

fn list_constructs(mut text: &[u8]) -> Vec<&'static str> {
    const BASE_CONSTRUCT: &str = "a base class that is built in or computed";
    let (mut constructs, mut class_names, mut base_names) =
        (Vec::new(), BTreeSet::from([&b"Object"[..]]), BTreeSet::new());
    // `angle_depth` is present between a class's keyword and its body.
    let (mut brace_depth, mut angle_depth) = (0, None);
    // A comment can hide where a header ends, so each later `extends` may belong to a class.
    let mut has_header_comment = false;
    // The current token has index 3.
    let mut window = [&b""[..]; 8];
    window[4..].fill_with(|| take_token(&mut text));
    while !window[4].is_empty() {
        window.rotate_left(1);
        window[7] = take_token(&mut text);
        let mut add_construct = |construct| {
            if !constructs.contains(&construct) {
                constructs.push(construct);
            }
        };
        match window[2..] {
            [_, b"Proxy", ..] => add_construct("a proxy"),
            [_, b"yield", ..] => add_construct("a generator"),
            [_, b"Symbol", b"(", ..] => add_construct("a symbol"),
            [_, b"import", b".", b"meta", ..] => add_construct(METADATA_CONSTRUCT),
            [_, b"Object", b".", b"create", b"(", b"null"] => {}
            [_, b"__proto__" | b"setPrototypeOf" | b"getPrototypeOf", ..]
            | [b".", b"prototype" | b"construct", ..]
            | [_, b"Object", b".", b"create", ..] => add_construct("a use of prototypes"),
            [_, b"{", ..] => {
                brace_depth += 1;
                angle_depth = angle_depth.filter(|depth| *depth > 0);
            }
            [_, b"}", ..] => brace_depth -= 1,
            [_, b"<", ..] => angle_depth = angle_depth.map(|depth| depth + 1),
            [previous, b">", ..] if previous != b"=" => {
                angle_depth = angle_depth.map(|depth| depth - 1);
            }
            [_, b"/", ..] => has_header_comment |= angle_depth.is_some(),
            [_, b"extends", base, next, ..] if angle_depth == Some(0) || has_header_comment => {
                match next {
                    b"{" | b"<" | b"implements" => _ = base_names.insert(base),
                    _ => add_construct(BASE_CONSTRUCT),
                }
            }
            [previous, _, name, ..] if starts_class(&window[3..]) => {
                angle_depth = Some(0);
                if brace_depth != 0 || matches!(previous, b">" | b"(" | b"," | b"new") {
                    add_construct("a class that is not declared at the top level");
                }
                if window[0] == b"var" && previous == b"=" {
                    add_construct(BUNDLE_CONSTRUCT);
                }
                class_names.insert(if previous == b"=" { window[1] } else { name });
            }
            _ => {}
        }
    }
    if base_names.difference(&class_names).any(|name| !name.ends_with(b"Error")) {
        constructs.push(BASE_CONSTRUCT);
    }
    constructs
}

impl ScriptSource {
    /// Reads the first source section of `module`, in time linear in its length.
    pub fn find(module: &[u8]) -> Option<Self> {
        let mut payloads = Parser::new(0).parse_all(module).map_while(Result::ok);
        payloads.find_map(|payload| match payload {
            Payload::CustomSection(section) if section.name() == SECTION_NAME => {
                Some(Self::from_section(section.data()))
            }
            _ => None,
        })
    }

    fn from_section(section: &[u8]) -> Self {
        let is_version_1 = section.starts_with(br#"{"version":1,"#);
        let files = find_suffix(section, br#""files":{"#).filter(|_| is_version_1);
        Self {
            is_version_1,
            accepts_state_loss: find_suffix(section, br#""accepts_state_loss":true"#).is_some(),
            program_hash: hash_object(find_suffix(section, br#""entry":"#).unwrap_or_default()),
            constructs: list_constructs(files.unwrap_or_default()),
        }
    }

    /// Returns the construct for which the module `next` must not take this one's export of version 1.
    fn find_refused_construct(&self, next: &Self) -> Option<&'static str> {
        let is_same_program = self.program_hash == next.program_hash;
        let is_refused = |construct: &&str| match *construct {
            _ if next.accepts_state_loss => false,
            METADATA_CONSTRUCT => true,
            BUNDLE_CONSTRUCT => next.is_version_1 && !is_same_program,
            // A later engine checks its own program exactly.
            _ => next.is_version_1 || !is_same_program,
        };
        self.constructs.iter().copied().find(is_refused)
    }

    /// Returns the error for an upgrade to `next` whose export of version 1 could be incomplete.
    pub fn describe_state_loss(&self, next: &Self) -> Option<String> {
        let construct = self.find_refused_construct(next)?;
        Some(format!(
            "the current module's engine could lose state, because its source has {construct}; \
             first upgrade it to its own source, built with the current release, or pass that state in \
             the upgrade's payload and give the new class the field `static acceptsStateLoss = true`"
        ))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn build_source(version: u32, text: &str) -> ScriptSource {
        let files = json!({ "a.js": text });
        let section = format!(r#"{{"version":{version},"entry":"a.js","files":{files}}}"#);
        ScriptSource::from_section(section.as_bytes())
    }

    #[test]
    fn each_source_has_its_expected_construct() {
        let cases: Vec<(String, Option<String>)> =
            serde_json::from_str(include_str!("../tests/script-sources.json")).unwrap();
        let next = build_source(1, "");
        for (text, expected) in cases {
            let construct = build_source(1, &text).find_refused_construct(&next);
            assert_eq!(construct, expected.as_deref(), "{text}");
            assert_eq!(build_source(2, &text).find_refused_construct(&next), None);
        }
    }
}
