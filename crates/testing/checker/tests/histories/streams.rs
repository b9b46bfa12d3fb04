//! Histories that the checker reads from files.

use std::collections::BTreeMap;

use flushline_checker::{AuditWriter, CheckReport, read_encoded_record};
use flushline_history::{RunDirectory, Source, StreamWriter};
use flushline_protocol::Timestamp;

use crate::builder::History;
use crate::namespace::*;

const AGENT_CLOCK_OFFSET_NS: u64 = 7_000_000_000;

fn write_streams(
    history: &History,
    directory: &RunDirectory,
    offset_ns: u64,
) -> BTreeMap<Source, StreamWriter> {
    let mut writers = BTreeMap::new();
    for &(source, ref record) in &history.records {
        let open_writer = || StreamWriter::open(directory, source).unwrap();
        let writer = writers.entry(source).or_insert_with(open_writer);
        writer.append(Timestamp(record.time.0 + offset_ns), &record.event).unwrap();
    }
    writers
}

/// Records `history` on an agent with another clock, and checks the controller's copy. With
/// `has_audits`, that copy has only the start of each server stream, as after the loss of the agent.
pub fn check_streams(history: &History, has_audits: bool) -> CheckReport {
    let guard = tempfile::tempdir().unwrap();
    let [agent, controller] =
        ["agent", "controller"].map(|name| RunDirectory::new(guard.path().join(name)));
    for source in write_streams(history, &agent, AGENT_CLOCK_OFFSET_NS).into_keys() {
        if let (Source::Server(replica), true) = (source, has_audits) {
            // A drive creates its stream even if nothing is written.
            StreamWriter::open(&agent, Source::Disk(replica)).unwrap();
            AuditWriter::open(&agent, replica, &history.build_config()).unwrap().finish().unwrap();
        }
    }
    for mut reader in agent.open_streams().unwrap() {
        let mut writer = StreamWriter::open(&controller, reader.source()).unwrap();
        let is_truncated = has_audits && matches!(reader.source(), Source::Server(_));
        while let Some((time, event)) = read_encoded_record(&mut reader).unwrap() {
            let time = Timestamp(time.0 - AGENT_CLOCK_OFFSET_NS);
            writer.append_encoded(time, |block| block.extend(event)).unwrap();
            if is_truncated {
                break;
            }
        }
    }
    let mut checker = history.build_checker(4);
    checker.add_finished_streams(&controller).unwrap();
    while checker.read_window().unwrap() {}
    checker.finish()
}

#[test]
fn live_check_counts_a_violation_that_no_record_follows() {
    let mut history = History::new();
    let (id, position) = history.execute_mutation(build_unlink(A, "f"));
    history.send_reply(id, position, REMOVED);
    let guard = tempfile::tempdir().unwrap();
    let directory = RunDirectory::new(guard.path());
    let writers = write_streams(&history, &directory, 0);
    let mut checker = history.build_checker(2);
    checker.follow_streams(&directory, writers.keys().copied());
    for mut writer in writers.into_values() {
        assert_eq!(checker.get_progress().violation_count, 0, "a writer has not passed the window");
        writer.advance_watermark(Timestamp(1_000_000_000));
        while checker.read_window().unwrap() {}
    }
    assert_eq!(checker.get_progress().violation_count, 1);
    assert_eq!(checker.finish(), history.check_history());
}
