//! The enumerated images must equal, as a set, those that an operational cache can leave.
//!
//! The cache below knows nothing of windows or versions. It explores every interleaving of sector
//! transfers and write-backs, and a completion only filters out the executions that are not finished.

use std::collections::BTreeSet;

use flushline_disk::{AtomicUnit, DiskModel, Image, IoCommand, Strategy};
use flushline_random::Random;
use rustc_hash::FxHashSet;

const SECTOR_COUNT: usize = 3;
const MAX_COMMAND_COUNT: u8 = 7;
const MAX_QUEUE_DEPTH: usize = 3;
const MIN_CRASH_POINT_COUNT: usize = 100_000;

/// The id of the write that each sector holds, or 0.
type Content = [u8; SECTOR_COUNT];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Command {
    Write { start: u8, count: u8, fua: bool },
    Flush,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Phase {
    Submit,
    Complete,
    Fail,
}

#[derive(Clone, Copy, Debug)]
struct Event {
    id: u8,
    command: Command,
    phase: Phase,
}

fn generate_trace(seed: u64) -> Vec<Event> {
    let mut random = Random::new(seed);
    let mut ids = 1..=random.sample_between(2, MAX_COMMAND_COUNT.into()) as u8;
    let (mut events, mut in_flight) = (Vec::new(), Vec::new());
    while !ids.is_empty() || !in_flight.is_empty() {
        let submits =
            in_flight.is_empty() || in_flight.len() < MAX_QUEUE_DEPTH && random.sample_bool(0.5);
        if !submits || ids.is_empty() {
            let phase = if random.sample_bool(0.15) { Phase::Fail } else { Phase::Complete };
            events.push(Event {
                phase,
                ..in_flight.swap_remove(random.sample_index(in_flight.len()))
            });
            continue;
        }
        let start = random.sample_index(SECTOR_COUNT);
        let count = 1 + random.sample_index(SECTOR_COUNT - start) as u8;
        let write = Command::Write { start: start as u8, count, fua: random.sample_bool(0.25) };
        let command = if random.sample_bool(0.3) { Command::Flush } else { write };
        if in_flight.iter().all(|other: &Event| get_mask(other.command) & get_mask(command) == 0) {
            in_flight.push(Event { id: ids.next().unwrap(), command, phase: Phase::Submit });
            events.extend(in_flight.last());
        }
    }
    events
}

fn get_mask(command: Command) -> u8 {
    match command {
        Command::Write { start, count, .. } => ((1 << count) - 1) << start,
        Command::Flush => 0,
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Cache {
    medium: Content,
    dirty: Content,
    /// For each command in flight, the sectors that it has yet to transfer or to write back.
    remaining_masks: [u8; MAX_COMMAND_COUNT as usize + 1],
}

impl Cache {
    fn get_dirty_mask(&self) -> u8 {
        (0..SECTOR_COUNT).map(|sector| u8::from(self.dirty[sector] != 0) << sector).sum()
    }

    fn apply_event(mut self, event: Event) -> Option<Self> {
        let (dirty_mask, mask) = (self.get_dirty_mask(), get_mask(event.command));
        let remaining_mask = &mut self.remaining_masks[usize::from(event.id)];
        match (event.phase, event.command) {
            (Phase::Submit, Command::Flush) => *remaining_mask = dirty_mask,
            (Phase::Submit, Command::Write { .. }) => *remaining_mask = mask,
            (Phase::Complete, _) if *remaining_mask != 0 => return None,
            (Phase::Complete, Command::Write { fua: true, .. }) if dirty_mask & mask != 0 => {
                return None;
            }
            (Phase::Complete | Phase::Fail, _) => *remaining_mask = 0,
        }
        Some(self)
    }

    fn visit_successors(self, commands: &[Command], mut visit: impl FnMut(Self)) {
        for sector in 0..SECTOR_COUNT {
            let mut written_back = self;
            written_back.medium[sector] = std::mem::take(&mut written_back.dirty[sector]);
            for (id, command) in (1..).zip(commands) {
                if *command == Command::Flush {
                    written_back.remaining_masks[id] &= !(1 << sector);
                } else if self.remaining_masks[id] & 1 << sector != 0 {
                    let mut transferred = self;
                    transferred.remaining_masks[id] &= !(1 << sector);
                    transferred.dirty[sector] = id as u8;
                    visit(transferred);
                }
            }
            if self.dirty[sector] != 0 {
                visit(written_back);
            }
        }
    }
}

/// Returns the possible contents of the medium after each event.
fn explore_cache(events: &[Event]) -> Vec<BTreeSet<Content>> {
    let submissions = events.iter().filter(|event| event.phase == Phase::Submit);
    let commands: Vec<Command> = submissions.map(|event| event.command).collect();
    let mut caches = FxHashSet::from_iter([Cache::default()]);
    let explore_event = |event: &Event| {
        let mut stack: Vec<Cache> =
            caches.drain().filter_map(|cache| cache.apply_event(*event)).collect();
        while let Some(cache) = stack.pop() {
            if caches.insert(cache) {
                cache.visit_successors(&commands, |successor| stack.push(successor));
            }
        }
        caches.iter().map(|cache| cache.medium).collect()
    };
    events.iter().map(explore_event).collect()
}

fn build_model(unit: AtomicUnit) -> DiskModel {
    DiskModel::new(Image::new(SECTOR_COUNT as u64 * unit.bytes()), unit)
}

/// Runs `events` on `model`, and reads the bytes of each state that it enumerates.
fn enumerate_images(events: &[Event], mut model: DiskModel) -> BTreeSet<Content> {
    let unit = model.atomic_unit();
    let sector_bytes = unit.bytes() as usize;
    let mut command_ids = [None; 256];
    for &Event { id, command, phase } in events {
        let command = match command {
            Command::Write { start, count, fua } => {
                let data = vec![id; usize::from(count) * sector_bytes].into();
                IoCommand::Write { offset: u64::from(start) * unit.bytes(), data, fua }
            }
            Command::Flush => IoCommand::Flush,
        };
        let command_id = &mut command_ids[usize::from(id)];
        match (phase, command_id.take()) {
            (Phase::Submit, _) => *command_id = Some(model.submit(command).unwrap()),
            (Phase::Complete, Some(id)) => drop(model.complete(id).unwrap()),
            (Phase::Fail, Some(id)) => model.fail(id),
            // A wrong rule has already ended the command.
            (_, None) => {}
        }
    }
    let crash = model.sample_crash(1, 1, Some(Strategy::LoseAll)).unwrap();
    let mut buffer = vec![0; SECTOR_COUNT * sector_bytes];
    let read_content = |state| {
        crash.build_image(&state).read_at(0, &mut buffer).unwrap();
        std::array::from_fn(|sector| buffer[(sector + 1) * sector_bytes - 1])
    };
    let images: Vec<Content> = crash.window.enumerate_states().map(read_content).collect();
    assert_eq!(crash.window.count_states(), images.len().into());
    let distinct_images = BTreeSet::from_iter(images.iter().copied());
    assert_eq!(distinct_images.len(), images.len(), "a state repeats in {events:?}");
    distinct_images
}

/// Compares both sets at every crash point. The model sees each trace through `rewrite_trace`.
fn find_mismatch(rewrite_trace: impl Fn(&[Event]) -> Vec<Event>) -> Option<String> {
    let mut crash_point_count = 0;
    for seed in 0.. {
        let events = generate_trace(seed);
        let unit = if seed % 4 == 0 { AtomicUnit::Bytes4096 } else { AtomicUnit::Bytes512 };
        for (index, expected) in explore_cache(&events).into_iter().enumerate() {
            let prefix = &events[..=index];
            let actual = enumerate_images(&rewrite_trace(prefix), build_model(unit));
            if actual != expected {
                return Some(format!("seed {seed}, {prefix:?}: {actual:?}, expected {expected:?}"));
            }
        }
        crash_point_count += events.len();
        if crash_point_count >= MIN_CRASH_POINT_COUNT {
            break;
        }
    }
    None
}

#[test]
fn enumerated_images_equal_the_reachable_set() {
    assert_eq!(find_mismatch(<[Event]>::to_vec), None);
}

#[test]
fn full_cache_leaves_only_reachable_images() {
    let mut narrowed_count = 0;
    for seed in 0..2000 {
        let events = generate_trace(seed);
        let model = build_model(AtomicUnit::Bytes512).with_cache_bytes(512 * (seed % 5));
        for (index, expected) in explore_cache(&events).into_iter().enumerate() {
            let actual =
                enumerate_images(&events[..=index], model.clone().with_destaging_seed(seed));
            assert!(actual.is_subset(&expected), "seed {seed}, event {index}: {actual:?}");
            narrowed_count += usize::from(actual != expected);
        }
    }
    assert!(narrowed_count > 1000, "destaging changed only {narrowed_count} crash points");
}

#[test]
fn full_cache_can_lose_any_writes_that_fit_into_it() {
    let events = Vec::from_iter((0..SECTOR_COUNT as u8).flat_map(|start| {
        let command = Command::Write { start, count: 1, fua: false };
        [Phase::Submit, Phase::Complete].map(|phase| Event { id: start + 1, command, phase })
    }));
    let model = build_model(AtomicUnit::Bytes512).with_cache_bytes(2 * 512);
    let images =
        (0..50).flat_map(|seed| enumerate_images(&events, model.clone().with_destaging_seed(seed)));
    let mut expected = explore_cache(&events).pop().unwrap();
    assert!(expected.remove(&[0; SECTOR_COUNT]));
    assert_eq!(BTreeSet::from_iter(images), expected);
}

/// Makes the model follow a wrong rule: `rewrite_event` receives the trace up to and including one
/// event, and returns the events that replace that one.
fn assert_wrong_rule_fails(rewrite_event: impl Fn(&[Event], Event) -> Vec<Event>) {
    let rewrite_trace = |events: &[Event]| {
        (0..events.len())
            .flat_map(|index| rewrite_event(&events[..=index], events[index]))
            .collect()
    };
    assert!(find_mismatch(rewrite_trace).is_some());
}

#[test]
fn flush_that_covers_submitted_writes_is_detected() {
    assert_wrong_rule_fails(|prefix, event| {
        let starts_flush = event.command == Command::Flush && event.phase == Phase::Submit;
        let writes = prefix.iter().filter(|other| {
            starts_flush && matches!(other.command, Command::Write { fua: false, .. })
        });
        writes.map(|write| Event { phase: Phase::Complete, ..*write }).chain([event]).collect()
    });
}

#[test]
fn flush_that_counts_while_in_flight_is_detected() {
    let rewrite_trace = |events: &[Event]| {
        let flushes = events.iter().filter(|event| event.command == Command::Flush);
        let completions = flushes.map(|flush| Event { phase: Phase::Complete, ..*flush });
        events.iter().copied().chain(completions).collect()
    };
    assert!(find_mismatch(rewrite_trace).is_some());
}

#[test]
fn flush_that_covers_writes_up_to_its_completion_is_detected() {
    assert_wrong_rule_fails(|_, event| match (event.command, event.phase) {
        (Command::Flush, Phase::Submit) => vec![],
        (Command::Flush, _) => vec![Event { phase: Phase::Submit, ..event }, event],
        _ => vec![event],
    });
}

#[test]
fn fua_that_acts_as_a_flush_is_detected() {
    assert_wrong_rule_fails(|_, event| match event.command {
        Command::Write { fua: true, .. } => {
            vec![
                Event { id: event.id + MAX_COMMAND_COUNT, command: Command::Flush, ..event },
                event,
            ]
        }
        _ => vec![event],
    });
}

#[test]
fn ignored_fua_is_detected() {
    assert_wrong_rule_fails(|_, mut event| {
        if let Command::Write { fua, .. } = &mut event.command {
            *fua = false;
        }
        vec![event]
    });
}
