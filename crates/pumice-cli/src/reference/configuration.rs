//! The keys of each file, from the structs that parse it.
//!
//! The first paragraph of a field's doc comment is the key's meaning. A paragraph that starts with
//! `Default: ` replaces the serialized default, and any other paragraph is a note below the table.

use std::collections::BTreeMap;

use pumice::EndpointConfig;
use pumice_node::config::NodeConfig;
use serde_json::{Value, json};
use syn::{Attribute, Expr, GenericArgument, Item, ItemStruct, Lit, PathArguments, Stmt, Type};

use super::{format_table, get_repository_path};

const GATEWAY_SOURCES: [&str; 7] = [
    "pumice-node/src/config/mod.rs",
    "pumice-node/src/config/egress.rs",
    "pumice-node/src/config/failover.rs",
    "pumice-node/src/config/plain.rs",
    "pumice-node/src/config/shared.rs",
    "pumice-node/src/config/xdp.rs",
    "pumice-gateway/src/limits.rs",
];

/// Has every table, and only the required keys, so that all other keys get their defaults.
const MINIMAL_GATEWAY_FILE: &str = "
flow_log.directory = ''
plain = {}
announce = {}
floating = {}
services = [{ name = '' }]
routes = [{ prefix = '::/0', via = '[::1]:1' }]
egress = [{ inner = '::/0', public = '::/0' }]
";

/// The structs of some source files, by name.
struct Structs(BTreeMap<String, ItemStruct>);

struct Key {
    name: String,
    /// The name of its type, without `Option` or `Vec`.
    type_name: String,
    is_list: bool,
    is_required: bool,
    paragraphs: Vec<String>,
}

