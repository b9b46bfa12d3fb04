//! A client core against a model of a leader, checked against "Flow control" in `docs/spec/limits.md`.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use flushline_client_core::{ClientCore, Config, Failure, Output, Route};
use flushline_protocol::{
    ClientMessage, CreditGrant, Durability, InodeId, LeaderHint, LogPosition, Lsn, Operation,
    Outcome, Reply, RequestId, ServerMessage, Success, Term, Timestamp,
};
use flushline_random::Random;

use super::script::{CLIENT, FIRST_REPLICA, GRANT_CLIENT, build_call};
use crate::failures::OutputCounter;
use crate::watchdog::call_state_machine;

const TERM: Term = Term(1);
const BURST_MARGIN: usize = 64;

struct Model {
    core: ClientCore<()>,
    now: Timestamp,
    initial_credit_count: u32,
    unanswered: VecDeque<RequestId>,
    queue_full_count: usize,
}

impl Model {
    fn new(initial_credit_count: u32) -> Result<Self> {
        let mut core = ClientCore::new(Config::new(1, 1, GRANT_CLIENT));
        core.open_session(CLIENT, Default::default());
        let (now, unanswered) = (Timestamp(0), VecDeque::new());
        let mut model = Self { core, now, initial_credit_count, unanswered, queue_full_count: 0 };
        // The first call finds the leader, so later ones are not the backlog of an outage.
        model.submit_read()?;
        for _ in 0..30 {
            model.advance_clock(Duration::from_millis(10))?;
        }
        model.answer_request(0)?;
        model.advance_clock(Duration::from_secs(2))?;
        Ok(model)
    }

    /// Returns false after `QueueFull`.
    fn submit_read(&mut self) -> Result<bool> {
        let call = build_call(Operation::Listxattr { inode: InodeId::ROOT });
        let previous_count = self.queue_full_count;
        call_state_machine(|| self.core.submit(self.now, CLIENT, call, Durability::Sync, ()));
        self.drain_outputs()?;
        Ok(self.queue_full_count == previous_count)
    }

    fn advance_clock(&mut self, duration: Duration) -> Result<()> {
        self.now = self.now + duration;
        call_state_machine(|| self.core.advance(self.now));
        self.drain_outputs()
    }

    fn answer_request(&mut self, change_percent: i8) -> Result<()> {
        let Some(id) = self.unanswered.pop_front() else {
            bail!("the client sends none of its {} pending reads", self.core.pending_count())
        };
        self.deliver_message(ServerMessage::Reply(Reply {
            id,
            position: LogPosition { term: TERM, lsn: Lsn(1) },
            outcome: Outcome::Succeeded(Success::XattrNames(Vec::new())),
            grant: CreditGrant { change_percent, queue_delay_ms: 0 },
        }));
        self.drain_outputs()
    }

    /// Answers all requests in flight, whose callers call again. Returns how many are then in flight.
    fn run_round_trip(&mut self, change_percent: i8) -> Result<usize> {
        self.advance_clock(Duration::from_millis(20))?;
        for _ in 0..self.unanswered.len() {
            self.answer_request(change_percent)?;
            ensure!(self.submit_read()?, "a fixed number of callers gets QueueFull");
        }
        Ok(self.unanswered.len())
    }

    fn deliver_message(&mut self, message: ServerMessage) {
        let route = Route { group: Default::default(), replica: FIRST_REPLICA };
        call_state_machine(|| self.core.handle_message(self.now, route, message));
    }

    fn drain_outputs(&mut self) -> Result<()> {
        let mut counter = OutputCounter::default();
        while let Some(output) = counter.poll_output(|| self.core.poll_output()) {
            match output {
                Output::Send { message, .. } if *message == ClientMessage::FindLeader => {
                    self.deliver_message(ServerMessage::InitialCredits(self.initial_credit_count));
                    let hint = LeaderHint { term: TERM, leader: Some(FIRST_REPLICA.index) };
                    self.deliver_message(ServerMessage::Leader(hint));
                }
                Output::Returned { result: Err(Failure::QueueFull), .. } => {
                    self.queue_full_count += 1
                }
                Output::Returned { id, result: Err(failure), .. } => bail!("{id} fails: {failure}"),
                _ => {}
            }
        }
        for (_, message) in self.core.take_messages() {
            if let ClientMessage::Request(request) = message
                && !self.unanswered.contains(&request.id)
            {
                self.unanswered.push_back(request.id);
            }
        }
        Ok(())
    }
}

/// An overloaded leader lowers the credits to one, and an idle one then doubles them in each round trip.
pub fn simulate_credits(mut random: Random) -> Result<()> {
    let mut model = Model::new(1 + random.sample_below(64) as u32)?;
    let caller_count = 100 + random.sample_below(100) as usize;
    for _ in 0..caller_count {
        ensure!(model.submit_read()?, "a burst of {caller_count} reads gets QueueFull");
    }
    for _ in 0..2 {
        for _ in 0..20 + random.sample_below(20) {
            model.run_round_trip(-100)?;
        }
        let mut credit_count = model.unanswered.len();
        ensure!(credit_count == 1, "the client uses {credit_count} credits after an overload");
        while credit_count < caller_count {
            let expected_count = caller_count.min(2 * credit_count);
            credit_count = model.run_round_trip(100)?;
            ensure!(
                credit_count >= expected_count,
                "the client uses {credit_count} credits of an idle leader, expected {expected_count}"
            );
        }
    }
    Ok(())
}

/// Calls arrive at the leader's capacity, then at a multiple of it, and then at half of it.
pub fn simulate_backlog(mut random: Random) -> Result<()> {
    let results_per_s = 200 + random.sample_below(300) as usize;
    let overload_factor = 2 + random.sample_below(3) as usize;
    let interval = Duration::from_secs(1) / results_per_s as u32;
    // The growth during 0.4 s, one second of results and the margin. Rates have a tolerance of 20%.
    let [min_limit, max_limit] = [0.8, 1.2].map(|tolerance| {
        let seconds = 0.4 * (overload_factor - 1) as f64 + 1.0;
        (tolerance * seconds * results_per_s as f64) as usize + BURST_MARGIN
    });
    let mut model = Model::new(4)?;
    for step in 0..12 * results_per_s {
        let arrival_count = match step / results_per_s {
            0..3 => 1,
            3..7 => overload_factor,
            _ => step % 2,
        };
        for _ in 0..arrival_count {
            let backlog = model.core.pending_count();
            let min_backlog =
                if model.queue_full_count == 0 { min_limit } else { results_per_s * 4 / 5 };
            let is_accepted = model.submit_read()?;
            ensure!(
                if is_accepted { backlog <= max_limit } else { backlog >= min_backlog },
                "a read {} at a backlog of {backlog}, expected a limit of {min_backlog} to {max_limit}",
                if is_accepted { "is accepted" } else { "gets QueueFull" }
            );
        }
        model.advance_clock(interval)?;
        if model.core.pending_count() > 0 {
            // This grant keeps the client at about 4 credits.
            model.answer_request(-25)?;
        }
    }
    Ok(())
}
