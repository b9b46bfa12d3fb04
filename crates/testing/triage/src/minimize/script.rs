//! A list of steps of which every sublist is a valid scenario.
//!
//! Steps refer to the inodes, names and clients of the recorded run. Paths and short names are
//! assigned only when the text is written, so removing a `mkdir` moves the directory's content to
//! its nearest remaining ancestor instead of invalidating it. Replicas are renumbered then too, so a
//! fault of a leader still hits the leader after the earlier failovers are removed.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use flushline_campaign::ClusterConfig;
use flushline_protocol::{
    ClientId, InodeId, LEADER_LEASE_DURATION, Name, ReplicaId, ReplicaIndex, ShardId,
};

const DAMAGING_WORDS: &[&str] =
    &["--empty-disk", "--old-disk", "corrupt-block", "flip-bit", "fail-read"];

pub(crate) type EntryKey = (InodeId, Name);

#[derive(Clone)]
pub(crate) enum Word {
    Text(String),
    Inode(InodeId),
    Entry(EntryKey),
    /// The entry under which the step creates the inode.
    NewEntry(EntryKey, InodeId),
}

#[derive(Clone)]
pub(crate) enum Command {
    /// Creates a part of the initial namespace, and waits for the result.
    Setup(Vec<Word>),
    Client(ClientId, Vec<Word>),
    Fault {
        replica: ReplicaId,
        text: String,
        /// The leader of the replica's shard in the recorded run, if the step starts a fault.
        leader: Option<ReplicaIndex>,
    },
    /// A line without a subject.
    Cluster(String),
    /// Marks the time of the violation, until which the faults last.
    End,
}

#[derive(Clone)]
pub(crate) struct ScriptStep {
    /// Since the previous step.
    pub delay_us: u64,
    pub command: Arc<Command>,
}

/// Displays as a scenario file.
#[derive(Clone)]
pub struct Script {
    pub(crate) seed: u64,
    pub(crate) cluster: ClusterConfig,
    /// Further `KEY=VALUE` settings.
    pub(crate) settings: Vec<String>,
    pub(crate) steps: Vec<ScriptStep>,
    /// The parent in which each directory was created.
    pub(crate) parents: Arc<BTreeMap<InodeId, InodeId>>,
}

impl Script {
    /// Counts every line other than a setting, sleeps included.
    pub fn count_steps(&self) -> usize {
        self.format_steps().len()
    }

    /// Whether the steps destroy data on a majority of some shard. A campaign lets a shard recover
    /// between such faults, but the reduction may have removed that time.
    pub fn damages_majority(&self) -> bool {
        let is_damaged = |replica: &ReplicaId| {
            self.steps.iter().any(|step| {
                matches!(&*step.command, Command::Fault { replica: id, text, .. }
                    if id == replica && DAMAGING_WORDS.iter().any(|word| text.contains(word)))
            })
        };
        self.cluster.list_shards().any(|shard| {
            let damaged_count = self.cluster.list_shard_replicas(shard).filter(is_damaged).count();
            damaged_count > usize::from(self.cluster.replicas / 2)
        })
    }

    /// The setup is followed by a delay, because a new object gets no lease.
    pub(crate) fn enable_leases(&mut self) {
        self.settings.push("load.leases='always'".to_owned());
        let first_step =
            self.steps.iter_mut().find(|step| !matches!(*step.command, Command::Setup(_)));
        first_step
            .into_iter()
            .for_each(|step| step.delay_us += LEADER_LEASE_DURATION.as_micros() as u64);
    }

    /// Removes the setup of each entry that no other step uses. Returns whether there was one.
    pub(crate) fn remove_unused_setup(&mut self) -> bool {
        let (mut inodes, mut entries) = (BTreeSet::new(), BTreeSet::new());
        let previous_length = self.steps.len();
        // A step uses only what earlier steps create.
        self.steps.reverse();
        self.steps.retain(|step| {
            let words = match &*step.command {
                Command::Setup(words) => {
                    let is_used = |word: &Word| {
                        matches!(word, Word::NewEntry(key, inode)
                            if entries.contains(key) || inodes.contains(inode))
                    };
                    if !words.iter().any(is_used) {
                        return false;
                    }
                    words
                }
                Command::Client(_, words) => words,
                Command::Fault { .. } | Command::Cluster(_) | Command::End => return true,
            };
            for word in words {
                match word {
                    Word::Text(_) => {}
                    Word::Inode(inode) => _ = inodes.insert(*inode),
                    Word::Entry(key) | Word::NewEntry(key, _) => {
                        inodes.insert(key.0);
                        entries.insert(key.clone());
                    }
                }
            }
            true
        });
        self.steps.reverse();
        self.steps.len() < previous_length
    }