pub(super) fn build_sections() -> [(&'static str, String); 7] {
    let structs = Structs::parse(&GATEWAY_SOURCES);
    let defaults = json!(toml::from_str::<NodeConfig>(MINIMAL_GATEWAY_FILE).unwrap());
    let shared_names = Vec::from_iter(
        structs
            .list_keys("SharedKeys")
            .into_iter()
            .map(|key| key.name),
    );
    let (shared_keys, own_keys): (Vec<_>, Vec<_>) = (structs.list_keys("NodeConfig").into_iter())
        .partition(|key| shared_names.contains(&key.name));
    let reloadable_keys = Vec::from_iter(
        (list_reloadable_names().into_iter())
            .filter(|name| !shared_names.contains(name))
            .map(|name| format!("`{name}`")),
    );
    let format_file = |source, name, defaults: Value| {
        format_keys(&Structs::parse(&[source]).list_keys(name), &defaults)
    };
    let reload_text = format!(
        "A reload applies these keys and tables: {}.\n\n",
        reloadable_keys.join(", ")
    );
    [
        ("reloadable keys", reload_text),
        ("gateway", structs.format_tables(own_keys, &defaults)),
        ("shared keys", structs.format_tables(shared_keys, &defaults)),
        (
            "limits",
            format_keys(&structs.list_keys("Limits"), &Value::Null),
        ),
        (
            "endpoint",
            format_file(
                "pumice/src/config.rs",
                "EndpointConfig",
                json!(EndpointConfig::default()),
            ),
        ),
        (
            "key file",
            format_file("pumice-node/src/keys.rs", "Document", Value::Null),
        ),
        (
            "credential",
            format_file("pumice-config/src/credential.rs", "Document", Value::Null),
        ),
    ]
}

fn parse_source(path: &str) -> Vec<Item> {
    let text = std::fs::read_to_string(get_repository_path("crates").join(path));
    syn::parse_file(&text.unwrap_or_else(|error| panic!("{path}: {error}")))
        .unwrap()
        .items
}

/// The fields that `merge_reloadable_keys` names.
fn list_reloadable_names() -> Vec<String> {
    for item in parse_source("pumice-node/src/reload.rs") {
        if let Item::Fn(function) = item
            && function.sig.ident == "merge_reloadable_keys"
            && let Some(Stmt::Expr(Expr::Struct(result), _)) = function.block.stmts.last()
        {
            return Vec::from_iter(
                result
                    .fields
                    .iter()
                    .filter_map(|field| match &field.member {
                        syn::Member::Named(name) => Some(name.to_string()),
                        syn::Member::Unnamed(_) => None,
                    }),
            );
        }
    }
    panic!("expected `merge_reloadable_keys` to end with a struct expression");
}

impl Structs {
    fn parse(paths: &[&str]) -> Self {
        let items = paths.iter().flat_map(|path| parse_source(path));
        Self(BTreeMap::from_iter(items.filter_map(|item| match item {
            Item::Struct(item) => Some((item.ident.to_string(), item)),
            _ => None,
        })))
    }

    fn list_keys(&self, struct_name: &str) -> Vec<Key> {
        let item = &self.0[struct_name];
        Vec::from_iter(item.fields.iter().map(|field| {
            let type_names = list_type_names(&field.ty);
            Key {
                name: field.ident.as_ref().unwrap().to_string(),
                type_name: type_names.last().unwrap().clone(),
                is_list: type_names.iter().any(|name| name == "Vec"),
                is_required: type_names[0] != "Option"
                    && !has_serde_default(&item.attrs)
                    && !has_serde_default(&field.attrs),
                paragraphs: list_doc_paragraphs(&field.attrs),
            }
        }))
    }

    /// A table of the `keys` that have a value, and then a section for each that is a TOML table.
    fn format_tables(&self, keys: Vec<Key>, defaults: &Value) -> String {
        let (values, tables): (Vec<_>, Vec<_>) =
            (keys.into_iter()).partition(|key| describe_type(&key.type_name).is_some());
        let mut text = format_keys(&values, defaults);
        for Key {
            name,
            type_name,
            is_list,
            paragraphs,
            ..
        } in tables
        {
            let (heading, defaults) = match is_list {
                true => (format!("[[{name}]]"), &defaults[&name][0]),
                false => (format!("[{name}]"), &defaults[&name]),
            };
            text += &format!("### `{heading}`\n\n{}\n\n", paragraphs.join("\n\n"));
            text += &format_keys(&self.list_keys(&type_name), defaults);
        }
        text
    }
}

fn format_keys(keys: &[Key], defaults: &Value) -> String {
    let (mut rows, mut notes) = (Vec::new(), String::new());
    for Key {
        name,
        type_name,
        is_list,
        is_required,
        paragraphs,
    } in keys
    {
        let mut default = match &defaults[name] {
            _ if *is_required => "required".into(),
            Value::Null if type_name == "bool" => "`false`".into(),
            Value::Null | Value::Object(_) => "none".into(),
            Value::Array(items) if items.is_empty() => "none".into(),
            value => format!("`{value}`"),
        };
        let (meaning, rest) =
            (paragraphs.split_first()).unwrap_or_else(|| panic!("`{name}` has no doc comment"));
        for paragraph in rest {
            match paragraph.strip_prefix("Default: ") {
                Some(text) => default = text.into(),
                None => notes += &format!("- `{name}`: {paragraph}\n"),
            }
        }
        let kind =
            describe_type(type_name).unwrap_or_else(|| panic!("`describe_type` lacks {type_name}"));
        let kind = if *is_list {
            format!("{kind} list")
        } else {
            kind.into()
        };
        rows.push([format!("`{name}`"), kind, default, meaning.clone()]);
    }
    let separator = if notes.is_empty() { "" } else { "\n" };
    format_table(["key", "type", "default", "meaning"], &rows) + &notes + separator
}

/// The page's name for a type. A type that has a section of its own has none.
fn describe_type(type_name: &str) -> Option<&'static str> {
    Some(match type_name {
        "bool" => "boolean",
        "u8" | "u16" | "u32" | "u64" | "usize" | "NonZeroU32" | "FormatVersion" => "integer",
        "String" | "Access" | "Affinity" | "Algorithm" | "Protocol" | "ProtocolName"
        | "AdminAddress" | "HostAddress" | "DestinationConfig" | "SecretBytes" => "string",
        "SocketAddr" => "address",
        "IpAddr" | "Ipv4Addr" | "Ipv6Addr" => "IP",
        "Prefix" | "IpNet" => "prefix",
        "PrefixList" => "prefix or list",
        "PortRange" | "ServicePorts" => "ports",
        "PathBuf" => "path",
        "ConfigDuration" => "duration",
        "ConfigSize" => "size",
        "Limits" => "[limits](#limits)",
        "ServerIdField" | "SealingKey" => "table",
        _ => return None,
    })
}

/// For `Option<Vec<Prefix>>`, those three names.
fn list_type_names(field_type: &Type) -> Vec<String> {
    let Type::Path(path) = field_type else {
        panic!("expected a type name");
    };
    let segment = path.path.segments.last().unwrap();
    let mut names = vec![segment.ident.to_string()];
    if let PathArguments::AngleBracketed(arguments) = &segment.arguments
        && let GenericArgument::Type(inner) = &arguments.args[0]
    {
        names.extend(list_type_names(inner));
    }
    names
}

fn has_serde_default(attributes: &[Attribute]) -> bool {
    let lists = attributes
        .iter()
        .filter_map(|attribute| attribute.meta.require_list().ok());
    (lists.filter(|list| list.path.is_ident("serde")))
        .any(|list| (list.tokens.clone().into_iter()).any(|token| token.to_string() == "default"))
}

fn list_doc_paragraphs(attributes: &[Attribute]) -> Vec<String> {
    let lines = Vec::from_iter(attributes.iter().filter_map(|attribute| {
        match &attribute.meta.require_name_value().ok()?.value {
            Expr::Lit(syn::ExprLit {
                lit: Lit::Str(line),
                ..
            }) => Some(line.value().trim().to_owned()),
            _ => None,
        }
    }));
    let paragraphs = lines
        .split(String::is_empty)
        .filter(|lines| !lines.is_empty());
    paragraphs.map(|lines| lines.join(" ")).collect()
}
