//! Runs two generators against the server's semantics, on one in-memory namespace.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::LazyLock;
use std::time::Duration;

use flushline_dataset::{Dataset, NamespaceConfig};
use flushline_namespace::value::{self, MalformedRecord};
use flushline_namespace::{View, execute_call};
use flushline_protocol::{
    self as protocol, Call, FileTime, LockMode, Name, Object, OperationKind, OperationResult,
    PackedEntries, RecordKey, Sequence, codec,
};
use strum::IntoEnumIterator;

use super::*;
use crate::{HotDirectories, HotSets, LoadConfig, LoadShare, RenamePattern};

const ARRIVAL_COUNT: usize = 100_000;
const FIRST_NEW_NUMBER: u64 = 1 << 30;

struct MemoryNamespace(BTreeMap<Object, Vec<u8>>);

impl View for MemoryNamespace {
    type Interrupt = MalformedRecord;

    fn lock_object(&mut self, _: Object, _: LockMode) {}

    fn read_object(
        &mut self,
        object: Object,
        _: LockMode,
    ) -> Result<Option<&[u8]>, MalformedRecord> {
        static NEXT_NUMBER: LazyLock<Vec<u8>> =
            LazyLock::new(|| codec::encode(&(2 * FIRST_NEW_NUMBER)));
        Ok(match object {
            Object::NextNumber(_) => Some(&NEXT_NUMBER),
            _ => self.0.get(&object).map(Vec::as_slice),
        })
    }

    fn list_entries(
        &mut self,
        _: InodeId,
        _: Option<&Name>,
        _: usize,
    ) -> Result<(PackedEntries, bool), MalformedRecord> {
        Ok((PackedEntries::default(), true))
    }
}

impl MemoryNamespace {
    fn new(dataset: &Dataset) -> Self {
        let records =
            (0..dataset.shard_count()).flat_map(|shard| dataset.stream_records(ShardId(shard)));
        let objects = records.map(|record| {
            let mut buffer = Vec::new();
            value::encode_record(&record, &mut buffer);
            match record.to_key() {
                RecordKey::Entry(parent, name) => (Object::Entry(parent, name), buffer),
                RecordKey::Inode(id) => (Object::Inode(id), buffer),
                RecordKey::Parent(id) => (Object::Parent(id), buffer),
            }
        });
        Self(objects.collect())
    }

    fn apply_effect(&mut self, effect: protocol::Effect) {
        use protocol::Effect::*;
        let mut buffer = Vec::new();
        let (object, is_present) = match effect {
            SetEntry { parent, name, child } => {
                child.inspect(|&child| value::encode_child(parent, child, &mut buffer));
                (Object::Entry(parent, name), child.is_some())
            }
            CreateInode(inode) | UpdateInode(inode) => {
                value::encode_inode(&inode, &mut buffer);
                (Object::Inode(inode.attributes.id), true)
            }
            DeleteInode(id) => (Object::Inode(id), false),
            UpdateContents { directory, size_change, .. } => {
                let mut inode =
                    value::decode_inode(directory, &self.0[&Object::Inode(directory)]).unwrap();
                inode.attributes.size = inode.attributes.size.strict_add_signed(size_change.into());
                return self.apply_effect(UpdateInode(inode));
            }
            SetParent { directory, parent } => {
                parent.inspect(|parent| codec::encode_into(parent, &mut buffer));
                (Object::Parent(directory), parent.is_some())
            }
            SetHandle { inode, client, handle, is_open } => {
                (Object::Handle { inode, client, handle }, is_open)
            }
            _ => panic!("unexpected effect {effect:?}"),
        };
        _ = if is_present { self.0.insert(object, buffer) } else { self.0.remove(&object) };
    }
}

struct Executed {
    share_index: usize,
    operation: Operation,
    result: OperationResult,
    delay: Duration,
}

