//! Compares the crash-state verifier with the closed formula for the reachable states.

use flushline_checker::crash::{BrokenRule, Trace, TraceError, Unreachable};
use flushline_random::Random;

const SECTOR_COUNT: u64 = 3;
const NEVER: usize = usize::MAX;

/// Its id is its index plus 1. A flush has no sectors. Times are event indexes.
struct Command {
    sectors: std::ops::Range<u64>,
    is_fua: bool,
    submitted: usize,
    succeeded: usize,
}

fn generate_trace(random: &mut Random) -> (Trace, Vec<Command>) {
    let (mut trace, mut commands, mut in_flight) =
        (Trace::default(), Vec::<Command>::new(), Vec::new());
    for time in 0..random.sample_index(14) {
        if !in_flight.is_empty() && random.sample_bool(0.5) {
            let id = in_flight.swap_remove(random.sample_index(in_flight.len()));
            let is_success = random.sample_bool(0.9);
            trace.complete_command(id, is_success).unwrap();
            commands[id as usize - 1].succeeded = if is_success { time } else { NEVER };
            continue;
        }
        let (id, is_fua) = (commands.len() as u64 + 1, random.sample_bool(0.2));
        let sector = random.sample_below(SECTOR_COUNT);
        let count = random.sample_between(0, SECTOR_COUNT - sector);
        let result = if count == 0 {
            trace.submit_flush(id)
        } else {
            trace.submit_write(id, sector, count, is_fua)
        };
        if result != Err(TraceError::Overlap(id)) {
            result.unwrap();
            in_flight.push(id);
            commands.push(Command {
                sectors: sector..sector + count,
                is_fua,
                submitted: time,
                succeeded: NEVER,
            });
        }
    }
    (trace, commands)
}

/// Returns the last durable version of `sector` and all later ones.
fn list_versions(commands: &[Command], sector: u64) -> Vec<u64> {
    let flushes =
        commands.iter().filter(|command| command.sectors.is_empty() && command.succeeded != NEVER);
    let last_flush = flushes.map(|flush| flush.submitted).max().unwrap_or(0);
    let mut versions = vec![0];
    for (write, id) in commands.iter().zip(1..).filter(|(write, _)| write.sectors.contains(&sector))
    {
        if write.succeeded < last_flush || (write.is_fua && write.succeeded != NEVER) {
            versions.clear();
        }
        versions.push(id);
    }
    versions
}

#[test]
fn verifier_accepts_exactly_the_reachable_states() {
    for seed in 0..3000 {
        let (trace, commands) = generate_trace(&mut Random::new(seed));
        let verifier = trace.build_verifier();
        let versions: Vec<_> =
            (0..SECTOR_COUNT).map(|sector| list_versions(&commands, sector)).collect();
        let radix = commands.len() as u64 + 1;
        for index in 0..radix.pow(SECTOR_COUNT as u32) {
            let state =
                (0..SECTOR_COUNT).map(|sector| (sector, index / radix.pow(sector as u32) % radix));
            let expected =
                state.clone().all(|(sector, id)| versions[sector as usize].contains(&id));
            assert_eq!(
                verifier.verify_state(state).is_ok(),
                expected,
                "seed {seed}, state {index}"
            );
        }
    }
}

#[test]
fn rejection_names_the_sector_and_the_rule() {
    let mut trace = Trace::default();
    for (id, sector_count, fua) in [(1, 2, false), (2, 1, true)] {
        trace.submit_write(id, 7, sector_count, fua).unwrap();
        trace.complete_command(id, true).unwrap();
    }
    let verifier = trace.build_verifier();
    for (state, sector, rule) in [
        (vec![(7, 1), (8, 1)], 7, BrokenRule::OlderThanDurable { write_id: 1, durable_id: 2 }),
        (vec![(7, 2), (8, 2)], 8, BrokenRule::NeverWritten { write_id: 2 }),
        (vec![(7, 2), (8, 1), (9, 1)], 9, BrokenRule::NeverWritten { write_id: 1 }),
        (vec![(7, 2)], 8, BrokenRule::Omitted),
        (vec![(7, 2), (8, 0), (8, 1)], 8, BrokenRule::Repeated),
    ] {
        assert_eq!(verifier.verify_state(state), Err(Unreachable { sector, rule }));
    }
}

#[test]
fn invalid_commands_are_rejected() {
    let mut trace = Trace::default();
    trace.submit_write(1, 4, 2, false).unwrap();
    assert_eq!(trace.submit_write(2, 5, 1, false), Err(TraceError::Overlap(2)));
    assert_eq!(trace.submit_write(2, 9, 0, false), Err(TraceError::InvalidRange(2)));
    assert_eq!(trace.submit_write(2, u64::MAX, 2, false), Err(TraceError::InvalidRange(2)));
    assert_eq!(trace.submit_flush(1), Err(TraceError::InvalidId(1)));
    assert_eq!(trace.submit_flush(0), Err(TraceError::InvalidId(0)));
    assert_eq!(trace.complete_command(2, true), Err(TraceError::UnknownCommand(2)));
}
