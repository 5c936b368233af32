//! Compares stored formats with the schemas and bytes that are recorded in a crate's `stored-types/` directory.
//!
//! Each struct, enum variant and sample is one line. A format may gain lines, and must never lose one.

use std::collections::BTreeSet;
use std::path::Path;

use serde::{Deserialize, Serialize};
use serde_reflection::{ContainerFormat, Tracer, TracerConfig};

const RECORD_VARIABLE: &str = "ZONEMETA_RECORD_STORED_TYPES";

/// The layouts of some types and of all that they contain.
pub struct Schema {
    tracer: Tracer,
    lines: BTreeSet<String>,
}

impl Default for Schema {
    /// The sample values differ in each byte, so they show a change of width or byte order.
    fn default() -> Schema {
        let config = TracerConfig::default()
            .default_bool_value(true)
            .default_u8_value(0x81)
            .default_u16_value(0x0102)
            .default_u32_value(0x03_0405)
            .default_u64_value(0x0607_0809)
            .default_i64_value(-300)
            .default_f64_value(1.5)
            .default_borrowed_str_value("text")
            .default_string_value("text".into())
            // A UUID needs 16 bytes.
            .default_borrowed_bytes_value(b"0123456789abcdef")
            .default_byte_buf_value(vec![0xb1, 0xb2]);
        Schema { tracer: Tracer::new(config), lines: BTreeSet::new() }
    }
}

impl Schema {
    /// Also encodes a sample of `T`, or one of each variant.
    pub fn add_type<T: Deserialize<'static>>(&mut self, name: &str, encode: fn(&T) -> Vec<u8>) {
        let (_, samples) = self.tracer.trace_simple_type().unwrap_or_else(|error| panic!("{name}: {error}"));
        self.lines.extend(samples.iter().map(|sample| format_sample(name, &encode(sample))));
    }

    pub fn into_lines(mut self) -> BTreeSet<String> {
        let registry = self.tracer.registry().expect("declare_stored_types! must list every nested enum");
        for (name, container) in registry {
            match container {
                ContainerFormat::Enum(variants) => {
                    self.lines.extend(variants.iter().map(|(index, variant)| {
                        format!("{name} variant {index}: {}", format_layout(variant))
                    }))
                }
                container => _ = self.lines.insert(format!("{name} layout: {}", format_layout(&container))),
            }
        }
        self.lines
    }
}

fn format_layout(layout: &impl Serialize) -> String {
    serde_json::to_string(layout).expect("a complete layout has no variables").replace('"', "")
}

pub fn format_sample(name: &str, bytes: &[u8]) -> String {
    format!("{name} sample: {}", hex::encode(bytes))
}

/// Panics unless `lines` equal those in `stored-types/{name}.txt`. Added lines are written there on request.
pub fn check_recorded_lines(name: &str, lines: &BTreeSet<String>) {
    let path = Path::new("stored-types").join(name).with_extension("txt");
    let recorded = std::fs::read_to_string(&path).unwrap_or_default().lines().map(str::to_owned).collect();
    let join_difference = |left: &BTreeSet<String>, right: &BTreeSet<String>| -> String {
        left.difference(right).map(|line| format!("{line}\n")).collect()
    };
    let (removed, added) = (join_difference(&recorded, lines), join_difference(lines, &recorded));
    assert!(
        removed.is_empty(),
        "a stored format has changed; {path:?} has\n{removed}and the code has\n{added}"
    );
    if std::env::var_os(RECORD_VARIABLE).is_some() {
        std::fs::create_dir_all("stored-types")
            .and_then(|()| std::fs::write(&path, join_difference(lines, &BTreeSet::new())))
            .unwrap_or_else(|error| panic!("cannot write {path:?}: {error}"));
    } else {
        assert!(
            added.is_empty(),
            "{path:?} lacks these lines; set {RECORD_VARIABLE}=1 to add them:\n{added}"
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `codec::encode` accepts any wire type, so these crates would bypass the check with it.
    #[test]
    fn encode_only_stored_types_in_storage_crates() {
        let names = ["controller", "engine", "objects", "replication", "storage"];
        let mut paths = Vec::from(names.map(|name| Path::new("..").join(name).join("src")));
        while let Some(path) = paths.pop() {
            if path.is_dir() {
                paths.extend(path.read_dir().unwrap().map(|entry| entry.unwrap().path()));
                continue;
            }
            let source = std::fs::read_to_string(&path).unwrap();
            for call in ["codec::encode(", "codec::encode_into("] {
                assert!(!source.contains(call), "{path:?} calls {call}); expected codec::encode_stored");
            }
        }
    }
}
