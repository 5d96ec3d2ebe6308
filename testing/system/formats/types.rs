//! Every type that is encoded, as the source defines it.
//!
//! They are found by their derives, so a new or a private one needs no registering. The list has no paths, comments or
//! visibilities, so that moving or documenting a type changes nothing.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use quote::ToTokens;
use seamline_core::codec::FORMAT;
use sha2::{Digest, Sha256};
use syn::visit_mut::{self, VisitMut};
use syn::{Attribute, Fields, Item, Visibility};

use super::{ADVICE, golden};

/// These crates print or parse JSON. Only a type that they both write and read can be one that they store.
const FRONT_ENDS: [&str; 4] = ["api", "cli", "console", "node"];
/// A file's header says this if the file lays out messages by hand. Any change to its code then counts.
const HAND_MADE: &str = "This layout is part of the format";

#[derive(Default)]
struct Listing {
    entries: Vec<String>,
    /// Listed only if an entry uses them.
    aliases: Vec<(String, String)>,
}

/// Removes whatever has no bearing on bytes.
struct Undress;

impl VisitMut for Undress {
    fn visit_attributes_mut(&mut self, attributes: &mut Vec<Attribute>) {
        attributes.retain(|attribute| ["serde", "repr"].iter().any(|name| attribute.path().is_ident(name)));
    }

    fn visit_visibility_mut(&mut self, visibility: &mut Visibility) {
        *visibility = Visibility::Inherited;
    }
}

impl Listing {
    fn add_folder(&mut self, folder: &Path, is_front_end: bool) {
        for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
            let name = path.file_name().unwrap().to_str().unwrap();
            if path.is_dir() && name != "tests" {
                self.add_folder(&path, is_front_end);
            } else if name.ends_with(".rs") && !name.ends_with("tests.rs") {
                self.add_file(name, &fs::read_to_string(&path).unwrap(), is_front_end);
            }
        }
    }

    fn add_file(&mut self, name: &str, source: &str, is_front_end: bool) {
        let mut code = Sha256::new();
        for mut item in syn::parse_file(source).unwrap().items {
            // Only tests are in modules that have no file.
            if matches!(item, Item::Mod(_) | Item::Use(_)) {
                continue;
            }
            let derives = |name: &str| match &item {
                Item::Struct(it) => has_derive(&it.attrs, name),
                Item::Enum(it) => has_derive(&it.attrs, name),
                _ => false,
            };
            let directions = [derives("Serialize"), derives("Deserialize")];
            let is_encoded = if is_front_end { directions == [true; 2] } else { directions.contains(&true) };
            visit_mut::visit_item_mut(&mut Undress, &mut item);
            let tokens = text(&item);
            code.update(&tokens);
            // The keys of the store's own rows are the strings that begin with a dollar sign.
            let keys = tokens.split("\"$").skip(1).filter_map(|rest| rest.split('"').next());
            self.entries.extend(keys.filter(|_| !is_front_end).map(|key| format!("key ${key}")));
            self.add_item(item, is_encoded);
        }
        if source.contains(HAND_MADE) {
            self.entries
                .push(format!("{name}: code with the digest {}", &hex::encode(code.finalize())[..16]));
        }
    }

    fn add_item(&mut self, item: Item, is_encoded: bool) {
        let entry = match item {
            Item::Struct(it) if is_encoded => {
                let is_unit = matches!(it.fields, Fields::Unit);
                definition(&it.ident, if is_unit { "unit" } else { "struct" }, &it.attrs, it.fields.iter())
            }
            // An enum with a `repr` names the tables of a database, or the like.
            Item::Enum(it) if is_encoded || !it.attrs.is_empty() => {
                definition(&it.ident, "enum", &it.attrs, it.variants.iter())
            }
            Item::Impl(it) if it.trait_.as_ref().is_some_and(|(_, path, _)| is_serde_trait(path)) => {
                format!("{}: {}", text(&it.self_ty), text(&it))
            }
            // One with parameters is shorthand for a result or the like.
            Item::Type(it) if it.generics.params.is_empty() => {
                return self.aliases.push((it.ident.to_string(), text(&it.ty)));
            }
            _ => return,
        };
        self.entries.push(entry);
    }

    fn finish(mut self) -> String {
        loop {
            let named: BTreeSet<_> = self.entries.iter().flat_map(|entry| words(entry)).collect();
            let used: Vec<_> =
                self.aliases.extract_if(.., |(name, _)| named.contains(name.as_str())).collect();
            if used.is_empty() {
                break;
            }
            self.entries.extend(used.into_iter().map(|(name, meaning)| format!("{name}= {meaning}")));
        }
        self.entries.sort();
        self.entries.dedup();
        format!("Format {FORMAT}. Written by scripts/new-format.\n\n{}\n", self.entries.join("\n\n"))
    }
}

