//! Enables the AVX-512 backend of curve25519-dalek, which that crate then selects at run time.
//!
//! It compiles that backend only under a `--cfg` flag, and `cargo install --git` reads no flags from
//! a repository. It does apply `[patch]`. The build script of curve25519-dalek is the only user of
//! `rustc_version`, so this crate takes that place and emits the flag from there (journal/decisions/install-speed.md).

use std::convert::Infallible;
use std::env;

pub struct Version {
    pub major: u64,
    pub minor: u64,
}

#[derive(PartialEq)]
pub enum Channel {
    Stable,
    Nightly,
}

pub struct VersionMeta {
    pub channel: Channel,
}

/// Returns the oldest Rust that builds this workspace. The build script only compares it with older ones.
pub fn version() -> Result<Version, Infallible> {
    let has_value = |name, expected: &str| env::var(name).is_ok_and(|value| value == expected);
    assert!(
        has_value("CARGO_PKG_NAME", "curve25519-dalek"),
        "this replacement of rustc_version supports only the build script of curve25519-dalek"
    );
    if has_value("CARGO_CFG_TARGET_ARCH", "x86_64")
        && has_value("CARGO_CFG_TARGET_POINTER_WIDTH", "64")
        && env::var_os("CARGO_CFG_CURVE25519_DALEK_BACKEND").is_none()
    {
        println!("cargo:rustc-cfg=curve25519_dalek_backend=\"avx512\"");
    }
    Ok(Version { major: 1, minor: 95 })
}

pub fn version_meta() -> Result<VersionMeta, Infallible> {
    Ok(VersionMeta { channel: Channel::Stable })
}
