//! No sequence of peer messages may panic a node.

use bytes::Bytes;
use flushline_consensus::NodeOutput;
use flushline_protocol::*;
use flushline_random::Random;

use crate::cluster::Cluster;

/// Draws fields near the node's real state, where they pass the most checks, and extreme values.
struct MessageGenerator<'a> {
    random: &'a mut Random,
    status: LogStatus,
    nonce: Nonce,
}

impl MessageGenerator<'_> {
    fn sample_near(&mut self, value: u64) -> u64 {
        match self.random.sample_below(12) {
            0 => self.random.sample_below(2),
            1 => u64::MAX - self.random.sample_below(2),
            2..=5 => (value + self.random.sample_below(5)).saturating_sub(3),
            _ => value,
        }
    }

    fn sample_term(&mut self) -> Term {
        Term(self.sample_near(self.status.term.0))
    }

    fn sample_lsn(&mut self) -> Lsn {
        Lsn(self.sample_near(self.status.appended.0))
    }

    fn sample_bytes(&mut self) -> Bytes {
        (0..self.sample_near(0).min(9)).map(|_| self.random.sample_below(3) as u8).collect()
    }

    fn sample_message(&mut self) -> ConsensusMessage {
        let (term, lsn, nonce) = (self.sample_term(), self.sample_lsn(), self.nonce);
        let position = LogPosition { term: self.sample_term(), lsn: self.sample_lsn() };
        let (number, flag) = (self.sample_near(1), self.random.sample_bool(0.7));
        let (read_round, index) = (ReadRound(number), self.sample_near(0));
        let request = VoteRequest { term, nonce, last: position };
        let response = VoteResponse { term, nonce, is_granted: flag, is_forced: !flag };
        let next = flag.then(|| Membership { epoch: number, ..Membership::new(index as u8) });
        let membership = Membership::new(self.sample_near(3) as u8);
        let configuration = Box::new(Configuration { position, membership, next });
        match self.random.sample_below(16) {
            0 => ConsensusMessage::AppendResponse { term, nonce, flushed: lsn, read_round },
            1 => ConsensusMessage::AppendRejection { term, rejected: lsn, hint: position },
            2 => ConsensusMessage::PreVoteRequest(request),
            3 => ConsensusMessage::PreVoteResponse(response),
            4 => ConsensusMessage::VoteRequest(request),
            5 => ConsensusMessage::VoteResponse(response),
            6 => ConsensusMessage::TimeoutNow { term },
            7 => ConsensusMessage::RestartQuery { nonce },
            8 => ConsensusMessage::RestartResponse(RestartResponse {
                samples: vec![flushline_protocol::EntrySample { position, hash: number }],
                nonce,
                term,
                position,
                has_data: flag,
                has_lost_data: !flag,
                is_disk_current: flag,
                configuration,
                acknowledged: Some(lsn),
                frontier: position,
                last_operation: position,
            }),
            9 => ConsensusMessage::SnapshotRequest { term, is_final: flag },
            10 => ConsensusMessage::SnapshotResponse {
                term,
                transfer_number: number,
                progress: flag.then(|| SnapshotProgress {
                    next_index: index,
                    buffered_indexes: vec![number, index],
                    transmission_number: lsn.0,
                }),
            },
            11 => ConsensusMessage::SnapshotChunk(SnapshotChunk {
                damaged_ranges: Vec::new(),
                last_operation: position,
                is_trusted: flag,
                samples: Vec::new(),
                term,
                transfer_number: number,
                position,
                configuration,
                size_bytes: lsn.0,
                index,
                transmission_number: lsn.0,
                data: self.sample_bytes(),
                is_last: flag,
            }),
            _ => {
                let sample_entry = |index: u64| {
                    let lsn = Lsn(position.lsn.0.wrapping_add(index + 1));
                    let first = LogPosition { term: self.sample_term(), lsn };
                    let range = EntryRange::from_payload(first, &self.sample_bytes());
                    let count = [0, 2].get(self.random.sample_index(20)).copied().unwrap_or(1);
                    EntryRange { count, ..range }
                };
                let entries = (0..number.min(3)).map(sample_entry).collect();
                ConsensusMessage::Append(Append {
                    term,
                    nonce,
                    previous: position,
                    entries,
                    frontier: lsn,
                    read_round,
                    is_repairing: flag,
                    is_history_current: flag,
                    last_operation: (!flag).then_some(position),
                    samples: Vec::new(),
                    retained_lsn: flag.then_some(lsn),
                })
            }
        }
    }
}

#[test]
fn inconsistent_messages_keep_the_log_consistent() {
    for seed in 0..1000 {
        let Cluster { mut replicas, mut random, mut now, .. } = Cluster::start_serving(seed, 3);
        let replica = &mut replicas[seed as usize % 2];
        let mut nonces = [Nonce::default(); 4];
        let mut process_ordinal = 1;
        for _ in 0..200 {
            now = now + crate::cluster::millis(random.sample_below(20));
            replica.advance(now);
            let node = replica.node.as_mut().unwrap();
            while let Some(output) = node.poll_output() {
                match output {
                    NodeOutput::Disk(request) => replica.drive.submit(now, request),
                    NodeOutput::Message {
                        to,
                        message:
                            ConsensusMessage::Append(Append { nonce, .. })
                            | ConsensusMessage::VoteRequest(VoteRequest { nonce, .. })
                            | ConsensusMessage::RestartQuery { nonce },
                        ..
                    } => nonces[usize::from(to.0)] = nonce,
                    _ => {}
                }
            }
            let (from, status) = (random.sample_index(nonces.len()), node.get_status());
            assert!(status.flushed.max(status.frontier.lsn) <= status.appended, "seed {seed}");
            let mut generator =
                MessageGenerator { random: &mut random, status, nonce: nonces[from] };
            let message = generator.sample_message();
            process_ordinal += u64::from(random.sample_bool(0.05));
            let process = ProcessId { ordinal: process_ordinal, random: 0 };
            let sender = ReplicaIndex(from as u8);
            node.handle_message(now, sender, message, &[(sender, process)].into());
        }
    }
}
