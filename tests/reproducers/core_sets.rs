//! Divides the cores into sets, and lets scripts share a set up to their stated use of it.

use std::sync::{Condvar, LazyLock, Mutex};

use rustix::thread::{CpuSet, sched_getaffinity};

const CORES_PER_SET: usize = 4;

struct CoreSet {
    cores: Vec<String>,
    free_core_count: f64,
}

static CORE_SETS: LazyLock<Mutex<Vec<CoreSet>>> = LazyLock::new(|| {
    let affinity = sched_getaffinity(None).unwrap();
    let cores = (0..CpuSet::MAX_CPU).filter(|&core| affinity.is_set(core));
    // A CPU quota can be lower than the size of the affinity mask.
    let cores = cores.take(std::thread::available_parallelism().unwrap().get());
    let cores = Vec::from_iter(cores.map(|core| core.to_string()));
    let sets = cores.chunks_exact(CORES_PER_SET.min(cores.len()));
    let sets = sets.map(|set| CoreSet { cores: set.to_vec(), free_core_count: set.len() as f64 });
    Mutex::new(sets.collect())
});
static CORES_RELEASED: Condvar = Condvar::new();
/// The holder reserves next, so that small reservations cannot starve a large one.
static ADMISSION: Mutex<()> = Mutex::new(());

pub struct Reservation {
    set_index: usize,
    core_count: f64,
    /// The argument of `taskset --cpu-list`.
    pub cpu_list: String,
}

/// Waits until a set has `core_count` free cores, or is idle if it is smaller than that.
pub fn reserve_cores(core_count: f64) -> Reservation {
    let _admission = ADMISSION.lock().unwrap();
    let mut sets = CORE_SETS.lock().unwrap();
    let core_count = core_count.min(sets[0].cores.len() as f64);
    loop {
        let candidates = sets.iter_mut().enumerate();
        let (set_index, set) = candidates
            .max_by(|(_, left), (_, right)| left.free_core_count.total_cmp(&right.free_core_count))
            .unwrap();
        if set.free_core_count >= core_count - 1e-6 {
            set.free_core_count -= core_count;
            return Reservation { set_index, core_count, cpu_list: set.cores.join(",") };
        }
        sets = CORES_RELEASED.wait(sets).unwrap();
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        CORE_SETS.lock().unwrap()[self.set_index].free_core_count += self.core_count;
        CORES_RELEASED.notify_all();
    }
}
