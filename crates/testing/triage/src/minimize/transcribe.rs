//! Translates the inputs of a simulated run into the steps of a scenario.
//!
//! Credentials, client clocks and pauses, attribute values, page limits, replacements of members and
//! the faults of new members are not translated.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use flushline_campaign::{Action, Campaign, DiskContent};
use flushline_dataset::Dataset;
use flushline_drive::DriveFault;
use flushline_protocol::{
    Attributes, ClientId, Durability, EndpointSet, FileKind, ImportedEntry, InodeId,
    NamespaceRecord, NetworkRule, Operation, ReplicaId, ReplicaIndex, RequestId, ShardId,
    Timestamp,
};
use flushline_sim::{InputTrace, RunInput};

use crate::minimize::script::{Command, Script, ScriptStep, Word};

/// The targets of a network fault, its command, and the id of its rules.
type NetworkFault = (Vec<ReplicaId>, String, u64);

/// The prefixes of the commands that start no fault.
const REPAIR_COMMANDS: &[&str] =
    &["power-on", "save-disk", "resume", "thaw", "free-disk", "restore-network"];

#[derive(Default)]
struct Transcriber {
    shard_count: u16,
    replica_count: u8,
    steps: Vec<ScriptStep>,
    /// Since the last step.
    delay_us: u64,
    parents: BTreeMap<InodeId, InodeId>,
    network_faults: BTreeSet<NetworkFault>,
    leaders: BTreeMap<ShardId, ReplicaIndex>,
    /// Those that have called since the last death of a client.
    connected_clients: BTreeSet<ClientId>,
}

/// `campaign` is resolved for the seed that produced `inputs`.
pub fn transcribe_inputs(campaign: &Campaign, inputs: InputTrace, end_time: Timestamp) -> Script {
    let mut transcriber = Transcriber {
        shard_count: campaign.get_final_cluster().shards,
        replica_count: campaign.cluster.replicas,
        ..Default::default()
    };
    transcriber.add_initial_namespace(campaign);
    let mut previous_time_us = None;
    for (time, input) in inputs.0.into_iter().take_while(|(time, _)| *time <= end_time) {
        let time_us = time.0 / 1000;
        transcriber.delay_us += time_us - previous_time_us.replace(time_us).unwrap_or(time_us);
        transcriber.add_input(input);
    }
    transcriber.delay_us += previous_time_us.map_or(0, |time_us| end_time.0 / 1000 - time_us);
    transcriber.add_step(Command::End);
    let Transcriber { steps, parents, .. } = transcriber;
    let settings = list_settings(campaign);
    // In the script, added shards exist from the start.
    Script {
        seed: 0,
        cluster: campaign.get_final_cluster(),
        settings,
        steps,
        parents: Arc::new(parents),
    }
}

fn list_settings(campaign: &Campaign) -> Vec<String> {
    let table = toml::Table::try_from(campaign).expect("a campaign is a TOML table");
    let mut settings =
        vec![format!("load.operation_deadline_s={}", campaign.load.operation_deadline_s)];
    for section in ["disk", "store", "network", "limits"] {
        let keys = table.get(section).and_then(toml::Value::as_table).into_iter().flatten();
        settings.extend(keys.map(|(key, value)| format!("{section}.{key}={value}")));
    }
    settings
}

impl Transcriber {
    fn add_step(&mut self, command: Command) {
        let delay_us = std::mem::take(&mut self.delay_us);
        self.steps.push(ScriptStep { delay_us, command: Arc::new(command) });
    }

    fn add_fault(&mut self, replicas: &[ReplicaId], text: &str) {
        let is_repair = REPAIR_COMMANDS.iter().any(|command| text.starts_with(command));
        for &replica in replicas {
            if replica.index.0 < self.replica_count {
                let leader = self.leaders.get(&replica.shard).copied();
                let leader = leader.filter(|index| !is_repair && index.0 < self.replica_count);
                self.add_step(Command::Fault { replica, text: text.into(), leader });
            }
        }
    }

