//! Tells whether any process has opened a file.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};

pub struct OpenMonitor {
    events: File,
    /// A file of procfs keeps its inode only while it is open.
    _file: File,
}

impl OpenMonitor {
    pub fn start(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        let events = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
        inotify::add_watch(&events, path, WatchFlags::OPEN)?;
        Ok(Self { events: events.into(), _file: file })
    }

    pub fn has_seen_open(mut self) -> bool {
        self.events.read(&mut [0; 64]).is_ok()
    }
}
