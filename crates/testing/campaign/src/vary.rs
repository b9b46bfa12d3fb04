//! `[vary]`: the values and profiles among which each seed chooses.

use flushline_dataset::{ConfigError, check_range};
use flushline_random::Random;
use toml::Value;

use crate::config::PERCENT;
use crate::file::{deserialize_campaign, do_keys_overlap, set_value};
use crate::{Campaign, CampaignError};

/// Its values are profiles: tables of dotted keys that are set together, after all other keys.
pub const PROFILES_KEY: &str = "profiles";
/// In a profile, the share of the seeds that take it.
const PERCENT_KEY: &str = "percent";

/// A dotted key and its value.
type Choice<'a> = (&'a String, &'a Value);

impl Campaign {
    /// Returns the campaign that `seed` runs, in which each key of `[vary]` has one of its values.
    pub fn resolve(&self, seed: u64) -> Result<Self, CampaignError> {
        let mut random = Random::new(seed);
        let lists = self.vary.iter().filter(|(key, _)| *key != PROFILES_KEY);
        let mut choices: Vec<_> =
            lists.map(|(key, values)| (key, &values[random.sample_index(values.len())])).collect();
        let mut remainder = 100.0 * random.sample_fraction();
        let profile = self.vary.get(PROFILES_KEY).into_iter().flatten().find(|profile| {
            remainder -= get_percent(profile).unwrap_or(0.0);
            remainder < 0.0
        });
        choices.extend(profile.into_iter().flat_map(list_choices));
        let campaign = self.apply_choices(choices).map_err(|error| CampaignError {
            location: format!("[vary] of campaign \"{}\" with seed {seed}", self.name),
            message: error.to_string(),
        })?;
        Ok(Self { seed, ..campaign })
    }

    /// Removes whatever conflicts with `overridden_keys`, and checks each remaining value by itself.
    pub(crate) fn validate_vary(&mut self, overridden_keys: &[&str]) -> Result<(), ConfigError> {
        let is_overridden =
            |key: &str| overridden_keys.iter().any(|overridden| do_keys_overlap(overridden, key));
        let mut profiles = self.vary.remove(PROFILES_KEY).unwrap_or_default();
        self.vary.retain(|key, _| !is_overridden(key));
        for (key, values) in &self.vary {
            let reject_values = |message| ConfigError { key: format!("vary.{key}"), message };
            if values.is_empty() {
                return Err(reject_values("expected at least one value".to_owned()));
            }
            for value in values {
                let result = self.apply_choices([(key, value)]);
                result.map_err(|error| reject_values(error.to_string()))?;
            }
        }
        if !overridden_keys.is_empty() && !is_overridden("vary") {
            profiles.retain(|profile| self.apply_choices(list_choices(profile)).is_ok());
        }
        profiles.retain(|profile| !list_choices(profile).any(|(key, _)| is_overridden(key)));
        self.validate_profiles(&profiles)?;
        self.vary.extend((!profiles.is_empty()).then(|| (PROFILES_KEY.to_owned(), profiles)));
        Ok(())
    }

    fn validate_profiles(&self, profiles: &[Value]) -> Result<(), ConfigError> {
        for (index, profile) in profiles.iter().enumerate() {
            let key = format!("vary.{PROFILES_KEY}.{index}");
            let reject_profile = |message| ConfigError { key: key.clone(), message };
            let percent = get_percent(profile).ok_or_else(|| {
                reject_profile(format!("expected a table with a number for `{PERCENT_KEY}`"))
            })?;
            let sum: f64 = profiles[..=index].iter().filter_map(get_percent).sum();
            check_range(format!("{key}.{PERCENT_KEY}"), percent, PERCENT)?;
            if sum > 100.0 + 1e-6 {
                let message = format!("expected at most 100 percent in all profiles, found {sum}");
                return Err(reject_profile(message));
            }
            let result = self.apply_choices(list_choices(profile));
            result.map_err(|error| reject_profile(error.to_string()))?;
        }
        Ok(())
    }

    fn apply_choices<'a>(
        &self,
        choices: impl IntoIterator<Item = Choice<'a>>,
    ) -> Result<Self, ConfigError> {
        let base = Self { seed: 0, vary: Default::default(), ..self.clone() };
        let mut root = Value::try_from(base).expect("a campaign is a TOML table");
        for (key, value) in choices {
            set_value(&mut root, key, value)?;
        }
        deserialize_campaign(root)
    }
}

fn get_percent(profile: &Value) -> Option<f64> {
    profile.get(PERCENT_KEY)?.clone().try_into().ok()
}

fn list_choices(profile: &Value) -> impl Iterator<Item = Choice<'_>> {
    profile.as_table().into_iter().flatten().filter(|(key, _)| *key != PERCENT_KEY)
}
