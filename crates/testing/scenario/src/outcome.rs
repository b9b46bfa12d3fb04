//! Results as words, such as `ok provisional mode=644`, and what a line expects of them.

use std::collections::BTreeMap;

use flushline_client_core::{Failure, Response, UnsavedOperation};
use flushline_protocol::{Attributes, Errno, InodeId, Success};

/// Other than errnos. Those that end in `=` take a value.
const RESULT_WORDS: &str = "ok saved provisional lost evicted timeout unavailable both neither \
    first second ascending consecutive cached kind= shard= stripes= created= mode= uid= gid= links= \
    size= names= count= value= gaps=";

#[derive(derive_more::Display)]
#[display("{}", _0.join(" "))]
pub struct Outcome(pub Vec<String>);

impl From<Failure> for Outcome {
    fn from(failure: Failure) -> Self {
        Self(vec![describe_failure(failure)])
    }
}

impl Outcome {
    /// Whether the operation ended without a reply, so that its deadline decided the result.
    pub fn is_expired(&self) -> bool {
        self.0.first().is_some_and(|word| ["timeout", "unavailable"].contains(&word.as_str()))
    }

    /// `created_paths` gives the path with which the scenario created each inode.
    pub fn from_result(
        result: &Result<Response, Failure>,
        created_paths: &BTreeMap<InodeId, String>,
    ) -> Self {
        let response = match result {
            Ok(response) => response,
            Err(failure) => return Self::from(*failure),
        };
        let durability = if response.is_saved { "saved" } else { "provisional" };
        let mut words = vec!["ok".to_owned(), durability.to_owned()];
        let describe_inode = |id: InodeId, kind| {
            let stripes = id.is_striped().then(|| format!("stripes={}", id.stripe_count()));
            let created = created_paths.get(&id).map(|path| format!("created={path}"));
            [format!("kind={kind}"), format!("shard={}", id.shard())]
                .into_iter()
                .chain(stripes)
                .chain(created)
        };
        let describe_names = |names: Vec<String>| {
            [format!("count={}", names.len()), format!("names={}", names.join(","))]
        };
        match &response.success {
            Success::Found { child, .. } | Success::Changed(child) => {
                words.extend(describe_inode(child.id, child.kind))
            }
            &Success::Attributes(Attributes {
                id, kind, mode, uid, gid, link_count, size, ..
            }) => {
                words.extend(describe_inode(id, kind));
                let fields =
                    format!("mode={mode:o} uid={uid} gid={gid} links={link_count} size={size}");
                words.extend(fields.split(' ').map(str::to_owned));
            }
            Success::Page { entries, .. } => {
                words.extend(describe_names(
                    entries.iter().map(|entry| format_bytes(entry.name.as_bytes())).collect(),
                ));
            }
            Success::XattrNames(names) => {
                words.extend(describe_names(names.iter().map(|name| format_bytes(name)).collect()));
            }
            Success::Bytes(bytes) => words.push(format!("value={}", format_bytes(bytes))),
            Success::Usage { inode_count, .. } => words.push(format!("count={inode_count}")),
            _ => {}
        }
        Self(words)
    }

    pub fn from_fsync(unsaved: &[UnsavedOperation]) -> Self {
        Self(match unsaved.first() {
            None => vec!["ok".to_owned()],
            Some(first) => {
                vec![describe_failure(first.failure), format!("count={}", unsaved.len())]
            }
        })
    }
}

fn format_bytes(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into_owned()
}

fn describe_failure(failure: Failure) -> String {
    match failure {
        Failure::Errno(errno) => errno.to_string(),
        Failure::Lost => "lost".into(),
        Failure::Evicted => "evicted".into(),
        Failure::TimedOut => "timeout".into(),
        _ => "unavailable".into(),
    }
}

/// Alternatives separated by `or`. One is met if the outcome has all its words.
#[derive(derive_more::Display)]
#[display("{}", _0.join(" "))]
pub struct Expectation(Vec<String>);

impl Expectation {
    pub fn parse_words(words: &[String]) -> Result<Self, String> {
        let is_known = |word: &str| {
            let key = word.split_inclusive('=').next().unwrap_or_default();
            word.parse::<Errno>().is_ok() || RESULT_WORDS.split(' ').any(|known| known == key)
        };
        for alternative in words.split(|word| word == "or") {
            if alternative.is_empty() || !alternative.iter().all(|word| is_known(word)) {
                return Err(format!(
                    "expected an errno or any of `{RESULT_WORDS}` as the result, found `{}`",
                    alternative.join(" ")
                ));
            }
        }
        Ok(Self(words.to_vec()))
    }

    pub fn is_met_by(&self, outcome: &Outcome) -> bool {
        let mut alternatives = self.0.split(|word| word == "or");
        alternatives.any(|words| words.iter().all(|word| outcome.0.contains(word)))
    }
}

impl Default for Expectation {
    fn default() -> Self {
        Self(vec!["ok".to_owned()])
    }
}