    fn format_steps(&self) -> Vec<String> {
        let mut names = ShortNames {
            parents: &self.parents,
            paths: [(InodeId::ROOT, String::new())].into(),
            entries: BTreeMap::new(),
        };
        let (mut lines, mut clients) = (Vec::new(), BTreeMap::new());
        let leaders = self.find_first_leaders();
        let is_same_fault = |first: &ScriptStep, second: &ScriptStep| {
            matches!((&*first.command, &*second.command),
                (Command::Fault { text: first, .. }, Command::Fault { text: next, .. })
                    if first == next && second.delay_us == 0)
        };
        for steps in self.steps.chunk_by(is_same_fault) {
            if steps[0].delay_us > 0 {
                lines.push(format!("sleep {}ms", steps[0].delay_us as f64 / 1e3));
            }
            lines.extend(match &*steps[0].command {
                Command::Setup(words) => {
                    names.format_words(words).map(|text| format!("c0: {text}"))
                }
                Command::Client(client, words) => names
                    .format_words(words)
                    .map(|text| format!("c{}: {text}", assign_number(&mut clients, *client))),
                Command::Cluster(line) => Some(line.clone()),
                Command::End => None,
                Command::Fault { text, .. } => {
                    Some(format!("{}: try {text}", self.format_replicas(steps, &leaders)))
                }
            });
        }
        lines
    }

    /// Returns the recorded leader of each shard at the shard's first fault.
    fn find_first_leaders(&self) -> BTreeMap<ShardId, ReplicaIndex> {
        let mut leaders = BTreeMap::new();
        for step in &self.steps {
            if let Command::Fault { replica, leader: Some(leader), .. } = *step.command {
                leaders.entry(replica.shard).or_insert(leader);
            }
        }
        leaders
    }

    /// Rotates the indexes in each shard, so that its entry in `leaders` becomes the preferred
    /// leader, which wins the first election.
    fn format_replicas(
        &self,
        steps: &[ScriptStep],
        leaders: &BTreeMap<ShardId, ReplicaIndex>,
    ) -> String {
        let is_target = |&ReplicaId { shard, index }: &ReplicaId| {
            let count = self.cluster.replicas;
            let preferred = shard.get_preferred_leader(count);
            let leader = leaders.get(&shard).unwrap_or(&preferred);
            let index = ReplicaIndex((index.0 + leader.0 + count - preferred.0) % count);
            steps.iter().any(|step| {
                matches!(*step.command, Command::Fault { replica, .. }
                    if replica == ReplicaId { shard, index })
            })
        };
        let mut targets = Vec::new();
        for shard in self.cluster.list_shards() {
            let list_replicas = || self.cluster.list_shard_replicas(shard);
            if list_replicas().all(|replica| is_target(&replica)) {
                targets.push(format!("s{shard}"));
            } else {
                targets
                    .extend(list_replicas().filter(is_target).map(|replica| replica.to_string()));
            }
        }
        targets.join(",")
    }
}

impl fmt::Display for Script {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "set seed={}", self.seed)?;
        writeln!(formatter, "set cluster.shards={}", self.cluster.shards)?;
        writeln!(formatter, "set cluster.replicas={}", self.cluster.replicas)?;
        self.settings.iter().try_for_each(|setting| writeln!(formatter, "set {setting}"))?;
        writeln!(formatter, "\n{}", self.format_steps().join("\n"))
    }
}

struct ShortNames<'a> {
    parents: &'a BTreeMap<InodeId, InodeId>,
    paths: BTreeMap<InodeId, String>,
    entries: BTreeMap<&'a EntryKey, usize>,
}

