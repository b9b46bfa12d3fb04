//! Detects that a leader's messages do not arrive, although its clients and peers reach it.
//!
//! No route helps against that, so the leader hands over. Silence is no evidence, because the other
//! side may be down or idle. Only a retransmission of an answered request is, or a peer's own count.

use std::collections::BTreeMap;
use std::time::Duration;

use flushline_protocol::{Operation, ReplicaId, Request, RequestId, Timestamp};

/// Fewer transaction messages may have been lost by chance.
const MIN_LOST_MESSAGES: u64 = 2;
/// For how long everything must be lost. It lets the other side find a detour first.
const MIN_LOSS_TIME: Duration = Duration::from_millis(1500);
/// A younger request may have had only datagrams as replies, and a path can lose just the large ones.
const MIN_LOST_REQUEST_AGE: Duration = Duration::from_secs(2);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// A message that was sent more recently may still be in flight.
const TRANSIT_TIME: Duration = Duration::from_millis(200);
/// A client without a reply first retransmits within this time.
const FIRST_RETRANSMISSION_TIME: Duration = Duration::from_millis(900);
/// The same for later retransmissions.
const RETRANSMISSION_TIME: Duration = Duration::from_millis(2500);
const MAX_SAMPLES: usize = 24;
/// A retransmission cannot prove a delivery, so it is sampled only if there are this few samples.
const MIN_SAMPLES: usize = 4;

struct Sample {
    id: RequestId,
    /// Of the request's arrival or of its latest reply.
    time: Timestamp,
    is_answered: bool,
    is_retransmitted: bool,
}

/// Consecutive losses.
#[derive(Clone, Copy, Default)]
struct Losses {
    count: u64,
    first_time: Timestamp,
    last_time: Timestamp,
}

impl Losses {
    fn add_loss(&mut self, now: Timestamp) {
        if self.count == 0 || now - self.last_time > RETRANSMISSION_TIME {
            *self = Self { count: 0, first_time: now, last_time: now };
        }
        (self.count, self.last_time) = (self.count + 1, now);
    }

    fn is_persistent(self) -> bool {
        self.last_time - self.first_time >= MIN_LOSS_TIME
    }
}

#[derive(Default)]
struct PeerCounts {
    received_count: u64,
    /// The latest count that the peer has reported.
    reported_count: u64,
    report_time: Timestamp,
    /// The messages sent since `reported_count` last changed.
    unconfirmed: Losses,
    /// The count of `unconfirmed` when the peer first answered a query.
    count_at_answer: Option<u64>,
}

pub enum PeerDelivery {
    Normal,
    /// Query the peer. The query follows the messages on their path, so it cannot overtake them.
    Doubtful,
    Lost,
}

#[derive(Default)]
pub struct DeliveryMonitor {
    samples: Vec<Sample>,
    /// Has the [`get_filter_bit`] of each sample, so that few requests need a search of `samples`.
    sample_filter: [u64; 16],
    next_sample_time: Timestamp,
    lost_replies: Losses,
    /// Counts transaction messages.
    peers: BTreeMap<ReplicaId, PeerCounts>,
    /// A leader that reaches any peer has a bad path at worst, which a search replaces.
    last_peer_progress: Timestamp,
}

/// Returns the index of a word of [`DeliveryMonitor::sample_filter`], and the mask of a bit in it.
fn get_filter_bit(id: RequestId) -> (usize, u64) {
    let number = id.client.0.wrapping_add(id.sequence.0) as usize;
    (number / 64 % 16, 1 << (number % 64))
}

impl DeliveryMonitor {
    #[inline]
    fn find_sample(&mut self, id: RequestId) -> Option<&mut Sample> {
        let (index, mask) = get_filter_bit(id);
        let may_be_sampled = self.sample_filter[index] & mask != 0;
        may_be_sampled.then(|| self.samples.iter_mut().find(|sample| sample.id == id))?
    }

