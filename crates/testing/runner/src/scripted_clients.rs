//! The clients of a scenario, which run on the controller's thread and share one history stream.

use std::time::Duration;

use flushline_campaign::{ClusterEvent, Core};
use flushline_client::{Cluster, Driver};
use flushline_client_core::Config;
use flushline_history::{RunDirectory, Source, StreamWriter};
use flushline_protocol::Timestamp;
use flushline_transport::read_clock;
use flushline_workload::Context;

pub struct ScriptedClients {
    cluster: Cluster,
    pub drivers: Vec<Driver<Context, Core>>,
    stream: StreamWriter,
}

impl ScriptedClients {
    pub fn open(directory: &RunDirectory, stream_index: u32) -> anyhow::Result<Self> {
        Ok(Self {
            cluster: Cluster::load(directory.path())?,
            drivers: Vec::new(),
            stream: StreamWriter::open(directory, Source::Clients(stream_index))?,
        })
    }

    pub fn add_core(&mut self, config: Config) -> anyhow::Result<usize> {
        self.drivers.push(Driver::with_host(config, self.cluster.clone())?);
        Ok(self.drivers.len() - 1)
    }

    /// Does not block.
    pub fn poll_events(&mut self, events: &mut Vec<ClusterEvent>) -> anyhow::Result<()> {
        let mut results = Vec::new();
        let start_time = read_clock();
        for (core_index, driver) in self.drivers.iter_mut().enumerate() {
            driver.poll_with_hook(
                Some(Duration::ZERO),
                |_, _, output| events.push(ClusterEvent::Client { core_index, output }),
                |core, time| {
                    let records = core.get_records();
                    self.stream.add_encoded_events(time, records.event_count(), records.as_bytes());
                    records.clear();
                    results.push(self.stream.commit_records());
                },
            )?;
        }
        self.stream.advance_watermark(start_time);
        Ok(results.into_iter().collect::<Result<(), _>>()?)
    }

    /// A cached read is recorded with the time that `function` gets. The next poll commits that record.
    pub fn call_core<R>(
        &mut self,
        index: usize,
        function: impl FnOnce(Timestamp, &mut Core) -> R,
    ) -> R {
        let (now, core) = (read_clock(), self.drivers[index].core_mut());
        let (result, records) = (function(now, core), core.get_records());
        if records.has_cached_reads() {
            self.stream.add_encoded_events(now, records.event_count(), records.as_bytes());
            records.clear();
        }
        result
    }

    pub fn finish(self) -> anyhow::Result<()> {
        Ok(self.stream.finish()?)
    }
}
