//! `#[derive(postcard_schema::Schema)]` for guests.
//!
//! The derive on crates.io ignores attributes such as `#[serde(skip)]`, so clients would encode a
//! payload that the process reads as another one. This one refuses to compile them.

use proc_macro2::TokenStream;
use quote::quote;
use syn::ext::IdentExt;
use syn::spanned::Spanned;
use syn::{Attribute, Data, DeriveInput, Error, Fields, Ident, LitStr, Meta, Result};

use crate::attributes::parse_serde_options;

pub fn build_implementation(mut input: DeriveInput) -> Result<TokenStream> {
    let (mut library, mut bounds): (syn::Path, _) = (syn::parse_quote!(::postcard_schema), None);
    for attribute in input.attrs.iter().filter(|attribute| attribute.path().is_ident("postcard")) {
        attribute.parse_nested_meta(|option| {
            match option.path.require_ident()?.to_string().as_str() {
                "crate" => library = option.value()?.parse()?,
                "bound" => {
                    bounds = Some(option.value()?.parse::<LitStr>()?.parse::<TokenStream>()?)
                }
                _ => return Err(option.error("expected `crate` or `bound`")),
            }
            Ok(())
        })?;
    }
    let parameters = input.generics.type_params().map(|parameter| &parameter.ident);
    let bounds = bounds.unwrap_or_else(|| quote!(#(#parameters: #library::Schema),*));
    let added: syn::WhereClause = syn::parse2(quote!(where #bounds))?;
    input.generics.make_where_clause().predicates.extend(added.predicates);

    let name = read_name(&input.ident, &input.attrs)?;
    let content = match &input.data {
        Data::Struct(data) => {
            let kinds =
                [quote!(UnitStruct), quote!(NewtypeStruct), quote!(TupleStruct), quote!(Struct)];
            describe_fields(&library, &data.fields, kinds)?
        }
        Data::Enum(data) => {
            let variants = data.variants.iter().map(|variant| describe_variant(&library, variant));
            let variants = variants.collect::<Result<Vec<_>>>()?;
            quote!(Enum(&[#(#variants),*]))
        }
        Data::Union(data) => {
            return Err(Error::new(data.union_token.span, "a union has no schema"));
        }
    };
    let (identifier, (parameters, arguments, predicates)) =
        (&input.ident, input.generics.split_for_impl());
    Ok(quote! {
        impl #parameters #library::Schema for #identifier #arguments #predicates {
            const SCHEMA: &'static #library::schema::NamedType = &#library::schema::NamedType {
                name: #name,
                ty: &#library::schema::DataModelType::#content,
            };
        }
    })
}

fn describe_variant(library: &syn::Path, variant: &syn::Variant) -> Result<TokenStream> {
    let name = read_name(&variant.ident, &variant.attrs)?;
    let kinds =
        [quote!(UnitVariant), quote!(NewtypeVariant), quote!(TupleVariant), quote!(StructVariant)];
    let content = describe_fields(library, &variant.fields, kinds)?;
    Ok(quote! {
        &#library::schema::NamedVariant { name: #name, ty: &#library::schema::DataModelVariant::#content }
    })
}

/// The last argument has the constructor for no fields, one unnamed, several unnamed and named ones.
fn describe_fields(
    library: &syn::Path,
    fields: &Fields,
    [unit, newtype, tuple, named]: [TokenStream; 4],
) -> Result<TokenStream> {
    let describe_field = |field: &syn::Field| {
        let field_type = &field.ty;
        let schema =
            quote::quote_spanned!(field_type.span()=> <#field_type as #library::Schema>::SCHEMA);
        let Some(identifier) = &field.ident else {
            return check_attributes(&field.attrs).map(|_| schema);
        };
        let name = read_name(identifier, &field.attrs)?;
        Ok(quote!(&#library::schema::NamedValue { name: #name, ty: #schema }))
    };
    let items = fields.iter().map(describe_field).collect::<Result<Vec<_>>>()?;
    Ok(match (fields, &items[..]) {
        (Fields::Unit, _) => unit,
        (Fields::Unnamed(_), [item]) => quote!(#newtype(#item)),
        (Fields::Unnamed(_), _) => quote!(#tuple(&[#(#items),*])),
        (Fields::Named(_), _) => quote!(#named(&[#(#items),*])),
    })
}

fn read_name(identifier: &Ident, attributes: &[Attribute]) -> Result<String> {
    Ok(check_attributes(attributes)?.unwrap_or_else(|| identifier.unraw().to_string()))
}

/// Refuses a Serde attribute that changes the encoding, and returns the value of `rename`.
fn check_attributes(attributes: &[Attribute]) -> Result<Option<String>> {
    let consequence = "changes the encoding, and an interface cannot describe it; use a separate \
                       type for the payload, or implement `Schema` by hand";
    let mut rename = None;
    for option in parse_serde_options(attributes, consequence)? {
        if let Meta::NameValue(syn::MetaNameValue { path, value, .. }) = option
            && path.is_ident("rename")
        {
            rename = Some(syn::parse2::<LitStr>(quote!(#value))?.value());
        }
    }
    Ok(rename)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn expand_source(source: &str) -> Result<String> {
        Ok(build_implementation(syn::parse_str(source)?)?.to_string())
    }

    #[test]
    fn attributes_that_change_the_encoding_are_refused() {
        for (name, source) in [
            ("skip", "struct A { #[serde(default, skip)] a: u8 }"),
            ("skip", "enum A { #[serde(skip)] B, C }"),
            ("skip_serializing_if", r#"struct A { #[serde(skip_serializing_if = "f")] a: u8 }"#),
            ("skip_deserializing", "enum A { B { #[serde(skip_deserializing)] a: u8 } }"),
            ("with", r#"struct A(#[serde(with = "fixint")] u32);"#),
            ("deserialize_with", r#"enum A { B(u8, #[serde(deserialize_with = "f")] u8) }"#),
            ("flatten", "struct A { #[serde(flatten)] a: B }"),
            ("untagged", "#[serde(untagged)] enum A { B }"),
            ("tag", r#"#[serde(rename = "C")] #[serde(tag = "t")] enum A { B }"#),
            ("try_from", r#"#[serde(try_from = "u8")] struct A(u64);"#),
        ] {
            let error = expand_source(source).unwrap_err().to_string();
            assert!(error.starts_with(&format!("`#[serde({name})]` changes")), "{error}");
        }
    }

    #[test]
    fn other_attributes_are_accepted() {
        let source = r#"#[serde(deny_unknown_fields, crate = "s", bound(serialize = ""))]
            struct A<T> { #[serde(default, rename = "new")] old: T, r#type: u8 }"#;
        let expanded = expand_source(source).unwrap();
        assert!(expanded.contains(r#"name : "new""#) && expanded.contains(r#"name : "type""#));
    }
}