    /// As steps, the initial namespace is reduced too, and no longer depends on the seed.
    fn add_initial_namespace(&mut self, campaign: &Campaign) {
        let dataset = Dataset::new(&campaign.namespace, campaign.cluster.shards, campaign.seed);
        let mut entries = BTreeMap::<_, Vec<_>>::new();
        for record in campaign.cluster.list_shards().flat_map(|shard| dataset.stream_records(shard))
        {
            if let NamespaceRecord::Entry { parent, entry } = record {
                entries.entry(parent).or_default().push(entry);
            }
        }
        let mut directories = vec![InodeId::ROOT];
        while let Some(parent) = directories.pop() {
            for entry in entries.remove(&parent).unwrap_or_default() {
                let (name, id, mode) = (entry.name, entry.child.id, 0);
                let words = self.translate_operation(match entry.child.kind {
                    FileKind::Directory => {
                        directories.push(id);
                        Operation::Mkdir { parent, name, id, mode }
                    }
                    kind => Operation::Create { parent, name, id, kind, mode, device: 0 },
                });
                self.add_step(Command::Setup(words));
            }
        }
    }

    fn add_input(&mut self, input: RunInput) {
        match input {
            RunInput::Operation { id: RequestId { client, .. }, operation, durability } => {
                let mut words = vec![to_word("try")];
                words.extend(self.translate_operation(operation));
                words.extend((durability == Durability::Async).then(|| to_word("--async")));
                self.connected_clients.insert(client);
                self.add_step(Command::Client(client, words));
            }
            RunInput::NewLeader(leader) => _ = self.leaders.insert(leader.shard, leader.index),
            RunInput::Fsync(client) => {
                self.add_step(Command::Client(client, vec![to_word("try fsync")]))
            }
            RunInput::ClientDeath(client) => {
                self.connected_clients.remove(&client);
                self.add_step(Command::Client(client, vec![to_word("die")]));
                // In a campaign, a death closes the connections of the other clients too.
                for client in std::mem::take(&mut self.connected_clients) {
                    self.add_step(Command::Client(client, vec![to_word("reconnect")]));
                }
            }
            RunInput::Backup { killed_at } => {
                let option = format_option("kill-at", killed_at);
                self.add_step(Command::Cluster(format!("start-backup{option}")));
            }
            RunInput::Action(Action::SetNetworkRules(rules)) => {
                let faults = translate_network_rules(&rules);
                let previous_faults = std::mem::replace(&mut self.network_faults, faults.clone());
                for (replicas, ..) in previous_faults.difference(&faults) {
                    self.add_fault(replicas, "restore-network");
                }
                for (replicas, text, _) in faults.difference(&previous_faults) {
                    self.add_fault(replicas, text);
                }
            }
            RunInput::Action(action) => {
                if let Some(text) = translate_action(&action) {
                    let mut replicas = action.replicas().to_vec();
                    if let Action::TransferLeadership { to, .. } = action {
                        replicas[0].index = to;
                    }
                    self.add_fault(&replicas, &text);
                }
            }
        }
    }

