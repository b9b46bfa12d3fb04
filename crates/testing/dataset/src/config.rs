//! The `[namespace]` section of a campaign.

use std::fmt::Display;
use std::ops::RangeInclusive;

use flushline_protocol::MAX_NAME_BYTES;
use serde::{Deserialize, Serialize};

pub const MAX_FILE_COUNT: u64 = 1 << 40;
pub const MAX_DEPTH: u32 = 64;
pub const MAX_DIRECTORY_SIZE: u64 = 100_000_000;
const MAX_SIZE_CLASS_COUNT: usize = 16;
/// Shorter names could not distinguish the files of the largest directory.
const MIN_NAME_LIMIT_BYTES: u32 = 8;

/// A value that is well-formed but not accepted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{key}: {message}")]
pub struct ConfigError {
    /// The dotted path from the top of the campaign, such as `phases.1.ops_per_s`.
    pub key: String,
    /// Names the value and the accepted values.
    pub message: String,
}

/// Fails unless the `value` of `key` is in `accepted`. NaN is in no range.
pub fn check_range<T: PartialOrd + Display>(
    key: impl Display,
    value: T,
    accepted: RangeInclusive<T>,
) -> Result<(), ConfigError> {
    if accepted.contains(&value) {
        return Ok(());
    }
    let message = format!("expected {} to {}, found {value}", accepted.start(), accepted.end());
    Err(ConfigError { key: key.to_string(), message })
}

/// Fails unless the `percentages` of `key` add up to 100.
pub fn check_percent_sum(
    key: impl Display,
    percentages: impl Iterator<Item = f64>,
) -> Result<(), ConfigError> {
    let sum: f64 = percentages.sum();
    if (sum - 100.0).abs() < 1e-6 {
        return Ok(());
    }
    let message = format!("expected percentages that add up to 100, found a sum of {}", sum + 0.0);
    Err(ConfigError { key: key.to_string(), message })
}

/// The shape of the initial namespace. The default is a small climate archive.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NamespaceConfig {
    /// The exact number of regular files. With 0, only the root exists.
    pub files: u64,
    /// By default, the seed of the campaign. Runs with equal namespaces share their base images.
    pub seed: Option<u32>,
    /// Path components of a file, its own name included.
    pub depth: Spread,
    /// The length of a file's name.
    pub name_bytes: Spread,
    pub directory_sizes: Vec<DirectorySizeClass>,
}

/// A distribution of integers that is densest at its median.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Spread {
    pub min: u32,
    pub median: u32,
    pub max: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DirectorySizeClass {
    /// The inclusive bounds of a log-uniform number of files per directory.
    pub entries: [u64; 2],
    pub percent_of_files: f64,
}

impl Default for NamespaceConfig {
    fn default() -> Self {
        Self {
            files: 10_000,
            seed: None,
            depth: Spread { min: 3, median: 12, max: 18 },
            name_bytes: Spread { min: 4, median: 60, max: 255 },
            directory_sizes: vec![
                DirectorySizeClass { entries: [1, 10], percent_of_files: 10.0 },
                DirectorySizeClass { entries: [11, 1000], percent_of_files: 55.0 },
                DirectorySizeClass { entries: [1001, 100_000], percent_of_files: 35.0 },
            ],
        }
    }
}

impl NamespaceConfig {
    pub fn select_seed(&self, campaign_seed: u64) -> u64 {
        self.seed.map_or(campaign_seed, u64::from)
    }

    /// The default shape with `files` files.
    pub fn with_files(files: u64) -> Self {
        Self { files, ..Self::default() }
    }

    pub fn validate(&self) -> Result<(), ConfigError> {
        check_range("namespace.files", self.files, 0..=MAX_FILE_COUNT)?;
        self.depth.validate("namespace.depth", 2..=MAX_DEPTH)?;
        let max_name_bytes = MAX_NAME_BYTES as u32;
        self.name_bytes.validate("namespace.name_bytes", 1..=max_name_bytes)?;
        let accepted_limits = MIN_NAME_LIMIT_BYTES..=max_name_bytes;
        check_range("namespace.name_bytes.max", self.name_bytes.max, accepted_limits)?;

        let key = "namespace.directory_sizes";
        check_range(key, self.directory_sizes.len(), 1..=MAX_SIZE_CLASS_COUNT)?;
        for (index, class) in self.directory_sizes.iter().enumerate() {
            let [min, max] = class.entries;
            check_range(format!("{key}.{index}.entries.0"), min, 1..=MAX_DIRECTORY_SIZE)?;
            check_range(format!("{key}.{index}.entries.1"), max, min..=MAX_DIRECTORY_SIZE)?;
            let percent_key = format!("{key}.{index}.percent_of_files");
            check_range(percent_key, class.percent_of_files, 0.0..=100.0)?;
        }
        check_percent_sum(key, self.directory_sizes.iter().map(|class| class.percent_of_files))
    }
}

impl Spread {
    fn validate(&self, key: &str, accepted: RangeInclusive<u32>) -> Result<(), ConfigError> {
        let limit = *accepted.end();
        check_range(format!("{key}.min"), self.min, accepted)?;
        check_range(format!("{key}.median"), self.median, self.min..=limit)?;
        check_range(format!("{key}.max"), self.max, self.median..=limit)
    }
}
