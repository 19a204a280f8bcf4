//! The derives of the guest SDK. Each refuses to compile a Serde attribute that would defeat it.

mod attributes;
mod lossless;
mod schema;

use proc_macro::TokenStream;
use syn::Error;

#[proc_macro_derive(Schema, attributes(postcard, serde))]
pub fn derive_schema(input: TokenStream) -> TokenStream {
    let implementation = syn::parse(input).and_then(schema::build_implementation);
    implementation.unwrap_or_else(Error::into_compile_error).into()
}

/// Implements `veract_guest::Lossless`. `#[lossless(unchecked)]` exempts a field from all checks.
#[proc_macro_derive(Lossless, attributes(lossless, serde))]
pub fn derive_lossless(input: TokenStream) -> TokenStream {
    let implementation = syn::parse(input).and_then(lossless::build_implementation);
    implementation.unwrap_or_else(Error::into_compile_error).into()
}
