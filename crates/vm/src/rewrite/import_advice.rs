//! Guesses which dependency added a refused import, and what to do about it.

use wasmparser::ImportSectionReader;

struct Rule {
    /// Matches if the `module.name` of any import contains one of these.
    patterns: &'static [&'static str],
    advice: &'static str,
}

const RULES: [Rule; 7] = [
    Rule {
        patterns: &["wasi_snapshot", "wasi_unstable", "wasi:"],
        advice: "the module was built for WASI, and a process has no files, clock or randomness; \
            build it with --target wasm32-unknown-unknown",
    },
    Rule {
        patterns: &[
            "getRandomValues",
            "randomFillSync",
            "__wbg_crypto",
            "__wbg_random",
            "getrandom",
        ],
        advice: "it likely comes from the crate `getrandom`, through `uuid` (feature v4 or v7), `rand` or \
            `ahash`; a process has no randomness, so disable those features, and derive ids from \
            `Context::process` and `Context::slot`",
    },
    Rule {
        patterns: &["__wbg_getTime", "__wbg_new0", "__wbg_new_0", "__wbg_now", "__wbg_performance"],
        advice: "it likely comes from the crate `chrono`, `time`, `jiff` or `web-time`; a process has no \
            system clock, so use `Context::timestamp_us`, and depend on `chrono` with default-features = false",
    },
    Rule {
        patterns: &["__wbindgen", "__wbg_", "wbg."],
        advice: "it comes from the crate `wasm-bindgen`, likely through a default, `js` or `wasmbind` \
            feature of `chrono`, `uuid` or `getrandom`; find it with `cargo tree --invert wasm-bindgen`, \
            and disable that feature",
    },
    Rule {
        patterns: &["env.abort", "env.seed", "env.trace", "env.console.", "env.Date."],
        advice: "it likely comes from the AssemblyScript runtime; replace it with the option `--use`, as \
            examples/assemblyscript does for abort",
    },
    Rule {
        patterns: &["veract."],
        advice: "check its name and kind, and that this version of Veract is not older than the guest SDK",
    },
    Rule {
        patterns: &["env."],
        advice: "it is likely an undefined symbol: a C library that a `-sys` crate did not build for \
            wasm32, or an extern block without #[link(wasm_import_module = \"veract\")]",
    },
];

/// Returns advice for the refused imports of `section`. The first one alone says little, because
/// every user of `wasm-bindgen` starts with the same.
pub(super) fn advise_on_imports(
    section: ImportSectionReader,
    is_accepted: impl Fn(&wasmparser::Import) -> bool,
) -> &'static str {
    let refused =
        section.into_imports().map_while(Result::ok).filter(|import| !is_accepted(import));
    let find_rule = |import: wasmparser::Import| {
        let name = format!("{}.{}", import.module, import.name);
        RULES.iter().position(|rule| rule.patterns.iter().any(|pattern| name.contains(pattern)))
    };
    let rule_index = refused.filter_map(find_rule).min();
    rule_index.map_or("remove the dependency that needs it", |index| RULES[index].advice)
}
