//! `#[derive(veract_guest::Lossless)]`.
//!
//! Serde's own code drops a skipped field, takes the first `untagged` variant that fits, and ignores
//! unknown fields under `flatten` or `tag`. No encoder or decoder sees that, so it must not compile.

use proc_macro2::TokenStream;
use quote::{quote, quote_spanned};
use syn::spanned::Spanned;
use syn::{Attribute, Data, DeriveInput, Error, Field, Result};

use crate::attributes::parse_serde_options;

pub fn build_implementation(mut input: DeriveInput) -> Result<TokenStream> {
    check_attributes(&input.attrs)?;
    let fields: Vec<&Field> = match &input.data {
        Data::Struct(data) => data.fields.iter().collect(),
        Data::Enum(data) => {
            data.variants.iter().try_for_each(|variant| check_attributes(&variant.attrs))?;
            data.variants.iter().flat_map(|variant| &variant.fields).collect()
        }
        Data::Union(data) => {
            return Err(Error::new(data.union_token.span, "a union cannot be serialized"));
        }
    };
    let types = fields.into_iter().map(check_field).collect::<Result<Vec<_>>>()?;
    let types = Vec::from_iter(types.into_iter().flatten());
    for parameter in input.generics.type_params_mut() {
        parameter.bounds.push(syn::parse_quote!(::veract_guest::Lossless));
    }
    let (identifier, (parameters, arguments, predicates)) =
        (&input.ident, input.generics.split_for_impl());
    Ok(quote! {
        impl #parameters ::veract_guest::Lossless for #identifier #arguments #predicates {
            const STATE_TYPE_MUST_NOT_BE_RECURSIVE: () = {
                #(let () = #types::STATE_TYPE_MUST_NOT_BE_RECURSIVE;)*
            };

            #[inline]
            fn find_builder(
                _query: &::veract_guest::BuilderQuery,
            ) -> ::core::option::Option<::veract_guest::Builder> {
                let _query = &_query.enter_type::<Self>()?;
                ::core::option::Option::None #(.or_else(|| #types::find_builder(_query)))*
            }
        }
    })
}

/// Returns the type of `field` as a path that compiles only if it is lossless; `None` if it is exempt.
fn check_field(field: &Field) -> Result<Option<TokenStream>> {
    if let Some(attribute) = field.attrs.iter().find(|item| item.path().is_ident("lossless")) {
        let option: syn::Ident = attribute.parse_args()?;
        return match option == "unchecked" {
            true => Ok(None),
            false => Err(Error::new_spanned(option, "expected `unchecked`")),
        };
    }
    check_attributes(&field.attrs)?;
    let field_type = &field.ty;
    Ok(Some(quote_spanned!(field_type.span()=> <#field_type as ::veract_guest::Lossless>)))
}

fn check_attributes(attributes: &[Attribute]) -> Result<()> {
    let consequence = "can lose a value in an upgrade without an error; remove it, or mark the \
                       field `#[lossless(unchecked)]` if that is intended, as for a cache";
    parse_serde_options(attributes, consequence).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn expand_source(source: &str) -> Result<String> {
        Ok(build_implementation(syn::parse_str(source)?)?.to_string())
    }

    #[test]
    fn attributes_that_can_lose_a_value_are_refused() {
        for (name, source) in [
            ("skip", "struct A { #[serde(default, skip)] a: u8 }"),
            ("skip", "enum A { B(u8, #[serde(skip)] u8) }"),
            ("skip_serializing_if", r#"struct A { #[serde(skip_serializing_if = "f")] a: u8 }"#),
            ("untagged", "#[serde(untagged)] enum A { B(u8), C(u64) }"),
            ("untagged", "enum A { B(u8), #[serde(untagged)] C(u64) }"),
            ("flatten", "struct A { #[serde(flatten)] a: B }"),
            ("tag", r#"#[serde(tag = "kind")] enum A { B { a: u8 } }"#),
            ("with", r#"struct A(#[serde(with = "rounded")] f64);"#),
            ("into", r#"#[serde(into = "u8")] struct A(u64);"#),
        ] {
            let error = expand_source(source).unwrap_err().to_string();
            assert!(error.starts_with(&format!("`#[serde({name})]` can lose")), "{error}");
        }
    }

    #[test]
    fn every_field_type_is_checked_unless_it_is_exempt() {
        let source = "struct A { #[serde(default)] a: Kept, #[lossless(unchecked)] #[serde(skip)] b: Cache }";
        let expanded = expand_source(source).unwrap();
        assert!(expanded.contains("< Kept as") && !expanded.contains("Cache"), "{expanded}");
        assert!(expand_source("struct A(#[lossless(skip)] u8);").is_err());
    }
}
