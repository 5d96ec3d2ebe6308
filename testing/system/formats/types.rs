//! Every type that a released format replicates, signs, hashes or sends is still defined as it was.
//!
//! An enum may have gained variants at its end, and a struct may have gained fields that only its JSON has. Types are
//! found by their derives, and compared without paths, comments or visibilities, so that one can be moved or documented.

use std::fs;
use std::path::Path;

use quote::ToTokens;
use syn::visit_mut::{self, VisitMut};
use syn::{Attribute, Fields, Item, Visibility};

use super::golden;

const PART_SEPARATOR: &str = "\n    ";
/// The listings have every type that is encoded. This one never left a device's own disk, and nothing reads its record.
const UNREAD: &str = "Progress: struct\n    backed_up : u64\n    checkpoint : Option < (u64 , Position) >";
/// This one only says what a device's SQL tables have. A release that cannot read it builds them again.
const REBUILT: &str = "Label: struct\n    mark : Option < Mark >\n    built : Vec < Arc < Source > >";
/// A router's cache and the log's mail are only in memory. The listings have these since encoded types have the same names.
const NAMESAKES: [&str; 2] =
    ["Entry: struct\n    availability : Availability", "Parcel: struct\n    number : ParcelNumber"];
/// A frontier was a map, and is a list. A test beside it shows that the bytes are the same.
const FRONTIER_AS_RELEASED: &str = "Frontier: struct\n    BTreeMap < LaneId , u64 >";
const FRONTIER: &str = "Frontier: struct\n    # [serde (from = \"Vec<Position>\")]\n    Vec < Position >";

#[derive(Default)]
struct Listing(Vec<String>);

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
    fn add_folder(&mut self, folder: &Path) {
        for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
            let name = path.file_name().unwrap().to_str().unwrap();
            if path.is_dir() && name != "tests" {
                self.add_folder(&path);
            } else if name.ends_with(".rs") && !name.ends_with("tests.rs") {
                self.add_file(&fs::read_to_string(&path).unwrap());
            }
        }
    }

    fn add_file(&mut self, source: &str) {
        for mut item in syn::parse_file(source).unwrap().items {
            visit_mut::visit_item_mut(&mut Undress, &mut item);
            // The keys of the store's own rows are the strings that begin with a dollar sign.
            let tokens = text(&item);
            let keys = tokens.split("\"$").skip(1).filter_map(|rest| rest.split(['"', '{']).next());
            self.0.extend(keys.map(|key| format!("key ${key}")));
            self.0.extend(entry(item));
        }
    }

    fn has(&self, released: &str) -> bool {
        let is_enum = released.lines().next().is_some_and(|title| title.ends_with(": enum"));
        let is_longer = |rest: &str| is_enum && rest.starts_with(PART_SEPARATOR);
        self.0
            .iter()
            .filter_map(|it| it.strip_prefix(released))
            .any(|rest| rest.is_empty() || is_longer(rest))
    }
}

fn entry(item: Item) -> Option<String> {
    Some(match item {
        Item::Struct(it) => {
            let kind = if matches!(it.fields, Fields::Unit) { "unit" } else { "struct" };
            let is_encoded = |field: &str| !field.contains("json_only") && !field.contains("serde (skip)");
            let fields = it.fields.iter().filter(|field| is_encoded(&text(field)));
            definition(&it.ident, kind, &it.attrs, fields)
        }
        Item::Enum(it) => definition(&it.ident, "enum", &it.attrs, it.variants.iter()),
        Item::Impl(it) if it.trait_.as_ref().is_some_and(|(_, path, _)| is_serde_trait(path)) => {
            format!("{}: {}", text(&it.self_ty), text(&it))
        }
        Item::Type(it) => format!("{}= {}", it.ident, text(&it.ty)),
        _ => return None,
    })
}

fn text(syntax: &impl ToTokens) -> String {
    // Where rustfmt breaks a line, it adds a comma.
    syntax.to_token_stream().to_string().replace(" , }", " }").replace(" ,)", ")")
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
    format!("{name}: {kind}{PART_SEPARATOR}{}", lines.join(PART_SEPARATOR))
}

#[test]
fn every_shared_type_of_a_released_format_is_unchanged() {
    let mut current = Listing::default();
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
    for folder in fs::read_dir(crates).unwrap().map(|entry| entry.unwrap().path().join("src")) {
        current.add_folder(&folder);
    }
    for format in [33, 34, 35, 36] {
        let released = fs::read_to_string(golden(&format!("{format}/types.txt"))).unwrap();
        let changed: Vec<_> = released
            .trim_end()
            .split("\n\n")
            .map(|entry| if entry == FRONTIER_AS_RELEASED { FRONTIER } else { entry })
            .filter(|entry| {
                ![UNREAD, REBUILT].contains(entry)
                    && !NAMESAKES.iter().any(|it| entry.starts_with(it))
                    && !current.has(entry)
            })
            .collect();
        assert!(
            changed.is_empty(),
            "These are no longer as format {format} has them. Append a variant, or add a new type:\n\n{}",
            changed.join("\n\n")
        );
    }
}

#[test]
fn a_type_may_only_grow_in_ways_that_keep_its_bytes() {
    let source = "type Count = u8; const KEY: &str = \"$a\"; enum E { A(Count), B { x: u8, y: u8 } } struct S { z: u8 }";
    let list = |source: &str| {
        let mut listing = Listing::default();
        listing.add_file(source);
        listing
    };
    let is_kept = |old, new| list(source).0.iter().all(|entry| list(&source.replace(old, new)).has(entry));
    for (old, new) in [
        ("enum E {", "pub enum E { /// Why.\n"),
        ("y: u8 }", "y: u8, }, C"),
        ("z: u8", "z: u8, #[serde(default, with = \"json_only\")] w: u8"),
        ("z: u8", "z: u8, #[serde(skip)] w: u8"),
    ] {
        assert!(is_kept(old, new), "{new}");
    }
    for (old, new) in [
        ("= u8", "= u16"),
        ("$a", "$b"),
        ("A(", "Z, A("),
        ("x: u8, y", "y: u8, x"),
        ("y: u8", "y: u8, w: u8"),
        ("z: u8", "z: u8, w: u8"),
        ("x:", "#[serde(skip)] x:"),
    ] {
        assert!(!is_kept(old, new), "{new}");
    }
}