fn text(syntax: &impl ToTokens) -> String {
    // Where rustfmt breaks a line, it adds a comma.
    syntax.to_token_stream().to_string().replace(" , }", " }").replace(" ,)", ")")
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|letter: char| !letter.is_alphanumeric())
}

fn has_derive(attributes: &[Attribute], name: &str) -> bool {
    let derives = attributes.iter().filter(|attribute| attribute.path().is_ident("derive"));
    derives.map(text).any(|list| words(&list).any(|word| word == name))
}

fn is_serde_trait(path: &syn::Path) -> bool {
    path.segments.last().is_some_and(|last| last.ident == "Serialize" || last.ident == "Deserialize")
}

fn definition(
    name: &syn::Ident,
    kind: &str,
    attributes: &[Attribute],
    parts: impl Iterator<Item = impl ToTokens>,
) -> String {
    let lines: Vec<_> = attributes.iter().map(text).chain(parts.map(|part| text(&part))).collect();
    format!("{name}: {kind}\n    {}", lines.join("\n    "))
}

fn current() -> String {
    let mut listing = Listing::default();
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
    for entry in fs::read_dir(crates).unwrap().map(Result::unwrap) {
        let name = entry.file_name().into_string().unwrap();
        if entry.path().join("src").is_dir() {
            listing.add_folder(&entry.path().join("src"), FRONT_ENDS.contains(&name.as_str()));
        }
    }
    listing.finish()
}

#[test]
fn every_encoded_type_is_as_this_format_has_it() {
    let (golden, current) = (fs::read_to_string(golden("types.txt")).unwrap(), current());
    let only_in = |these: &str, those: &str| {
        let those: BTreeSet<_> = those.split("\n\n").map(str::trim).collect();
        these.split("\n\n").filter(|entry| !those.contains(entry.trim())).collect::<Vec<_>>().join("\n")
    };
    assert!(
        golden == current,
        "Was:\n{}\n\nIs:\n{}\n\n{ADVICE} If only names have, give it --same-bytes.",
        only_in(&golden, &current),
        only_in(&current, &golden)
    );
}

#[test]
fn the_listing_changes_with_the_bytes_and_not_with_the_comments() {
    let list = |source: &str| {
        let mut listing = Listing::default();
        listing.add_file("lib.rs", source, false);
        listing.finish()
    };
    let source = "type Count = u8; const KEY: &str = \"$a\"; #[derive(Serialize)] enum E { A(Count), B { x: u8, y: u8 } }";
    assert_eq!(
        list(source),
        list(&source.replace("enum E {", "pub enum E { /// Why.\n").replace("y: u8", "y: u8,"))
    );
    for (old, new) in [
        ("= u8", "= u16"),
        ("$a", "$b"),
        ("A(", "Z, A("),
        ("x: u8, y", "y: u8, x"),
        ("x:", "#[serde(skip)] x:"),
    ] {
        assert_ne!(list(source), list(&source.replace(old, new)), "{new}");
    }
}

#[test]
#[ignore = "scripts/new-format runs it"]
fn write_golden_types() {
    fs::write(golden("types.txt"), current()).unwrap();
}
