//! Drives a store on a synchronous device, for offline tools, tests and benchmarks.

use std::ops::ControlFlow;

use flushline_device::{BlockDevice, IoCompletion, IoError};

use crate::{CacheMiss, ReadToken, Store, StoreConfig, StoreError, StoreOutput};

pub struct BlockingStore<D> {
    pub store: Store,
    pub device: D,
}

impl<D: BlockDevice> BlockingStore<D> {
    /// Starts recovery; `run_until_idle` completes it.
    pub fn new(device: D, config: StoreConfig) -> Self {
        Self { store: Store::open(config, None), device }
    }

    /// Runs recovery, which writes to `device`.
    pub fn open(device: D, config: StoreConfig) -> Result<Self, StoreError> {
        let mut blocking = Self::new(device, config);
        while !blocking.store.is_open() {
            blocking.run_step()?;
        }
        Ok(blocking)
    }

    /// Advances the store once and executes its commands. Returns false if it had nothing to do.
    pub fn run_step(&mut self) -> Result<bool, StoreError> {
        self.store.advance();
        let mut has_output = false;
        while let Some(output) = self.store.poll_output() {
            has_output = true;
            if let StoreOutput::Io(request) = output {
                let result = self.device.execute_command(request.command);
                self.store.handle_completion(IoCompletion { id: request.id, result });
            }
        }
        match self.store.error() {
            Some(error) => Err(error.clone()),
            None if self.store.has_deferred_writes() => Err(IoError::NoSpace.into()),
            None => Ok(has_output || self.store.has_pending_work()),
        }
    }

    /// Flushes the log and finishes all checkpoints and compactions that are due.
    pub fn run_until_idle(&mut self) -> Result<(), StoreError> {
        while self.run_step()? {}
        Ok(())
    }

    /// Repeats `read` until it does not miss the cache. Damage is an error, as no peer repairs it.
    pub fn retry_read<T>(
        &mut self,
        mut read: impl FnMut(&mut Store) -> Result<T, CacheMiss>,
    ) -> Result<T, StoreError> {
        loop {
            match read(&mut self.store) {
                Ok(value) => return Ok(value),
                Err(CacheMiss(ReadToken::REPAIR)) => return Err(self.store.describe_damage()),
                Err(CacheMiss(_)) => self.run_step()?,
            };
        }
    }

    /// Visits every record once, in key order.
    pub fn scan_all(&mut self, mut visit: impl FnMut(&[u8], &[u8])) -> Result<(), StoreError> {
        let mut next_key = Vec::new();
        self.retry_read(|store| {
            store.scan(&next_key.clone(), None, |key, value| {
                visit(key, value);
                key.clone_into(&mut next_key);
                next_key.push(0);
                ControlFlow::Continue(())
            })
        })
    }
}
