//! A closed-loop benchmark of each operation through each client interface.
//!
//! It works in a new directory under the root. Every answer is compared with the expected one, and
//! the directory sizes are verified after each phase.

mod by_id;
mod by_path;
mod listing;
mod phase;
mod tree;
mod worker;

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::Command;
use std::time::Instant;

use anyhow::Context;
use flushline_client::{Client, Cluster, Config, Durability, LeasePolicy, generate_client_id};
use serde::Serialize;

use self::by_id::{ClientWorker, DriverWorker};
use self::by_path::{BatchWorker, MountWorker};
pub use self::phase::Phase;
use self::tree::Tree;
use self::worker::{Worker, block_on, run_workers};

pub enum Interface {
    /// [`flushline_client::Driver`].
    Driver,
    /// [`flushline_client::Client`].
    Client,
    /// The command that starts `fs batch`. Each outstanding operation takes one process.
    Batch(Box<Command>),
    /// A mountpoint of the same cluster. Each outstanding operation takes one thread.
    Mount(PathBuf),
}

pub struct Benchmark {
    pub config: Config,
    pub cluster: Cluster,
    pub interface: Interface,
    /// The phases to measure. Their prerequisites run unmeasured.
    pub phases: BTreeSet<Phase>,
    /// Per phase.
    pub operation_count: NonZeroUsize,
    pub outstanding_count: NonZeroUsize,
    /// The drivers or clients that share `outstanding_count`.
    pub thread_count: NonZeroUsize,
    /// Directory `i` is on shard `i` modulo the shard count.
    pub directory_count: NonZeroUsize,
    /// Of each directory; 1 for none.
    pub stripe_count: u16,
    /// With async durability, the time of a phase includes a final fsync.
    pub durability: Durability,
    pub keeps_files: bool,
}

#[derive(Debug, Serialize)]
pub struct Measurement {
    pub operation: Phase,
    pub count: u64,
    pub per_s: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

const SETUP_OUTSTANDING_COUNT: usize = 1024;

impl Benchmark {
    /// Calls `report` after each measured phase.
    pub fn run_phases(
        mut self,
        mut report: impl FnMut(Measurement) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let client = self.connect_client()?;
        let count = self.operation_count.get();
        let tree = block_on(Tree::create(
            &client.with_durability(Durability::Sync),
            self.directory_count.get(),
            self.stripe_count,
            count,
        ))?;
        let mut workers = self.create_workers(&client)?;
        let mut setup_workers = [self.create_driver_worker(&client, SETUP_OUTSTANDING_COUNT)?];
        let chains = self.phases.iter().flat_map(|&phase| {
            std::iter::successors(Some(phase), |phase| phase.get_prerequisite())
        });
        let mut sizes = [0; 2];
        for phase in BTreeSet::from_iter(chains) {
            let is_measured = self.phases.contains(&phase);
            let workers = if is_measured { &mut workers[..] } else { &mut setup_workers };
            let start = Instant::now();
            let latencies = match phase {
                Phase::List => block_on(listing::list_files(&client, &tree)),
                _ => run_workers(workers, &tree, phase, count),
            }
            .context(phase)?;
            let per_s = latencies.len() as f64 / start.elapsed().as_secs_f64();
            sizes = [0, 1].map(|side| sizes[side] + phase.get_size_changes()[side] * count as i64);
            block_on(tree.check_sizes(&client, sizes)).context(phase)?;
            if is_measured {
                let [p50_ms, p99_ms, max_ms] = [0.5, 0.99, 1.0]
                    .map(|quantile| latencies.value_at_quantile(quantile) as f64 / 1e6);
                report(Measurement {
                    operation: phase,
                    count: latencies.len(),
                    per_s,
                    p50_ms,
                    p99_ms,
                    max_ms,
                })?;
            }
        }
        // A worker whose leases have lapsed would pin the removed directories beyond the end of the command.
        drop(workers);
        if self.keeps_files {
            return Ok(());
        }
        block_on(async {
            Ok(client.with_durability(Durability::Sync).remove_tree(&tree.root.path).await?)
        })
    }

    /// Without leases, so that each operation reaches a server.
    fn create_config(&self) -> Config {
        Config {
            grant_client: generate_client_id().with_node(self.config.grant_client.node()),
            lease_policy: LeasePolicy::Never,
            ..self.config.clone()
        }
    }

    fn connect_client(&self) -> anyhow::Result<Client> {
        Ok(Client::new(self.create_config(), self.cluster.clone())?
            .with_durability(self.durability))
    }

    fn create_driver_worker(
        &self,
        client: &Client,
        outstanding_count: usize,
    ) -> anyhow::Result<Box<dyn Worker>> {
        Ok(Box::new(DriverWorker::new(
            self.create_config(),
            self.cluster.clone(),
            client,
            outstanding_count,
        )?))
    }

    fn create_workers(&mut self, client: &Client) -> anyhow::Result<Vec<Box<dyn Worker>>> {
        let worker_count = match self.interface {
            Interface::Driver | Interface::Client => self.thread_count.min(self.outstanding_count),
            Interface::Batch(_) | Interface::Mount(_) => self.outstanding_count,
        };
        let mut workers = Vec::new();
        for index in 0..worker_count.get() {
            let outstanding_count = (self.outstanding_count.get() + index) / worker_count;
            workers.push(match &mut self.interface {
                Interface::Driver => self.create_driver_worker(client, outstanding_count)?,
                Interface::Client => {
                    Box::new(ClientWorker { client: self.connect_client()?, outstanding_count })
                }
                Interface::Batch(command) => {
                    Box::new(BatchWorker::spawn(command, self.durability)?)
                }
                Interface::Mount(mountpoint) => {
                    Box::new(MountWorker { mountpoint: mountpoint.clone() })
                }
            });
        }
        Ok(workers)
    }
}
