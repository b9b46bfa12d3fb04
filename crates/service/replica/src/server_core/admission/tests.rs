use flushline_protocol::{
    Call, ClientId, Credentials, InodeId, Operation, ReplyMode, Request, RequestId, Sequence,
    Success, codec,
};

use super::*;

/// Each request takes this long.
const STEP_TIME: Duration = Duration::from_micros(100);

#[derive(Default)]
struct Fixture {
    now: Timestamp,
    queue: AdmissionQueue,
    request_count: u64,
}

impl Fixture {
    /// The sequence numbers count all requests from 1.
    fn build_request(&mut self, job: &str) -> Request {
        self.request_count += 1;
        let operation = Operation::Getattr { inode: InodeId::ROOT };
        Request {
            id: RequestId { client: ClientId(1), sequence: Sequence(self.request_count) },
            job: JobTag::new(job).unwrap(),
            acknowledged_below: Sequence(1),
            selective_acknowledgement: None,
            after: None,
            sent_after: None,
            mode: ReplyMode::Sync,
            age_ms: 0,
            call: Call { caller: Credentials::default(), time: Default::default(), operation },
        }
    }

    fn send_batch(&mut self, connection: u64, requests: &[Request]) {
        let mut batch = ReceivedBatch {
            connection: ConnectionId(connection),
            requests: RequestBatch::default(),
            offset: 0,
            arrival_time: self.now,
            queue_time: self.now,
        };
        requests.iter().for_each(|request| batch.requests.push_encoded(&codec::encode(request)));
        self.queue.push_batch(batch);
    }

    /// Sends `count` batches of one request.
    fn send_requests(&mut self, connection: u64, job: &str, count: usize) {
        for _ in 0..count {
            let request = self.build_request(job);
            self.send_batch(connection, &[request]);
        }
    }

    /// Returns the requests that execute in `step_count` steps, each with its connection.
    fn run_steps(&mut self, step_count: usize) -> Vec<(u64, Request)> {
        self.now = self.now + MAX_UNSORTED_DELAY;
        let mut executed = Vec::new();
        for _ in 0..step_count {
            self.now = self.now + STEP_TIME;
            let Some(mut turn) = self.queue.start_turn(self.now) else { continue };
            if turn.has_request() {
                let encoded = turn.batch.requests.read_encoded(&mut turn.batch.offset).unwrap();
                let request: Request = codec::decode(encoded).unwrap();
                turn.cost = estimate_request_cost(&request.call.operation, encoded.len());
                turn.request_count = 1;
                executed.push((turn.batch.connection.0, request));
            }
            self.queue.finish_turn(turn);
        }
        executed
    }

    fn list_sequences(&mut self, step_count: usize) -> Vec<u64> {
        self.run_steps(step_count).iter().map(|(_, request)| request.id.sequence.0).collect()
    }

    fn count_by_connection<const N: usize>(&mut self, step_count: usize) -> [usize; N] {
        let mut counts = [0; N];
        self.run_steps(step_count).iter().for_each(|(index, _)| counts[*index as usize] += 1);
        counts
    }
}

#[test]
fn jobs_get_equal_shares_and_so_do_the_clients_of_each() {
    let mut fixture = Fixture::default();
    for (connection, job, count) in [(0, "a", 900), (1, "a", 100), (2, "a", 200), (3, "b", 400)] {
        fixture.send_requests(connection, job, count);
    }
    assert_eq!(fixture.count_by_connection(480), [80, 80, 80, 240]);
    fixture.send_requests(4, "c", 1);
    assert_eq!(fixture.count_by_connection::<5>(3)[4], 1);
}

#[test]
fn large_replies_count_toward_the_share() {
    let mut fixture = Fixture::default();
    fixture.send_requests(0, "a", 100);
    fixture.send_requests(1, "b", 100);
    assert_eq!(fixture.count_by_connection(2), [1, 1]);
    fixture.queue.charge_replies(ConnectionId(0), 1, MAX_SMALL_REPLY_BYTES + 40 * BYTES_PER_COST);
    assert_eq!(fixture.count_by_connection(20), [5, 15]);
}

#[test]
fn untagged_requests_of_one_batch_belong_to_their_users_and_replays_keep_their_order() {
    let mut fixture = Fixture::default();
    let replay = ReplyMode::Replay { expected: Box::new(Success::Done) };
    let requests = [1, 1, 1, 1, 2, 1, 2].map(|uid| {
        let mut request = fixture.build_request("");
        request.call.caller.uid = uid;
        if [4, 5, 6].contains(&request.id.sequence.0) {
            request.mode = replay.clone();
        }
        request
    });
    fixture.send_batch(0, &requests);
    assert_eq!(fixture.list_sequences(10), [4, 5, 6, 1, 7, 2, 3]);
}

#[test]
fn limited_job_runs_at_its_rate_and_delays_no_other() {
    let mut fixture = Fixture { now: Timestamp(1 << 40), ..Fixture::default() };
    let limit = JobLimit { job: JobTag::from_uid(0), operations_per_s: 200.try_into().unwrap() };
    fixture.queue.set_rate_limits(&[limit]);
    fixture.send_requests(0, "", 1000);
    fixture.send_requests(1, "other", 1000);
    assert_eq!(fixture.count_by_connection(10_000), [219, 1000]);
    assert!(!fixture.queue.has_ready_request());
    assert!(fixture.queue.get_resume_time().is_some_and(|time| time > fixture.now));
    fixture.queue.set_rate_limits(&[]);
    assert_eq!(fixture.count_by_connection(1000), [781]);
    assert_eq!(fixture.queue.count_bytes(), 0);
}

#[test]
fn request_keeps_its_position_while_it_is_repeated_and_expires_otherwise() {
    let mut fixture = Fixture::default();
    let requests = [(); 3].map(|()| fixture.build_request("a"));
    fixture.send_batch(0, &requests);
    fixture.run_steps(1);
    fixture.now = fixture.now + Duration::from_secs(3);
    fixture.send_requests(0, "a", 1);
    fixture.send_batch(0, &requests[2..]);
    fixture.now = fixture.now + Duration::from_secs(3);
    assert_eq!(fixture.list_sequences(10), [3, 4]);
    assert_eq!(fixture.queue.count_bytes(), 0);
}

#[test]
fn job_that_fills_the_queue_leaves_room_for_a_small_one() {
    let mut fixture = Fixture::default();
    while fixture.queue.take_refused_requests().is_empty() {
        fixture.send_requests(0, "large", 1000);
    }
    fixture.send_requests(1, "small", 100);
    assert_eq!(fixture.queue.take_refused_requests(), []);
    assert!(fixture.queue.count_bytes() <= MAX_QUEUED_BYTES.get());
    fixture.queue.handle_connection_closed(ConnectionId(0));
    assert_eq!(fixture.count_by_connection(200), [0, 100]);
    assert!(!fixture.queue.has_ready_request() && fixture.queue.count_bytes() == 0);
}

#[test]
fn saturation_ends_with_a_prompt_request_to_an_empty_queue() {
    let mut fixture = Fixture::default();
    fixture.send_requests(1, "a", 1);
    fixture.queue.record_delay(fixture.now, MIN_STANDING_DELAY);
    fixture.now = fixture.now + 2 * TARGET_DELAY;
    fixture.send_requests(1, "a", 1);
    assert!(fixture.queue.is_saturated(fixture.now));
    assert_eq!(fixture.list_sequences(2), [1, 2]);
    fixture.send_requests(1, "a", 1);
    assert!(!fixture.queue.is_saturated(fixture.now));
}