    /// Returns whether `request` shows that replies reach no client.
    pub fn handle_request(&mut self, now: Timestamp, request: &Request) -> bool {
        if let Some(sample) = self.find_sample(request.id) {
            if !sample.is_answered || now - sample.time < TRANSIT_TIME {
                return false;
            }
            (sample.is_answered, sample.is_retransmitted) = (false, true);
            self.lost_replies.add_loss(now);
            return self.lost_replies.is_persistent()
                && Duration::from_millis(request.age_ms) >= MIN_LOST_REQUEST_AGE;
        }
        let is_fsync = matches!(request.call.operation, Operation::Fsync { .. });
        if now < self.next_sample_time || is_fsync {
            return false;
        }
        self.expire_samples(now);
        let is_first_attempt = Duration::from_millis(request.age_ms) < TRANSIT_TIME;
        if is_first_attempt || self.samples.len() < MIN_SAMPLES {
            self.next_sample_time = now + SAMPLE_INTERVAL;
            if self.samples.len() == MAX_SAMPLES {
                // The oldest samples stay, because only an old request can prove a loss.
                self.samples.remove(MIN_SAMPLES);
            }
            self.samples.push(Sample {
                id: request.id,
                time: now,
                is_answered: false,
                is_retransmitted: !is_first_attempt,
            });
            self.sample_filter.fill(0);
            for (index, mask) in self.samples.iter().map(|sample| get_filter_bit(sample.id)) {
                self.sample_filter[index] |= mask;
            }
        }
        false
    }

    #[inline]
    pub fn handle_final_reply(&mut self, now: Timestamp, id: RequestId) {
        if let Some(sample) = self.find_sample(id) {
            (sample.time, sample.is_answered) = (now, true);
        }
    }

    pub fn count_sent_message(&mut self, now: Timestamp, to: ReplicaId) {
        self.peers.entry(to).or_default().unconfirmed.add_loss(now);
    }

    pub fn count_received_message(&mut self, from: ReplicaId) {
        self.peers.entry(from).or_default().received_count += 1;
    }

    pub fn get_received_count(&self, from: ReplicaId) -> u64 {
        self.peers.get(&from).map_or(0, |counts| counts.received_count)
    }

    pub fn handle_receipt(
        &mut self,
        now: Timestamp,
        from: ReplicaId,
        received_count: u64,
        is_answer: bool,
    ) -> PeerDelivery {
        let counts = self.peers.entry(from).or_default();
        // Messages sent while the peer was silent may have met a process that was down.
        let was_silent =
            now - std::mem::replace(&mut counts.report_time, now) > FIRST_RETRANSMISSION_TIME;
        let has_progressed =
            std::mem::replace(&mut counts.reported_count, received_count) != received_count;
        if has_progressed {
            self.last_peer_progress = now;
        }
        if has_progressed || was_silent {
            (counts.unconfirmed, counts.count_at_answer) = Default::default();
        }
        let sent_count = counts.unconfirmed.count;
        if sent_count < MIN_LOST_MESSAGES {
            return PeerDelivery::Normal;
        } else if !is_answer {
            return PeerDelivery::Doubtful;
        }
        // Until a query has arrived, the cause may be a dead or slow path.
        let lost_count =
            sent_count.saturating_sub(*counts.count_at_answer.get_or_insert(sent_count));
        if lost_count >= MIN_LOST_MESSAGES
            && counts.unconfirmed.is_persistent()
            && now - self.last_peer_progress >= MIN_LOSS_TIME
        {
            PeerDelivery::Lost
        } else {
            PeerDelivery::Normal
        }
    }

    fn expire_samples(&mut self, now: Timestamp) {
        self.samples.retain(|sample| {
            let age = now - sample.time;
            let is_delivered =
                sample.is_answered && !sample.is_retransmitted && age >= FIRST_RETRANSMISSION_TIME;
            if is_delivered && sample.time >= self.lost_replies.first_time {
                self.lost_replies = Losses::default();
            }
            !is_delivered && age < RETRANSMISSION_TIME
        });
    }
}
