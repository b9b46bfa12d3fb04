//! The placement of new directories, against a model of the shards' answers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use flushline_client_core::{AUTOMATIC_ID, DirectoryPlacer, PlacementQuery};
use flushline_protocol::{
    Attributes, Child, Errno, FileKind, FileTime, InodeId, Name, Operation, Outcome, Request,
    ShardId, Success, Timestamp,
};

use crate::fixture::*;

const SHARD_COUNT: u16 = 16;
const FILES_PER_LEAF: u64 = 10;

#[derive(Default)]
struct Cluster {
    placer: DirectoryPlacer,
    now: Timestamp,
    inode_counts: [u64; SHARD_COUNT as usize],
    subdirectory_counts: BTreeMap<InodeId, u32>,
    parents: BTreeMap<InodeId, InodeId>,
    dead_shards: BTreeSet<u16>,
    full_shards: BTreeSet<u16>,
    is_parent_locked: bool,
    directory_count: u64,
    /// The number of times that a placement has waited for its queries.
    round_count: usize,
}

impl Cluster {
    fn answer_query(&self, query: PlacementQuery) -> Option<Success> {
        match query {
            PlacementQuery::Shard(ShardId(shard)) => {
                (!self.dead_shards.contains(&shard)).then(|| Success::Usage {
                    inode_count: self.inode_counts[usize::from(shard)],
                    capacity_bytes: 2,
                    used_bytes: 1 + u64::from(self.full_shards.contains(&shard)),
                })
            }
            PlacementQuery::Ancestor(id) => Some(Success::Found {
                child: Child { id: self.parents[&id], kind: FileKind::Directory },
                attributes: None,
            }),
            PlacementQuery::Parent(_) if self.is_parent_locked => None,
            PlacementQuery::Parent(id) => Some(Success::Attributes(Attributes {
                id,
                kind: FileKind::Directory,
                mode: 0o755,
                uid: 0,
                gid: 0,
                link_count: 2 + self.subdirectory_counts.get(&id).unwrap_or(&0),
                size: 0,
                device: 0,
                atime: FileTime(0),
                mtime: FileTime(0),
                ctime: FileTime(0),
            })),
        }
    }

    /// Takes one millisecond.
    fn create_directory(&mut self, parent: InodeId, stripe_count: u16) -> InodeId {
        self.directory_count += 1;
        self.now = self.now + Duration::from_millis(1);
        let name = Name::new(format!("d{}", self.directory_count)).unwrap();
        loop {
            let result =
                self.placer.place_directory(self.now, parent, &name, stripe_count, SHARD_COUNT);
            if let Ok(id) = result {
                self.inode_counts[usize::from(id.shard().0)] += 1;
                *self.subdirectory_counts.entry(parent).or_default() += 1;
            }
            while let Some(query) = self.placer.poll_query() {
                self.placer.handle_answer(self.now, query, self.answer_query(query).as_ref());
            }
            match result {
                Ok(id) if stripe_count > 1 => return id,
                Ok(id) => {
                    let id = InodeId::new(id.shard(), 1 + self.directory_count);
                    self.parents.insert(id, parent);
                    return id;
                }
                Err(_) => self.round_count += 1,
            }
        }
    }

    /// Returns the shards of the directories above the files of each leaf, in order.
    fn create_tree(&mut self, fanouts: &[usize], is_depth_first: bool) -> Vec<Vec<u16>> {
        let mut queue = VecDeque::from(vec![(InodeId::ROOT, Vec::new()); fanouts[0]]);
        let mut paths = Vec::new();
        while let Some((parent, mut path)) =
            if is_depth_first { queue.pop_back() } else { queue.pop_front() }
        {
            let id = self.create_directory(parent, 1);
            path.push(id.shard().0);
            match fanouts.get(path.len()) {
                Some(&fanout) => queue.extend(vec![(id, path); fanout]),
                None => {
                    self.inode_counts[usize::from(id.shard().0)] += FILES_PER_LEAF;
                    paths.push(path);
                }
            }
        }
        paths
    }
}

