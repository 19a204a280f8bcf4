//! The Serde attributes that both derives accept.

use syn::punctuated::Punctuated;
use syn::{Attribute, Error, Meta, Result, Token};

/// They change neither which values are written, nor their shape.
const SUPPORTED_ATTRIBUTES: &[&str] = &[
    "alias",
    "borrow",
    "bound",
    "crate",
    "default",
    "deny_unknown_fields",
    "expecting",
    "other",
    "rename",
    "rename_all",
    "rename_all_fields",
    "transparent",
];

/// Returns the options of all `#[serde(...)]` attributes. The error of an unsupported one ends with `consequence`.
pub fn parse_serde_options(attributes: &[Attribute], consequence: &str) -> Result<Vec<Meta>> {
    let mut options = Vec::new();
    for attribute in attributes.iter().filter(|attribute| attribute.path().is_ident("serde")) {
        for option in attribute.parse_args_with(Punctuated::<Meta, Token![,]>::parse_terminated)? {
            let name = option.path().require_ident()?.to_string();
            if !SUPPORTED_ATTRIBUTES.contains(&name.as_str()) {
                return Err(Error::new_spanned(
                    option,
                    format!("`#[serde({name})]` {consequence}"),
                ));
            }
            options.push(option);
        }
    }
    Ok(options)
}
