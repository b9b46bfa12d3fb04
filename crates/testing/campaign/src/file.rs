//! Reads campaign files, applies `--set` overrides, and locates errors.

use std::path::Path;
use std::str::FromStr;

use flushline_dataset::ConfigError;
use serde_path_to_error::Segment;
use toml::de::{DeTable, DeValue};
use toml::{Table, Value};

use crate::{Campaign, FaultConfig};

/// Invalid input. `location` is `FILE:LINE`, a file name or a `--set` argument.
#[derive(Debug, thiserror::Error)]
#[error("{location}: {message}")]
pub struct CampaignError {
    pub location: String,
    pub message: String,
}

/// A `--set KEY=VALUE` argument. A value that is not valid TOML is taken as a string.
#[derive(Clone, Debug, derive_more::Display)]
#[display("{key}={value}")]
pub struct Override {
    key: String,
    value: Value,
}

impl FromStr for Override {
    type Err = &'static str;

    fn from_str(argument: &str) -> Result<Self, Self::Err> {
        let (key, text) =
            argument.split_once('=').ok_or("expected KEY=VALUE, such as load.ops_per_s=5000")?;
        let value = text.trim().parse().unwrap_or_else(|_| text.trim().into());
        Ok(Self { key: key.trim().replace('[', ".").replace(']', ""), value })
    }
}

impl Campaign {
    pub fn read_file(path: &Path, overrides: &[Override]) -> Result<Self, CampaignError> {
        let location = path.display().to_string();
        match std::fs::read_to_string(path) {
            // The defaults have no fault, so a truncated file would pass without testing anything.
            Ok(text)
                if text.trim_start_matches('\u{feff}').trim().is_empty()
                    && overrides.is_empty() =>
            {
                Err(CampaignError { location, message: "the file is empty".to_owned() })
            }
            Ok(text) => Self::parse_text(&location, &text, overrides),
            Err(error) => Err(CampaignError { location, message: error.to_string() }),
        }
    }

    /// Parses and validates `text`. An override also removes its key from `[vary]`.
    pub fn parse_text(
        file_name: &str,
        text: &str,
        overrides: &[Override],
    ) -> Result<Self, CampaignError> {
        let text = text.strip_prefix('\u{feff}').unwrap_or(text);
        let format_location = |offset: usize| {
            let newline_count = text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
            format!("{file_name}:{}", newline_count + 1)
        };
        let table: Table = text.parse().map_err(|error: toml::de::Error| CampaignError {
            location: format_location(error.span().map_or(0, |span| span.start)),
            message: error.to_string().trim_end().to_owned(),
        })?;
        build_campaign(table.into(), overrides).map_err(|error| {
            let location = match overrides.iter().find(|set| do_keys_overlap(&set.key, &error.key))
            {
                Some(set) => format!("--set {}", set.key),
                None => format_location(find_key_offset(text, &error.key)),
            };
            CampaignError { location, message: error.to_string() }
        })
    }

    /// Returns a campaign file that parses to `self`.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("a campaign is a TOML table")
    }
}

fn build_campaign(mut root: Value, overrides: &[Override]) -> Result<Campaign, ConfigError> {
    for set in overrides {
        set_value(&mut root, &set.key, &set.value)?;
    }
    let mut campaign = deserialize_campaign(root)?;
    campaign.validate_vary(&Vec::from_iter(overrides.iter().map(|set| &*set.key)))?;
    Ok(campaign)
}

pub(crate) fn deserialize_campaign(root: Value) -> Result<Campaign, ConfigError> {
    let entries = root.get("faults").and_then(Value::as_array).into_iter().flatten();
    for (index, entry) in entries.enumerate() {
        if let Some(error) = entry.as_table().and_then(find_invalid_fault_key) {
            return Err(ConfigError { key: format!("faults.{index}.{}", error.key), ..error });
        }
    }
    let campaign: Campaign = serde_path_to_error::deserialize(root).map_err(|error| {
        let segments = error.path().iter().map(|segment| match segment {
            Segment::Seq { index } => index.to_string(),
            _ => segment.to_string(),
        });
        let key = segments.collect::<Vec<_>>().join(".");
        ConfigError { key, message: replace_type_name(error.inner().message()) }
    })?;
    campaign.validate()?;
    Ok(campaign)
}

