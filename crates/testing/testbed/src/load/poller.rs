//! Lets one thread wait for the drivers of many isolated clients.

use std::collections::BTreeSet;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

use flushline_protocol::Timestamp;
use flushline_transport::read_clock;
use rustix::buffer::spare_capacity;
use rustix::event::{Timespec, epoll};

/// A wakeup for each message would cost more than the message.
const POLL_INTERVAL: Duration = Duration::from_millis(1);

pub(super) struct Poller {
    epoll: OwnedFd,
    events: Vec<epoll::Event>,
    /// By the index of the driver.
    deadlines: Vec<Timestamp>,
    timers: BTreeSet<(Timestamp, usize)>,
    next_poll_time: Timestamp,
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
            next_poll_time: Timestamp(0),
        })
    }

    pub fn set_deadline(&mut self, index: usize, deadline: Timestamp) {
        self.timers.remove(&(std::mem::replace(&mut self.deadlines[index], deadline), index));
        self.timers.insert((deadline, index));
    }

    /// Waits for the next poll, and returns the indexes of the drivers that have input or are due.
    pub fn wait_for_drivers(&mut self) -> io::Result<BTreeSet<usize>> {
        std::thread::sleep(self.next_poll_time - read_clock());
        let now = read_clock();
        self.next_poll_time = now + POLL_INTERVAL;
        self.events.clear();
        epoll::wait(&self.epoll, spare_capacity(&mut self.events), Some(&Timespec::default()))?;
        let due_indexes = self.timers.range(..=(now, usize::MAX)).map(|&(_, index)| index);
        Ok(self.events.iter().map(|event| event.data.u64() as usize).chain(due_indexes).collect())
    }
}
