//! Lets one thread wait for the drivers of many isolated clients.

use std::collections::BTreeSet;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

use flushline_protocol::Timestamp;
use flushline_transport::{BatchInterval, read_clock, read_run_queue_time};
use rustix::buffer::spare_capacity;
use rustix::event::{Timespec, epoll};

pub(super) struct Poller {
    epoll: OwnedFd,
    events: Vec<epoll::Event>,
    /// By the index of the driver.
    deadlines: Vec<Timestamp>,
    timers: BTreeSet<(Timestamp, usize)>,
    batches: BatchInterval,
    last_poll_time: Timestamp,
}

impl Poller {
    /// Every driver is due at first.
    pub fn new(drivers: impl ExactSizeIterator<Item = impl AsFd>) -> io::Result<Self> {
        let (epoll, driver_count) = (epoll::create(epoll::CreateFlags::CLOEXEC)?, drivers.len());
        for (index, driver) in (0..).zip(drivers) {
            epoll::add(&epoll, driver, epoll::EventData::new_u64(index), epoll::EventFlags::IN)?;
        }
        Ok(Self {
            epoll,
            events: Vec::with_capacity(driver_count),
            deadlines: vec![Timestamp(0); driver_count],
            timers: (0..driver_count).map(|index| (Timestamp(0), index)).collect(),
            batches: BatchInterval::default(),
            last_poll_time: Timestamp(0),
        })
    }

    pub fn set_deadline(&mut self, index: usize, deadline: Timestamp) {
        self.timers.remove(&(std::mem::replace(&mut self.deadlines[index], deadline), index));
        self.timers.insert((deadline, index));
    }

    /// Returns the indexes of the drivers that have input or are due, which may be none after `timeout`.
    pub fn wait_for_drivers(&mut self, timeout: Duration) -> io::Result<BTreeSet<usize>> {
        std::thread::sleep(self.last_poll_time + self.batches.get_client_interval() - read_clock());
        let deadline = self.timers.first().map_or(Timestamp(u64::MAX), |&(time, _)| time);
        let timeout = Timespec::try_from(timeout.min(deadline - read_clock())).unwrap_or_default();
        self.events.clear();
        rustix::io::retry_on_intr(|| {
            epoll::wait(&self.epoll, spare_capacity(&mut self.events), Some(&timeout))
        })?;
        let now = read_clock();
        self.last_poll_time = now;
        if self.batches.get_due_sample_duration(now).is_some() {
            self.batches.finish_sample(now, Some(read_run_queue_time()));
        }
        let due_indexes = self.timers.range(..=(now, usize::MAX)).map(|&(_, index)| index);
        Ok(self.events.iter().map(|event| event.data.u64() as usize).chain(due_indexes).collect())
    }
}
