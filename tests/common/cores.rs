//! Limits how many tests run a cluster at once.
//!
//! `cargo test` starts one test per core. A cluster has many processes and production timeouts,
//! which it misses if it gets only that core. A reservation lasts until the test's thread ends.
//! `scripts/run-tests` gives each test a process of its own, and reserves the cores itself.

use std::cell::OnceCell;
use std::sync::{Condvar, Mutex};

const CORES_PER_TEST: usize = 4;

static RESERVED_CORE_COUNT: Mutex<usize> = Mutex::new(0);
static CORES_RELEASED: Condvar = Condvar::new();

thread_local!(static RESERVATION: OnceCell<Reservation> = const { OnceCell::new() });

struct Reservation {
    core_count: usize,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        *RESERVED_CORE_COUNT.lock().unwrap() -= self.core_count;
        CORES_RELEASED.notify_all();
    }
}

pub fn reserve_cores() {
    reserve_once(CORES_PER_TEST);
}

/// Excludes every other test that runs a cluster. It must precede the test's first cluster.
pub fn reserve_all_cores() {
    reserve_once(usize::MAX);
}

fn reserve_once(max_core_count: usize) {
    let create_reservation = || {
        let total_count = std::thread::available_parallelism().unwrap().get();
        let core_count = max_core_count.min(total_count);
        let is_full = |reserved_count: &mut usize| *reserved_count + core_count > total_count;
        let guard = RESERVED_CORE_COUNT.lock().unwrap();
        *CORES_RELEASED.wait_while(guard, is_full).unwrap() += core_count;
        Reservation { core_count }
    };
    RESERVATION.with(|reservation| _ = reservation.get_or_init(create_reservation));
}
