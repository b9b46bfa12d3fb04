//! Follows a running load: prints its progress, and notices if the machine cannot sustain it.

use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use flushline_workload::LoadRequest;

use crate::load_group::LoadGroup;
use crate::run::{Run, measure_cpu_time};
use crate::saturation::LoadSample;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(3);

/// Returns when `stop` disconnects.
pub fn monitor_load(run: Run, loads: LoadGroup, stop: &Receiver<()>) -> anyhow::Result<()> {
    let Run { campaign, options, progress, .. } = run;
    let core_count = options.count_local_cores();
    let read_cpu_time = || core_count.map(|_| measure_cpu_time(loads.deployment)).transpose();
    let (start_time, initial_cpu_time) = (Instant::now(), read_cpu_time()?.unwrap_or_default());
    let mut sample_time = start_time;
    // A sample takes seconds on a saturated machine.
    while stop.recv_timeout(PROGRESS_INTERVAL.saturating_sub(sample_time.elapsed()))
        == Err(RecvTimeoutError::Timeout)
    {
        sample_time = Instant::now();
        let _task = progress.watchdog.watch_task("a load process");
        let status = loads.call_all(LoadRequest::GetStatus)?;
        if let Some((core_count, cpu_time)) = core_count.zip(read_cpu_time()?) {
            let sample = LoadSample {
                load_time: start_time.elapsed(),
                cpu_time: cpu_time.saturating_sub(initial_cpu_time),
                counts: status.counts,
            };
            if let Some(shortage) = sample.find_shortage(campaign, core_count) {
                progress.core_shortage.get_or_init(|| shortage);
            }
        }
        progress.print_counts(progress.update_counts(|counts| counts.load = status));
    }
    Ok(())
}
