//! Measures when the kernel did not run the processes of a test.
//!
//! A process that is busy, blocked or deadlocked is not starved, so a hung server stays a violation.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use flushline_campaign::Starvation;
use flushline_protocol::Timestamp;
use flushline_transport::read_clock;
use parking_lot::Mutex;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

/// Samples on its own thread until it is dropped.
pub struct StarvationMonitor(Arc<Mutex<State>>);

struct State {
    own_name: &'static str,
    sample_time: Timestamp,
    periods: Vec<Starvation>,
}

#[derive(Clone, Copy)]
struct Sample {
    is_stopped: bool,
    /// The total time for which the main thread was runnable but not running.
    run_delay: Duration,
}

impl StarvationMonitor {
    /// Watches this process, and those whose ids and names `list_processes` returns because they
    /// should be running.
    pub fn start(
        own_name: &'static str,
        mut list_processes: impl FnMut() -> Vec<(u32, String)> + Send + 'static,
    ) -> io::Result<Self> {
        let state = Arc::new(Mutex::new(State {
            own_name,
            sample_time: read_clock(),
            periods: Vec::new(),
        }));
        let weak_state = Arc::downgrade(&state);
        std::thread::Builder::new().name("starvation".into()).spawn(move || {
            let mut samples = BTreeMap::<u32, Sample>::new();
            while let Some(state) = weak_state.upgrade() {
                let (previous_samples, processes) =
                    (std::mem::take(&mut samples), list_processes());
                let mut state = state.lock();
                let elapsed = state.start_sample();
                for (pid, name) in processes {
                    let Some(sample) = read_sample(pid) else { continue };
                    samples.insert(pid, sample);
                    match previous_samples.get(&pid) {
                        Some(previous) if previous.is_stopped && sample.is_stopped => {
                            state.record_lost_time(&name, elapsed)
                        }
                        Some(previous) => state.record_lost_time(
                            &name,
                            sample.run_delay.saturating_sub(previous.run_delay),
                        ),
                        None => {}
                    }
                }
                drop(state);
                std::thread::sleep(SAMPLE_INTERVAL);
            }
        })?;
        Ok(Self(state))
    }

    pub fn take_periods(&self) -> Vec<Starvation> {
        let mut state = self.0.lock();
        // This process may have been stopped until just now.
        state.start_sample();
        std::mem::take(&mut state.periods)
    }
}

impl State {
    /// Returns the time since the previous sample.
    fn start_sample(&mut self) -> Duration {
        let now = read_clock();
        let elapsed = now - std::mem::replace(&mut self.sample_time, now);
        self.record_lost_time(self.own_name, elapsed.saturating_sub(SAMPLE_INTERVAL));
        elapsed
    }

    fn record_lost_time(&mut self, name: &str, lost_time: Duration) {
        if lost_time > SAMPLE_INTERVAL / 2 {
            let end = self.sample_time;
            let start = Timestamp(end.0.saturating_sub(lost_time.as_nanos() as u64));
            Starvation { start, end, agent: None, peer: None, process: name.to_owned() }
                .merge_into(&mut self.periods);
        }
    }
}

fn read_sample(pid: u32) -> Option<Sample> {
    let process = procfs::process::Process::new(pid as i32).ok()?;
    // A kernel without scheduler statistics still shows a stopped process.
    let run_delay =
        Duration::from_nanos(process.schedstat().map_or(0, |statistics| statistics.run_delay));
    Some(Sample { is_stopped: matches!(process.stat().ok()?.state, 'T' | 't'), run_delay })
}