#[test]
fn deep_paths_need_few_shards_and_files_stay_balanced() {
    for fanouts in [
        [200, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1],
        [1, 1, 1000, 1, 1, 1, 1, 1, 1, 1, 1],
        [20, 20, 20, 1, 1, 1, 1, 1, 1, 1, 1],
        [30, 2, 3, 2, 3, 2, 2, 2, 1, 1, 1],
        [8, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2],
        [2; 11],
        [3, 3, 3, 3, 3, 3, 3, 1, 1, 1, 1],
        [1, 4, 4, 4, 4, 4, 1, 1, 1, 1, 1],
        [12, 1, 1, 10, 10, 1, 1, 1, 1, 1, 1],
    ] {
        for is_depth_first in [false, true] {
            let paths = Cluster::default().create_tree(&fanouts, is_depth_first);
            let count_paths = |is_counted: &dyn Fn(&Vec<u16>) -> bool| {
                paths.iter().filter(|path| is_counted(path)).count()
            };
            let lost_count: usize =
                (1..SHARD_COUNT).map(|shard| count_paths(&|path| path.contains(&shard))).sum();
            let lost_percent = 100 * lost_count / paths.len() / usize::from(SHARD_COUNT - 1);
            let counts = (1..SHARD_COUNT).map(|shard| count_paths(&|path| path.contains(&shard)));
            let max_lost_percent = 100 * counts.max().unwrap() / paths.len();
            let leaf_counts =
                (0..SHARD_COUNT).map(|shard| count_paths(&|path| path.last() == Some(&shard)));
            let load_percent =
                100 * leaf_counts.max().unwrap() * usize::from(SHARD_COUNT) / paths.len();
            println!(
                "{fanouts:?}, {is_depth_first}: {lost_percent}% lost, at most {max_lost_percent}%, largest {load_percent}%"
            );
            assert!(max_lost_percent < 20 && load_percent <= 200);
        }
    }
}

#[test]
fn no_directory_goes_to_a_dead_or_full_shard_and_the_others_share_its_part() {
    let mut cluster =
        Cluster { dead_shards: [7].into(), full_shards: [1].into(), ..Cluster::default() };
    cluster.create_tree(&[40, 40], false);
    let [dead_count, full_count] = [7, 1].map(|shard| cluster.inode_counts[shard]);
    assert_eq!([dead_count, full_count], [0, 0]);
    let total_count: u64 = cluster.inode_counts.iter().sum();
    assert!(cluster.inode_counts.iter().all(|&count| count * 14 < total_count * 3 / 2));
    let first_shards = (0..50).map(|_| cluster.create_directory(InodeId::ROOT, 4).shard().0);
    assert_eq!(BTreeSet::from_iter(first_shards), [8, 12].into());
}

#[test]
fn failed_shard_is_avoided_after_one_second_and_used_again_after_it_answers() {
    let mut cluster = Cluster::default();
    let count_placements = |cluster: &mut Cluster| {
        let ids = (0..200).map(|_| cluster.create_directory(InodeId::ROOT, 1));
        ids.filter(|id| id.shard() == ShardId(3)).count()
    };
    assert!(count_placements(&mut cluster) > 0);
    cluster.dead_shards.insert(3);
    cluster.now = cluster.now + Duration::from_secs(1);
    assert_eq!(count_placements(&mut cluster), 0);
    cluster.dead_shards.clear();
    assert!(count_placements(&mut cluster) > 0);
}

#[test]
fn separate_processes_spread_the_subdirectories_of_a_wide_parent() {
    let mut cluster = Cluster { inode_counts: [1_000_000; _], ..Cluster::default() };
    let parent = cluster.create_directory(InodeId::ROOT, 1);
    let shards = Vec::from_iter((0..200).map(|_| {
        cluster.placer = DirectoryPlacer::default();
        cluster.create_directory(parent, 1).shard()
    }));
    assert!(shards[..16].iter().all(|&shard| shard == parent.shard()));
    assert_eq!(BTreeSet::from_iter(shards).len(), usize::from(SHARD_COUNT));
}

