//! Takes the requests of clients through the admission queue into the batch that executes next.

use flushline_protocol::{
    ClientMessage, ConnectionId, CreditGrant, InputDelay, Refusal, RequestBatch, Timestamp, codec,
};

use super::admission::{ReceivedBatch, Turn, estimate_request_cost};
use super::{ServerCore, compute_arrival_time};
use crate::credit_grant::compute_delay_grant;
use crate::{Attempt, Input, Output};

impl ServerCore {
    pub(super) fn receive_requests(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        requests: RequestBatch,
        delay: InputDelay,
    ) {
        let arrival_time = compute_arrival_time(now, delay);
        let batch =
            ReceivedBatch { connection, requests, offset: 0, arrival_time, queue_time: now };
        self.admission.push_batch(batch);
        if self.admission.is_saturated(now) {
            // The driver reads on, so that the backlog moves from its sockets to where it is sorted.
            self.refuse_excess_requests();
        } else {
            self.run_turns(now);
        }
    }

    pub(super) fn admit_client_message(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        message: ClientMessage,
        delay: InputDelay,
    ) {
        match message {
            ClientMessage::Request(request)
                if self.admission.can_bypass(now) && self.has_iteration_budget() =>
            {
                self.execute_shard_messages(now);
                let arrival_time = compute_arrival_time(now, delay);
                let grant = self.record_delay(now, arrival_time);
                self.load_cost += estimate_request_cost(&request.call.operation, 0);
                let request = Box::new(request);
                self.batch.push(Attempt { connection, arrival_time, grant, request });
                self.admit_last_request(now);
            }
            ClientMessage::Request(_) => {
                let mut requests = RequestBatch::default();
                requests.push_payload(&codec::encode(&message));
                self.receive_requests(now, connection, requests, delay);
            }
            message => self.deliver_input(now, Input::Client { connection, message }),
        }
    }

    /// Admits the queued requests for which this iteration has room.
    pub(super) fn run_turns(&mut self, now: Timestamp) {
        while self.has_iteration_budget()
            && let Some(mut turn) = self.admission.start_turn(now)
        {
            self.admit_requests(now, &mut turn);
            self.load_cost += turn.cost;
            self.admission.finish_turn(turn);
        }
        self.refuse_excess_requests();
    }

    fn refuse_excess_requests(&mut self) {
        for requester in self.admission.take_refused_requests() {
            self.replica.refuse_request(requester, Refusal::Overloaded);
        }
    }

    fn admit_requests(&mut self, now: Timestamp, turn: &mut Turn) {
        self.execute_shard_messages(now);
        let ReceivedBatch { connection, arrival_time, .. } = turn.batch;
        let grant = match turn.is_rate_limited() {
            true => compute_delay_grant(now - arrival_time),
            false => self.record_delay(now, arrival_time),
        };
        turn.batch.requests.prefetch_requests();
        while turn.has_request() && self.has_iteration_budget() {
            let ReceivedBatch { requests, offset, .. } = &mut turn.batch;
            let Some(result) = requests.take_request(offset) else { return *offset = usize::MAX };
            match result {
                Ok((request, size_bytes)) => {
                    turn.cost += estimate_request_cost(&request.call.operation, size_bytes);
                    turn.request_count += 1;
                    self.batch.push(Attempt { connection, arrival_time, grant, request });
                    self.admit_last_request(now);
                }
                Err(error) => {
                    *offset = usize::MAX;
                    let reason = error.to_string();
                    self.recorder.push_output(Output::InvalidRequest { connection, reason });
                }
            }
        }
    }

    /// Returns the grant for the requests of `arrival_time` that are admitted `now`.
    fn record_delay(&mut self, now: Timestamp, arrival_time: Timestamp) -> CreditGrant {
        self.admission.record_delay(now, now - arrival_time);
        if self.admission.is_saturated(now) {
            self.replica.context.node.report_saturation();
        }
        let grant = compute_delay_grant(now - arrival_time);
        self.replica.context.gate.grants.latest_grant = grant;
        grant
    }
}