/// Serde reports no path inside a flattened enum, so this finds the key without which the error of a
/// `[[faults]]` entry changes.
fn find_invalid_fault_key(entry: &Table) -> Option<ConfigError> {
    let get_error =
        |entry: Table| Some(entry.try_into::<FaultConfig>().err()?.message().to_owned());
    let message = get_error(entry.clone())?;
    let mut remainder = entry.clone();
    let keys = entry.keys().map(String::as_str).filter(|&key| key != "kind").chain(["kind"]);
    let key = keys.into_iter().find(|&key| {
        remainder.remove(key);
        get_error(remainder.clone()).as_ref() != Some(&message)
    })?;
    // Unlike TOML, JSON lists the keys that are not set.
    let minimal_entry = Table::from_iter([("kind".to_owned(), entry.get("kind")?.clone())]);
    let fields = minimal_entry.try_into::<FaultConfig>().map(|fault| serde_json::json!(fault));
    let message = match fields {
        Ok(serde_json::Value::Object(fields)) if !fields.contains_key(key) => {
            let accepted: Vec<_> = fields.keys().map(String::as_str).collect();
            format!("kind {} accepts only {}", entry["kind"], accepted.join(", "))
        }
        _ => replace_type_name(&message),
    };
    Some(ConfigError { key: key.to_owned(), message })
}

/// Replaces the Rust type at the end of a serde message with the values that it accepts.
fn replace_type_name(message: &str) -> String {
    let Some((start, type_name)) = message.rsplit_once("expected ") else {
        return message.to_owned();
    };
    let accepted = match type_name {
        "u8" => "an integer from 0 to 255",
        "u16" => "an integer from 0 to 65535",
        "u32" => "an integer from 0 to 4294967295",
        "u64" | "usize" => "a non-negative integer",
        "f64" => "a number",
        _ if type_name.starts_with("struct ") => "a table",
        _ => type_name,
    };
    format!("{start}expected {accepted}")
}

/// Whether one dotted key equals or contains the other.
pub(crate) fn do_keys_overlap(first: &str, second: &str) -> bool {
    first.split('.').zip(second.split('.')).all(|(first, second)| first == second)
}

/// Sets the dotted `key`, in which a number indexes an array, and creates missing tables.
pub(crate) fn set_value(root: &mut Value, key: &str, value: &Value) -> Result<(), ConfigError> {
    let reject_key = |message| ConfigError { key: key.to_owned(), message };
    let mut current = root;
    for segment in key.split('.') {
        current = match current {
            Value::Table(table) => table.entry(segment).or_insert_with(|| Table::new().into()),
            Value::Array(array) => {
                let message = format!("expected an index below {}, found {segment}", array.len());
                let index = segment.parse::<usize>().ok();
                index.and_then(|index| array.get_mut(index)).ok_or_else(|| reject_key(message))?
            }
            other => {
                return Err(reject_key(format!(
                    "expected a table before {segment}, found {other}"
                )));
            }
        };
    }
    *current = value.clone();
    Ok(())
}

/// Returns the offset in `text` of the longest prefix of the dotted `key` that it defines.
fn find_key_offset(text: &str, key: &str) -> usize {
    let root = DeValue::Table(DeTable::parse(text).expect("the text parsed before").into_inner());
    let (mut current, mut offset, mut remainder) = (&root, 0, key);
    loop {
        let (segment, rest) = remainder.split_once('.').unwrap_or((remainder, ""));
        // The keys of `[vary]` contain dots.
        let child = current.get(remainder).or_else(|| current.get(segment));
        let Some(child) = child.or_else(|| current.get(segment.parse::<usize>().ok()?)) else {
            return offset;
        };
        (current, offset, remainder) = (child.get_ref(), child.span().start, rest);
    }
}