#[test]
fn placement_waits_at_most_twice_and_falls_back_to_the_shard_of_the_entry() {
    for directory_count in 0..50 {
        let dead_shards = (1..SHARD_COUNT).collect();
        let subdirectory_counts = [(InodeId::ROOT, 16)].into();
        let mut cluster =
            Cluster { dead_shards, directory_count, subdirectory_counts, ..Cluster::default() };
        assert_eq!(cluster.create_directory(InodeId::ROOT, 1).shard(), ShardId(0));
        assert!(cluster.round_count <= 2);
    }
}

/// Submits a mkdir in the root with an automatic id, and answers what precedes it as `cluster` would.
fn submit_mkdir(fixture: &mut Fixture, cluster: &Cluster) -> Request {
    let (parent, name) = (InodeId::ROOT, build_name());
    fixture.submit_sync(Operation::Mkdir { parent, name, id: AUTOMATIC_ID, mode: 0o755 });
    loop {
        let requests = fixture.take_all_requests();
        if requests.is_empty() {
            fixture.advance_ms(100);
        }
        for request in requests {
            let success = match request.call.operation {
                Operation::Mkdir { .. } => return request,
                Operation::GrantIds { shard, count } => {
                    Some(Success::Granted { first: InodeId::new(shard, 100), count })
                }
                Operation::Statfs { shard } => cluster.answer_query(PlacementQuery::Shard(shard)),
                Operation::Getattr { inode } => cluster.answer_query(PlacementQuery::Parent(inode)),
                ref operation => panic!("unexpected {operation:?}"),
            };
            success.into_iter().for_each(|it| fixture.send_reply(&request, Outcome::Succeeded(it)));
        }
    }
}

fn get_new_shard(mut request: Request) -> u16 {
    request.call.operation.new_id_mut().unwrap().shard().0
}

#[test]
fn an_automatic_id_stays_with_the_parent_unless_another_shard_is_smaller_and_available() {
    for (local_count, is_other_dead, expected_shard, expected_delay_ms) in
        [(10, false, 0, 0), (1000, false, 1, 0), (1000, true, 0, 1000)]
    {
        let (mut fixture, mut cluster) = (Fixture::new(), Cluster::default());
        cluster.inode_counts[0] = local_count;
        cluster.dead_shards.extend(is_other_dead.then_some(1));
        for _ in 0..3 {
            let request = submit_mkdir(&mut fixture, &cluster);
            fixture.send_success(&request);
            assert_eq!(get_new_shard(request), expected_shard);
            assert_eq!(fixture.now, Timestamp(0) + Duration::from_millis(expected_delay_ms));
        }
    }
}

#[test]
fn a_shard_that_has_filled_up_gets_no_further_directory() {
    let (mut fixture, mut cluster) = (Fixture::new(), Cluster::default());
    cluster.inode_counts[0] = 1000;
    let request = submit_mkdir(&mut fixture, &cluster);
    fixture.send_reply(&request, Outcome::Failed(Errno::ENOSPC));
    cluster.full_shards.insert(1);
    assert_eq!([request, submit_mkdir(&mut fixture, &cluster)].map(get_new_shard), [1, 0]);
}

#[test]
fn a_parent_whose_getattr_is_blocked_delays_only_the_first_mkdir() {
    let (mut fixture, cluster) =
        (Fixture::new(), Cluster { is_parent_locked: true, ..Cluster::default() });
    for expected_delay_ms in [1000, 0, 0] {
        let start_time = fixture.now;
        let request = submit_mkdir(&mut fixture, &cluster);
        assert_eq!(fixture.now - start_time, Duration::from_millis(expected_delay_ms));
        fixture.send_success(&request);
        fixture.advance_ms(3000);
    }
}