    #[expect(clippy::too_many_lines, reason = "it has one arm for each operation")]
    fn translate_operation(&mut self, operation: Operation) -> Vec<Word> {
        use Operation::*;
        use Word::{Entry, Inode, NewEntry};
        let command = to_word(operation.kind());
        let format_shard = |shard| to_word(format!("--shard {shard}"));
        match operation {
            Lookup { parent, name } | Unlink { parent, name } | Rmdir { parent, name } => {
                vec![command, Entry((parent, name))]
            }
            Traverse { parent, name, .. } => vec![to_word("lookup"), Entry((parent, name))],
            Getattr { inode }
            | Readlink { inode }
            | Listxattr { inode }
            | Open { inode, .. }
            | Close { inode, .. } => vec![command, Inode(inode)],
            Readdir { directory, .. } | Watch { directory } => vec![command, Inode(directory)],
            // Scenarios lack these, so another read of the same inode stands for them.
            LookupParent { directory }
            | GetPermissions { inode: directory }
            | GetAcls { inode: directory }
            | GetDeleted { inode: directory }
            | LockFile { inode: directory, .. }
            | UnlockFile { inode: directory, .. }
            | TestLock { inode: directory, .. }
            | TraverseParent { directory, .. }
            | Unwatch { directory } => {
                vec![to_word("getattr"), Inode(directory)]
            }
            Getxattr { inode, .. } | Removexattr { inode, .. } => {
                vec![command, Inode(inode), to_word("user.key")]
            }
            Setxattr { inode, .. } => vec![command, Inode(inode), to_word("user.key value")],
            Setattr { inode, changes } => {
                vec![
                    command,
                    Inode(inode),
                    to_word(format!("--mode {:o}", changes.mode.unwrap_or(0o700) & 0o7777)),
                ]
            }
            // Scenarios lack consumers, which do not affect the namespace, and quotas.
            RegisterConsumer { .. }
            | UnregisterConsumer { .. }
            | AcknowledgeChangelog { .. }
            | ReadChangelog { .. }
            | GetChangelogStatus { .. }
            | SetQuota { .. }
            | ListQuotas { .. }
            | GetQuotaUsage { .. } => {
                vec![to_word("statfs"), format_shard(operation.origin_shard())]
            }
            Statfs { shard } | GrantIds { shard, .. } => vec![command, format_shard(shard)],
            // Scenarios lack import, so its first entry stands for it.
            Import { shard, entries } => {
                self.translate_operation(match entries.into_iter().next() {
                    None => Statfs { shard },
                    Some(ImportedEntry { parent, name, inode }) => {
                        match inode.as_new().map(|new_inode| new_inode.attributes) {
                            None => Link { parent, name, inode: inode.id() },
                            Some(Attributes { id, kind: FileKind::Directory, mode, .. }) => {
                                Mkdir { parent, name, id, mode }
                            }
                            Some(Attributes { id, kind, mode, device, .. }) => {
                                Create { parent, name, id, kind, mode, device }
                            }
                        }
                    }
                })
            }
            Ftruncate { inode, .. } | ReportSize { inode, .. } | RemoveCapability { inode, .. } => {
                self.translate_operation(Setattr { inode, changes: Default::default() })
            }
            UnlinkExpected { parent, name, .. } => {
                self.translate_operation(Unlink { parent, name })
            }
            RmdirExpected { parent, name, .. } => self.translate_operation(Rmdir { parent, name }),
            ReplaceExpected { parent, name, new_parent, new_name, .. } => {
                self.translate_operation(Rename {
                    parent,
                    name,
                    new_parent,
                    new_name,
                    no_replace: false,
                })
            }
            Fsync { .. } => vec![command],
            Create { parent, name, id, .. } | CreateWithXattrs { parent, name, id, .. } => {
                vec![to_word("create"), NewEntry((parent, name), id)]
            }
            MkdirWithUmask { parent, name, id, mode, .. } => {
                self.translate_operation(Mkdir { parent, name, id, mode })
            }
            Mkdir { parent, name, id, .. } => {
                // A reused id must not form a cycle.
                self.parents.entry(parent).or_insert(InodeId::ROOT);
                self.parents.entry(id).or_insert(parent);
                // A call that ended before it got an id has a placeholder, which names no shard.
                let shard =
                    Some(id.shard()).filter(|shard| shard.0 < self.shard_count).unwrap_or_default();
                let mut words = vec![command, NewEntry((parent, name), id), format_shard(shard)];
                if id.is_striped() {
                    words.push(to_word(format!("--stripes={}", id.stripe_count())));
                }
                words
            }
            Symlink { parent, name, id, .. } => {
                vec![command, NewEntry((parent, name), id), to_word("target")]
            }
            Link { parent, name, inode } => vec![command, Inode(inode), Entry((parent, name))],
            Rename { parent, name, new_parent, new_name, no_replace } => {
                let mut words = vec![command, Entry((parent, name)), Entry((new_parent, new_name))];
                words.extend(no_replace.then(|| to_word("--no-replace")));
                words
            }
        }
    }
}

fn to_word(text: impl ToString) -> Word {
    Word::Text(text.to_string())
}

fn format_option(name: &str, value: Option<impl std::fmt::Display>) -> String {
    value.map_or_else(String::new, |value| format!(" --{name} {value}"))
}

fn translate_action(action: &Action) -> Option<String> {
    Some(match action {
        Action::PowerOff { strategy, seed, .. } => {
            format!("power-off{} --seed {seed}", format_option("strategy", *strategy))
        }
        Action::PowerOn { disk, crash_points, .. } => {
            let disk_option = match disk {
                DiskContent::Same => "",
                DiskContent::Empty => " --empty-disk",
                DiskContent::Foreign => " --disk foreign",
                DiskContent::Old => " --old-disk",
            };
            format!("power-on{disk_option}{}", format_option("freeze-at", crash_points.first()))
        }
        Action::ArmCrashPoints { crash_points, participant, .. } => {
            format!(
                "freeze --at {}{}",
                crash_points.first()?,
                format_option("participant", *participant)
            )
        }
        Action::Drive(_, DriveFault::CancelFlushFailure | DriveFault::ZeroLog { .. }) => {
            return None;
        }
        Action::Drive(_, DriveFault::FailNextFlushDroppingWrites) => {
            "fail-flush --drops-writes".into()
        }
        Action::Drive(_, DriveFault::SetFull(true)) => "fill-disk".into(),
        Action::Drive(_, DriveFault::SetFull(false)) => "free-disk".into(),
        Action::JumpClock { forward, .. } => format!("jump-clock {}", forward.as_millis()),
        Action::AddShards { .. }
        | Action::LoseMachine { .. }
        | Action::ReplaceMember(_)
        | Action::ForceStart(_) => return None,
        Action::TransferLeadership { .. } => "lead".into(),
        Action::Kill(_)
        | Action::Pause(_)
        | Action::Resume(_)
        | Action::Freeze(_)
        | Action::Thaw(_)
        | Action::Drive(..) => action.kind()?.to_string(),
        Action::SetNetworkRules(_)
        | Action::ConfirmNetworkRule(_)
        | Action::Load(_)
        | Action::CallAdmin { .. } => return None,
    })
}

