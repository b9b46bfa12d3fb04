//! Measures how long the kernel kept the threads of a cluster from running.

use std::collections::HashMap;
use std::path::PathBuf;
use std::time::Duration;

use procfs::process::all_processes_with_root;

#[derive(Default)]
pub struct StarvationMonitor {
    /// The time on a core and the time in the run queue, in nanoseconds, by machine and thread id.
    samples: HashMap<(PathBuf, i32), [u64; 2]>,
}

impl StarvationMonitor {
    /// Returns for how much of the `elapsed` time since the previous call the most affected thread waited
    /// for a core. Each of `proc_paths` is the procfs of one machine. A blocked thread is not starved.
    pub fn measure_starvation(
        &mut self,
        proc_paths: impl Iterator<Item = PathBuf>,
        elapsed: Duration,
    ) -> Duration {
        let (previous_samples, mut max_delay) = (std::mem::take(&mut self.samples), Duration::ZERO);
        for path in proc_paths {
            // Processes and threads end meanwhile.
            let processes = all_processes_with_root(&path).into_iter().flatten().flatten();
            for task in processes.flat_map(|process| process.tasks()).flatten().flatten() {
                let Ok(statistics) = task.schedstat() else { continue };
                let (key, sample) =
                    ((path.clone(), task.tid), [statistics.sum_exec_runtime, statistics.run_delay]);
                let previous = previous_samples.get(&key).copied().unwrap_or_default();
                // The kernel adds a wait only at its end. Unlike `status`, `stat` can wait for an `execve`.
                let is_waiting = previous_samples.get(&key) == Some(&sample)
                    && task.status().is_ok_and(|status| status.state.starts_with('R'));
                let delay = Duration::from_nanos(sample[1].saturating_sub(previous[1]));
                max_delay = max_delay.max(if is_waiting { elapsed } else { delay });
                self.samples.insert(key, sample);
            }
        }
        max_delay.min(elapsed)
    }
}