/// Returns the operations of each arrival.
fn run_generators(config: LoadConfig, files: u64, shard_count: u16) -> Vec<Vec<Executed>> {
    config.validate(&[], shard_count).unwrap();
    let dataset = Arc::new(Dataset::new(&NamespaceConfig::with_files(files), shard_count, 1));
    let mut namespace = MemoryNamespace::new(&dataset);
    let mut generators = [0, 1].map(|index| {
        let share = LoadShare { index, count: 2 };
        Generator::new(Targets::new(config.clone().into(), dataset.clone(), share, index.into()), 0)
    });
    let mut sequence = 0;
    let run_arrival = |arrival_index| {
        let (share_index, mut submissions) = (arrival_index % 2, Vec::new());
        let generator: &mut Generator = &mut generators[share_index];
        generator.generate_operations(&mut submissions);
        let execute_submission = |Submission { caller, mut operation, effect, delay, .. }| {
            sequence += 1;
            let origin_shard = operation.origin_shard();
            if let Operation::Create { id, .. }
            | Operation::Symlink { id, .. }
            | Operation::Mkdir { id, .. } = &mut operation
            {
                let shard = if *id == AUTOMATIC_ID { origin_shard } else { id.shard() };
                *id = InodeId::new(shard, FIRST_NEW_NUMBER + sequence);
            }
            let id = RequestId { client: ClientId(1), sequence: Sequence(sequence) };
            let call = Call { caller, time: FileTime(0), operation };
            let execution = execute_call(&mut namespace, id, &call).unwrap();
            execution.effects.into_iter().for_each(|effect| namespace.apply_effect(effect));
            generator.apply_result(id, effect, execution.result.clone().map_err(Failure::Errno));
            Executed { share_index, operation: call.operation, result: execution.result, delay }
        };
        submissions.into_iter().map(execute_submission).collect()
    };
    (0..ARRIVAL_COUNT).map(run_arrival).collect()
}

fn compute_percent<T>(
    items: impl Iterator<Item = T> + Clone,
    predicate: impl Fn(&T) -> bool,
) -> f64 {
    100.0 * items.clone().filter(predicate).count() as f64 / items.count() as f64
}

fn get_second_shard(operation: &Operation) -> Option<ShardId> {
    match operation {
        Operation::Rename { new_parent: id, .. }
        | Operation::Mkdir { id, .. }
        | Operation::Link { inode: id, .. } => Some(id.shard()),
        _ => None,
    }
}

#[test]
fn default_load_follows_its_mix_and_mostly_succeeds() {
    let config = LoadConfig::default();
    let arrivals = run_generators(config.clone(), 100_000, 4);
    let all = arrivals.iter().flatten();
    for (kind, expected) in config.mix_percent {
        let kind: OperationKind = kind.to_string().parse().unwrap();
        let percent = compute_percent(all.clone(), |executed| executed.operation.kind() == kind);
        assert!((percent / expected - 1.0).abs() < 0.15, "{kind} is {percent}% of the mix");
        let of_kind = all.clone().filter(|executed| executed.operation.kind() == kind);
        let success_percent = compute_percent(of_kind, |executed| executed.result.is_ok());
        assert!(success_percent > 90.0, "{success_percent}% of {kind} succeed");
    }
    let shard_pairs = all.filter_map(|executed| {
        Some((executed.operation.origin_shard(), get_second_shard(&executed.operation)?))
    });
    assert!((compute_percent(shard_pairs, |(first, second)| first != second) - 50.0).abs() < 4.0);
}

#[test]
fn workloads_conflict_and_use_each_others_files() {
    let (mut creators, mut kinds, mut errnos) = (BTreeMap::new(), BTreeSet::new(), Vec::new());
    for executed in run_generators(LoadConfig::default(), 10_000, 3).into_iter().flatten() {
        let id = match executed.result {
            Ok(
                Success::Attributes(Attributes { id, .. })
                | Success::Removed(id)
                | Success::Renamed { moved: id, .. },
            ) => id,
            Ok(Success::Found { child, .. }) => child.id,
            result => {
                errnos.extend(result.err());
                continue;
            }
        };
        if id.number() > FIRST_NEW_NUMBER
            && *creators.entry(id).or_insert(executed.share_index) != executed.share_index
        {
            kinds.insert(executed.operation.kind());
        }
    }
    use OperationKind::*;
    assert!(kinds.is_superset(&[Lookup, Getattr, Setattr, Unlink, Rename].into()), "{kinds:?}");
    assert!(
        [Errno::EEXIST, Errno::ENOENT, Errno::EACCES].iter().all(|errno| errnos.contains(errno))
    );
}