/// The scheduler gives one fault a rule for each direction and for each kind of peer.
fn translate_network_rules(rules: &[NetworkRule]) -> BTreeSet<NetworkFault> {
    let mut faults = BTreeMap::<_, Vec<_>>::new();
    for rule in rules.iter().filter(|rule| rule.message_type.is_none()) {
        if let (EndpointSet::Replicas(targets), peer) | (peer, EndpointSet::Replicas(targets)) =
            (&rule.from, &rule.to)
        {
            let effect = (rule.loss_percent, rule.duplicate_percent, rule.max_delay.as_millis());
            faults.entry((rule.id, targets, effect)).or_default().push((peer, *peer == rule.to));
        }
    }
    let faults = faults.into_iter().map(|((id, targets, effect), links)| {
        let affects_clients = links.iter().any(|(peer, _)| **peer == EndpointSet::Clients);
        let is_within_shard =
            links.iter().any(|(peer, _)| matches!(peer, EndpointSet::ShardPeers(_)));
        let has_direction =
            |expected| links.iter().any(|&(_, is_outgoing)| is_outgoing == expected);
        let format_flag = |is_set, flag| if is_set { flag } else { "" };
        let text = match effect {
            (100, ..) => [
                "partition",
                format_flag(!has_direction(false), " --one-way"),
                format_flag(!has_direction(true), " --inbound"),
                format_flag(affects_clients, " --clients"),
                format_flag(is_within_shard, " --within-shard"),
            ]
            .concat(),
            (loss, duplicate, delay) => format!(
                "degrade-network --loss-percent {loss} --duplicate-percent {duplicate} \
                 --max-delay-ms {delay}{}",
                format_flag(!affects_clients, " --peers-only")
            ),
        };
        (targets.clone(), text, id)
    });
    faults.chain(rules.iter().filter_map(translate_typed_rule)).collect()
}

/// Returns `None` unless `rule` drops, duplicates or delays one type of message that its targets send.
fn translate_typed_rule(rule: &NetworkRule) -> Option<NetworkFault> {
    let EndpointSet::Replicas(targets) = &rule.from else { return None };
    let message_type = rule.message_type.as_ref()?;
    let text = if rule.loss_percent > 0 {
        format!("drop {message_type}{}", format_option("count", rule.max_message_count))
    } else {
        let command = if rule.duplicate_percent > 0 { "duplicate" } else { "delay" };
        format!("{command} {message_type} --max-delay-ms {}", rule.max_delay.as_millis())
    };
    Some((targets.clone(), text, rule.id))
}

#[cfg(test)]
mod tests {
    use flushline_scenario::parse_cases;
    use flushline_sim::{EMBEDDED_CAMPAIGN, RunOptions, record_inputs};
    use rayon::prelude::*;

    use super::*;

    /// The search cannot tell an invalid script from one that breaks no rule.
    #[test]
    fn transcription_of_random_calls_and_faults_is_a_valid_scenario() {
        let overrides = ["load.random_call_percent=60", "vary.profiles=[]", "load.ops_per_s=200"];
        let overrides = overrides.map(|text| text.parse().unwrap());
        let campaign = Campaign::parse_text("", EMBEDDED_CAMPAIGN, &overrides).unwrap();
        let find_error = |seed| {
            let (_, inputs) = record_inputs(&campaign, seed, &RunOptions::default()).unwrap();
            let end_time = inputs.0.last().unwrap().0;
            let script = transcribe_inputs(&campaign.resolve(seed).unwrap(), inputs, end_time);
            Some(format!("seed {seed}: {}", parse_cases("".as_ref(), &script.to_string()).err()?))
        };
        assert_eq!((0..24).into_par_iter().filter_map(find_error).collect::<Vec<_>>(), [""; 0]);
    }
}