impl<'a> ShortNames<'a> {
    /// Returns `None` if a word refers to a file that no earlier step creates.
    fn format_words(&mut self, words: &'a [Word]) -> Option<String> {
        let words = words.iter().map(|word| match word {
            Word::Text(text) => Some(text.clone()),
            Word::Inode(inode) => {
                self.find_path(*inode).map(|path| format!("/{}", path.trim_start_matches('/')))
            }
            Word::Entry(key) => self.format_entry(key),
            Word::NewEntry(key, inode) => {
                self.format_entry(key).inspect(|path| _ = self.paths.insert(*inode, path.clone()))
            }
        });
        Some(words.collect::<Option<Vec<_>>>()?.join(" "))
    }

    fn format_entry(&mut self, key: &'a EntryKey) -> Option<String> {
        let number = assign_number(&mut self.entries, key);
        Some(format!("{}/n{number}", self.find_path(key.0)?))
    }

    fn find_path(&self, inode: InodeId) -> Option<&String> {
        let mut ancestors =
            std::iter::successors(Some(inode), |child| self.parents.get(child).copied());
        ancestors.find_map(|ancestor| self.paths.get(&ancestor))
    }
}

/// Numbers keys from 1, in the order of their first use.
fn assign_number<K: Ord>(numbers: &mut BTreeMap<K, usize>, key: K) -> usize {
    let next_number = numbers.len() + 1;
    *numbers.entry(key).or_insert(next_number)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_script(commands: impl IntoIterator<Item = Command>) -> Script {
        let steps = commands
            .into_iter()
            .map(|command| ScriptStep { delay_us: 0, command: Arc::new(command) });
        Script {
            seed: 0,
            cluster: ClusterConfig::default(),
            settings: Vec::new(),
            steps: steps.collect(),
            parents: Arc::new([(InodeId(7), InodeId::ROOT)].into()),
        }
    }

    #[test]
    fn content_of_a_removed_directory_moves_to_its_parent() {
        let build_creation =
            |parent, id| Word::NewEntry((parent, Name::new("name").unwrap()), InodeId(id));
        let words = [
            build_creation(InodeId::ROOT, 7),
            build_creation(InodeId(7), 8),
            Word::Inode(InodeId(8)),
        ];
        let mut script = build_script(words.map(|word| Command::Setup(vec![word])));
        for expected in ["c0: /n1;c0: /n1/n2;c0: /n1/n2", "c0: /n1;c0: /n1", ""] {
            assert_eq!(script.format_steps().join(";"), expected);
            script.steps.remove(0);
        }
    }

    #[test]
    fn only_used_entries_and_their_ancestors_keep_their_setup() {
        let build_key = |parent, name| (parent, Name::new(name).unwrap());
        let build_setup = |parent, name, id| {
            Command::Setup(vec![Word::NewEntry(build_key(parent, name), InodeId(id))])
        };
        let mut script = build_script([
            build_setup(InodeId::ROOT, "unused", 6),
            build_setup(InodeId::ROOT, "parent", 7),
            build_setup(InodeId(7), "unused", 8),
            build_setup(InodeId(7), "used", 9),
            Command::Client(ClientId(1), vec![Word::Entry(build_key(InodeId(7), "used"))]),
        ]);
        assert!(script.remove_unused_setup());
        assert_eq!(script.format_steps(), ["c0: /n1", "c0: /n1/n2", "c1: /n1/n2"]);
        assert!(!script.remove_unused_setup());
    }

    #[test]
    fn fault_follows_the_leader_when_an_earlier_failover_is_removed() {
        let mut script = build_script([(0, "kill"), (2, "pause")].map(|(index, text)| {
            let replica = ReplicaId { shard: ShardId(0), index: ReplicaIndex(index) };
            Command::Fault { replica, text: text.into(), leader: Some(replica.index) }
        }));
        assert_eq!(script.format_steps(), ["s0r0: try kill", "s0r2: try pause"]);
        script.steps.remove(0);
        assert_eq!(script.format_steps(), ["s0r0: try pause"]);
    }

    #[test]
    fn two_empty_disks_of_three_damage_a_majority() {
        for (count, expected) in [(1, false), (2, true)] {
            let replicas = ClusterConfig::default().list_replicas().take(count);
            let script = build_script(replicas.map(|replica| Command::Fault {
                replica,
                text: "power-on --empty-disk".into(),
                leader: None,
            }));
            assert_eq!(script.damages_majority(), expected);
        }
    }
}
