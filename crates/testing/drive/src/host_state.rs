//! What a [`DriveHost`](crate::DriveHost) keeps under its lock.
//!
//! The model runs behind the ring, so every use of the drive starts by applying the ring. The clock
//! is read before the ring, so an entry that a watermark passes was unpublished at that watermark:
//! no event is recorded with a time after the server learned of it.

use std::io;
use std::os::unix::net::UnixStream;

use flushline_history::{Event, StreamWriter};
use flushline_protocol::Timestamp;
use flushline_random::derive_seed;

use crate::fast_path::read_monotonic_clock;
use crate::ring::Delegation;
use crate::session::Session;
use crate::{Drive, DriveConfig, HostConfig};

pub struct HostState {
    pub drive: Drive,
    pub stream: Option<StreamWriter>,
    pub session: Option<Session>,
    /// Kept open, so that a process that lost power sees nothing.
    silenced_session: Option<Session>,
    session_config: DriveConfig,
    read_clock: fn() -> Timestamp,
    pub is_stopping: bool,
    pub failure: Option<String>,
}

impl HostState {
    pub fn new(config: &HostConfig, drive: Drive, stream: Option<StreamWriter>) -> Self {
        Self {
            drive,
            stream,
            session: None,
            silenced_session: None,
            session_config: config.drive,
            read_clock: config.read_clock,
            is_stopping: false,
            failure: None,
        }
    }

    /// Fences the previous process and starts a session on `socket`.
    pub fn attach_process(&mut self, socket: UnixStream) -> io::Result<()> {
        self.detach_process()?;
        self.silenced_session = None;
        self.session_config.seed = derive_seed(self.session_config.seed, 0);
        self.session = Some(Session::start(socket, self.session_config, &self.drive)?);
        Ok(())
    }

    pub fn silence_process(&mut self) {
        self.silenced_session = self.session.take().or(self.silenced_session.take());
    }

    /// Receives requests if `has_input`, completes the commands that are due, and sends the results.
    pub fn serve_process(&mut self, has_input: bool) -> io::Result<()> {
        let mut requests = Vec::new();
        if let Some(session) = self.session.as_mut().filter(|_| has_input)
            && session.channel.receive_messages(|request| requests.push(request)).is_err()
        {
            return self.detach_process();
        }
        // The ring is read second: it holds every write that completed before these requests.
        let now = self.apply_ring()?;
        requests.into_iter().for_each(|request| self.drive.submit(now, request));
        self.drive.advance(now);
        self.record_events(now)?;
        if let Some(session) = &mut self.session {
            session.ring.set_delegation(self.drive.select_delegation());
            if session
                .send_completions(std::iter::from_fn(|| self.drive.poll_completion()))
                .is_err()
            {
                self.detach_process()?;
            }
        }
        Ok(())
    }

    /// Makes the host the only party that completes commands, until the next `serve_process`.
    pub fn revoke_lease(&mut self) -> io::Result<Timestamp> {
        if let Some(session) = &self.session {
            session.ring.set_delegation(Delegation::Nothing);
        }
        let now = self.apply_ring()?;
        self.drive.reclaim_delegated(now);
        Ok(now)
    }

    /// Returns a time up to which the model is complete.
    pub fn apply_ring(&mut self) -> io::Result<Timestamp> {
        let (now, monotonic_now) = ((self.read_clock)(), read_monotonic_clock());
        for entry in self.session.as_mut().map_or(Ok(Vec::new()), Session::take_entries)? {
            self.drive
                .apply_delegated(&entry.submitted, &entry.completed)
                .map_err(io::Error::other)?;
            let time = (now + entry.time).0.saturating_sub(monotonic_now.as_nanos() as u64);
            self.record_events(Timestamp(time))?;
        }
        Ok(now)
    }

    pub fn record_events(&mut self, time: Timestamp) -> io::Result<()> {
        while let Some(event) = self.drive.poll_event() {
            if let Some(stream) = &mut self.stream {
                stream.append(time, &Event::Disk(event)).map_err(io::Error::other)?;
            }
        }
        if let Some(stream) = &mut self.stream {
            stream.advance_watermark(time);
        }
        Ok(())
    }

    pub fn detach_process(&mut self) -> io::Result<()> {
        let now = self.revoke_lease()?;
        self.session = None;
        self.drive.fence_process();
        self.record_events(now)
    }
}
