//! Decides whether the tested code or the harness is to blame for a simulation that did not finish.

use flushline_campaign::RunResults;
use flushline_checker::{Rule, Violation};

/// Precedes the explanation of a hang in the message of a panic or of the watchdog.
pub const HANG_PREFIX: &str = "a server or client does not make progress: ";
const TESTED_DIRECTORIES: [&str; 2] = ["crates/service/", "crates/client/"];
/// Several for each entry of all bounded queues together.
const MAX_OUTPUTS_PER_CALL: u32 = 8_000_000;

/// A hang, and a panic in the service or in a client core, are violations. Any other failure is the
/// harness's.
pub fn build_failure_results(message: String) -> RunResults {
    let location = message.strip_prefix("panicked at ").unwrap_or_default();
    let (rule, message) = if let Some(start) = message.find(HANG_PREFIX) {
        (Rule::Hang, message[start..].to_owned())
    } else if TESTED_DIRECTORIES.iter().any(|directory| location.starts_with(directory)) {
        (Rule::ServerExit, message)
    } else {
        return RunResults { errors: vec![message], ..Default::default() };
    };
    let mut results = RunResults::default();
    results.schedule.violations.push(Violation::new(rule, Default::default(), message));
    results
}

/// Counts the outputs that follow one call of a state machine.
#[derive(Default)]
pub struct OutputCounter(u32);

impl OutputCounter {
    pub fn poll_output<T>(&mut self, poll: impl FnOnce() -> Option<T>) -> Option<T> {
        self.0 += 1;
        assert!(
            self.0 < MAX_OUTPUTS_PER_CALL,
            "{HANG_PREFIX}one call has produced {MAX_OUTPUTS_PER_CALL} outputs"
        );
        crate::watchdog::call_state_machine(poll)
    }
}

#[cfg(test)]
mod tests {
    use flushline_campaign::{Campaign, Report, Verdict};
    use flushline_client_core::{ClientCore, Config};
    use flushline_protocol::{ClientId, Timestamp};

    use super::*;
    use crate::catch_panic;

    fn get_verdict(function: impl FnOnce()) -> Verdict {
        let campaign = Campaign::parse_text("", "", &[]).unwrap();
        Report::new(&campaign, build_failure_results(catch_panic(function).unwrap_err())).verdict
    }

    #[test]
    fn only_a_panic_in_tested_code_is_a_violation() {
        let mut core = ClientCore::new(Config::new(1, 3, ClientId(1)));
        let use_unknown_session = || _ = core.submit_fsync(Timestamp(0), ClientId(2), ());
        assert_eq!(get_verdict(use_unknown_session), Verdict::Violation);
        assert_eq!(get_verdict(|| panic!("in the simulator")), Verdict::Error);
    }

    #[test]
    fn endless_outputs_are_a_violation() {
        let mut counter = OutputCounter::default();
        let drain_outputs = || while counter.poll_output(|| Some(())).is_some() {};
        assert_eq!(get_verdict(drain_outputs), Verdict::Violation);
    }
}