#[test]
fn every_operation_succeeds_even_without_initial_files() {
    let percent = 100.0 / MixOperation::iter().len() as f64;
    let mix_percent = MixOperation::iter().map(|kind| (kind, percent)).collect();
    let config = LoadConfig { mix_percent, ..LoadConfig::default() };
    for (files, shard_count) in [(0, 1), (0, 3), (2, 5), (300, 3)] {
        let arrivals = run_generators(config.clone(), files, shard_count);
        for kind in MixOperation::iter().map(|kind| kind.to_string().parse().unwrap()) {
            let of_kind =
                arrivals.iter().flatten().filter(|executed| executed.operation.kind() == kind);
            let success_percent = compute_percent(of_kind, |executed| executed.result.is_ok());
            assert!(success_percent > 25.0, "{files} files: {success_percent}% of {kind} succeed");
        }
    }
}

#[test]
fn hot_sets_are_disjoint_and_placed_on_their_shards() {
    let config = LoadConfig {
        mix_percent: [(MixOperation::Create, 100.0)].into(),
        hot_directories: HotSets(vec![
            HotDirectories { count: 4, percent: 70.0, shards: vec![1, 3] },
            HotDirectories { count: 2, percent: 30.0, shards: vec![0, 1] },
        ]),
        ..LoadConfig::default()
    };
    let mut parents = BTreeSet::new();
    for executed in run_generators(config, 10_000, 4).iter().flatten() {
        let Operation::Create { parent, .. } = executed.operation else { panic!("not a create") };
        parents.insert(parent);
    }
    assert!(parents.iter().map(|parent| parent.shard().0).eq([0, 1, 1, 1, 3, 3]));
}

/// Returns the arrivals at which `pattern` was issued, rather than its preparation.
fn run_pattern(pattern: RenamePattern) -> Vec<Vec<Executed>> {
    let config = LoadConfig {
        mix_percent: [(MixOperation::Rename, 100.0)].into(),
        rename_pattern_percent: [(pattern, 100.0)].into(),
        ..LoadConfig::default()
    };
    let mut arrivals = run_generators(config, 10_000, 16);
    // Each of the two generators may be ahead by the rest of one chain.
    assert!((ARRIVAL_COUNT..=ARRIVAL_COUNT + 2 * 8).contains(&arrivals.iter().flatten().count()));
    arrivals.retain(|group| {
        group.iter().any(|executed| executed.operation.kind() == OperationKind::Rename)
    });
    assert!(arrivals.len() > ARRIVAL_COUNT / 20);
    arrivals
}

#[test]
fn chains_link_ascending_shards() {
    for mut chain in run_pattern(RenamePattern::Chain) {
        chain.sort_by_key(|executed| executed.operation.origin_shard());
        assert_eq!(chain.len(), 9);
        for pair in chain.windows(2) {
            let Operation::Rename { new_parent, new_name, .. } = &pair[0].operation else {
                panic!("not a rename")
            };
            let Operation::Rename { parent, name, .. } = &pair[1].operation else {
                panic!("not a rename")
            };
            assert_eq!((new_parent, new_name), (parent, name));
            assert_eq!(pair[0].operation.origin_shard().0 + 1, parent.shard().0);
        }
    }
}

#[test]
fn ordered_chains_are_issued_from_the_last_shard_to_the_first() {
    for mut chain in run_pattern(RenamePattern::OrderedChain) {
        chain.sort_by_key(|executed| executed.operation.origin_shard());
        assert_eq!(chain.len(), 9);
        assert!(chain.is_sorted_by(|earlier, later| earlier.delay > later.delay));
    }
}

#[test]
fn racing_operations_exclude_each_other() {
    let has_errno =
        |group: &[Executed], errno| group.iter().any(|executed| executed.result == Err(errno));
    let moves = run_pattern(RenamePattern::MutualAncestor);
    assert!(compute_percent(moves.iter(), |group| has_errno(group, Errno::EINVAL)) > 95.0);
    let races = run_pattern(RenamePattern::RmdirRace);
    assert!(compute_percent(races.iter(), |group| has_errno(group, Errno::ENOTEMPTY)) > 50.0);
    assert!(compute_percent(races.iter(), |group| has_errno(group, Errno::ENOENT)) > 25.0);
    let pairs = run_pattern(RenamePattern::OppositeOrder);
    let is_replacement = |executed: &Executed| {
        matches!(executed.result, Ok(Success::Renamed { replaced: Some(_), .. }))
    };
    assert!(
        compute_percent(pairs.iter(), |pair| is_replacement(&pair[0]) && pair[1].result.is_ok())
            > 90.0
    );
}
