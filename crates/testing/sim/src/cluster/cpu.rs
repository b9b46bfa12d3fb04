//! The CPU time of simulated processes, for campaigns with a `[cpu]` section.
//!
//! An iteration takes effect at its start, and its process then handles nothing until the iteration's
//! cost has passed. The costs are fitted to real runs; see `journal/leader-batches.md`.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use flushline_campaign::CpuConfig;
use flushline_protocol::{
    Outcome, PeerMessage, Reply, ServerEvent, ServerMessage, StripeResult, Success, Timestamp,
    TransactionMessage,
};
use flushline_replica::{Output, ServerInput};

/// A wakeup, with its poll and its context switch.
const ITERATION_COST: Duration = Duration::from_micros(8);
/// To send or to receive one datagram, or one write of a connection.
pub const PACKET_COST: Duration = Duration::from_nanos(3600);
/// To generate an operation and to record its call and its result.
pub const OPERATION_COST: Duration = Duration::from_nanos(1600);
/// To decode and to admit a request of a batch.
const REQUEST_COST: Duration = Duration::from_nanos(600);
/// One attempt to execute a request, with its lookups and its reply.
const EXECUTION_COST: Duration = Duration::from_micros(2);
/// To send or to receive a message of a transaction, with half of the step that it causes.
const TRANSACTION_MESSAGE_COST: Duration = Duration::from_micros(6);
const CONSENSUS_MESSAGE_COST: Duration = Duration::from_micros(8);
const DISK_COMMAND_COST: Duration = Duration::from_micros(10);
const APPLIED_ENTRY_COST: Duration = Duration::from_micros(3);
const LISTED_ENTRY_COST: Duration = Duration::from_nanos(200);
/// To decode an entry of a stripe and to merge it into a page.
const MERGED_ENTRY_COST: Duration = Duration::from_nanos(100);

/// The latest iteration of one process.
#[derive(Clone, Copy, Default)]
pub struct Iteration {
    start: Timestamp,
    pub end: Timestamp,
}

impl Iteration {
    /// Returns the first time from `now` on at which the process can handle input.
    pub fn get_ready_time(self, now: Timestamp) -> Timestamp {
        if now == self.start { now } else { now.max(self.end) }
    }
}

pub struct Cpu {
    config: Option<CpuConfig>,
    /// The bounds of the intervals in which processes are runnable, each with its effect on the count.
    transitions: BinaryHeap<Reverse<(Timestamp, i32)>>,
    runnable_count: i32,
}

impl Cpu {
    pub fn new(config: Option<CpuConfig>) -> Self {
        Self { config, transitions: BinaryHeap::new(), runnable_count: 0 }
    }

    pub fn is_modelled(&self) -> bool {
        self.config.is_some()
    }

    /// Adds `cost` to `iteration`, or to a new one if that has ended. Runnable processes get equal
    /// shares of the cores.
    pub fn charge_time(&mut self, now: Timestamp, iteration: &mut Iteration, mut cost: Duration) {
        let Some(CpuConfig { shared_cores, mut slowdown }) = self.config else { return };
        let is_new = iteration.end <= now;
        if is_new {
            *iteration = Iteration { start: now, end: now };
            cost += ITERATION_COST;
        }
        let previous_end = iteration.end;
        while let Some(&Reverse((time, change))) = self.transitions.peek()
            && time <= now
        {
            self.runnable_count += change;
            self.transitions.pop();
        }
        if let Some(core_count) = shared_cores {
            slowdown *= (f64::from(self.runnable_count + i32::from(is_new)) / core_count).max(1.0);
        }
        iteration.end = previous_end + cost.mul_f64(slowdown);
        self.transitions.extend([Reverse((previous_end, 1)), Reverse((iteration.end, -1))]);
    }
}

pub fn estimate_input_cost(input: &ServerInput) -> Duration {
    match input {
        ServerInput::Requests { requests, .. } => {
            PACKET_COST + REQUEST_COST * requests.request_count() as u32
        }
        ServerInput::Client { .. } => PACKET_COST,
        ServerInput::Peer { message, .. } => estimate_peer_message_cost(message, MERGED_ENTRY_COST),
        _ => Duration::ZERO,
    }
}

/// Includes the work that produced `reply`.
pub fn estimate_reply_cost(reply: &ServerMessage) -> Duration {
    let entry_count = match reply {
        ServerMessage::Reply(Reply { outcome: Outcome::Succeeded(success), .. }) => {
            count_entries(success)
        }
        ServerMessage::Reply(Reply { outcome: Outcome::StripedRead(read), .. }) => {
            count_entries(&read.success)
        }
        _ => 0,
    };
    EXECUTION_COST + entry_count * LISTED_ENTRY_COST
}

/// Includes the work that produced `output`, other than [`estimate_reply_cost`].
pub fn estimate_output_cost(output: &Output) -> Duration {
    match output {
        Output::Client { .. } | Output::Replies(_) => PACKET_COST,
        Output::Peer { message, .. } => estimate_peer_message_cost(message, LISTED_ENTRY_COST),
        Output::Disk(_) => DISK_COMMAND_COST,
        Output::Event(ServerEvent::AppliedRange(range)) => {
            APPLIED_ENTRY_COST * range.iterate_entries().count() as u32
        }
        Output::Event(ServerEvent::LockWaitStarted { .. }) => EXECUTION_COST,
        _ => Duration::ZERO,
    }
}

fn count_entries(success: &Success) -> u32 {
    if let Success::Page { entries, .. } = success { entries.len() as u32 } else { 0 }
}

/// `entry_cost` applies to each directory entry in the contents of a stripe.
fn estimate_peer_message_cost(message: &PeerMessage, entry_cost: Duration) -> Duration {
    if let PeerMessage::Transaction(message) = message
        && let TransactionMessage::StripeResponse(response) = &**message
        && let StripeResult::Read(contents) = &response.result
    {
        let entry_count: usize = contents.pages.iter().map(|page| page.len()).sum();
        return TRANSACTION_MESSAGE_COST + entry_count as u32 * entry_cost;
    }
    match message {
        PeerMessage::Consensus(..) => CONSENSUS_MESSAGE_COST,
        PeerMessage::Transaction(_) => TRANSACTION_MESSAGE_COST,
        _ => PACKET_COST,
    }
}
