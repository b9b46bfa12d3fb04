//! The commands that change which machines and shards a cluster has, and when it replaces them by itself.

use std::num::NonZeroU32;

use flushline_agent::{AgentEntry, AgentError, ClusterSettings};
use flushline_operator::{MachineName, Operator};
use flushline_protocol::MAX_SHARD_COUNT;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Let rebuilds use the machine of a running agent, or end its draining
    AddMachine {
        /// The address of the machine's agent, or the id of a draining machine
        #[arg(value_name = "HOST:PORT", value_parser = |text: &str| parse_name(text, parse_address))]
        machine: MachineName,
        /// The failure domain [default: the machine is its own]
        #[arg(long, value_name = "NAME")]
        domain: Option<String>,
        /// Its servers take free ports from here upward [default: any]
        #[arg(long, value_name = "PORT")]
        first_server_port: Option<u16>,
    },
    /// Rebuild a machine's replicas on other machines, and give it no new ones
    DrainMachine(MemberArgument),
    /// Drain a machine, which may be lost, and then forget it
    RemoveMachine(MemberArgument),
    /// Declare machines lost without a majority, so that the others can change the cluster again
    ForceDrain {
        /// The ids of the lost machines, or the addresses of their agents
        #[arg(required = true, value_name = "MACHINE", value_parser = |text: &str| parse_name(text, parse_member_address))]
        machines: Vec<MachineName>,
    },
    /// Record that a machine's agent has another address, and move its servers to that IP address
    ChangeAddress {
        #[command(flatten)]
        machine: MachineArgument,
        #[arg(value_name = "NEW_HOST:PORT", value_parser = parse_address)]
        target: AgentEntry,
    },
    /// Move replicas from the machines that have the most to those that have the fewest
    Rebalance,
    /// Add empty shards, on which clients then place their share of new directories
    AddShards {
        /// The shards that an interrupted command has left unopened count toward it
        #[arg(value_name = "N", value_parser = clap::value_parser!(u16).range(1..i64::from(MAX_SHARD_COUNT)))]
        count: u16,
    },
    /// Show or change when lost replicas are rebuilt, and how many witnesses a shard gets
    Configure(RebuildOptions),
}

#[derive(clap::Args)]
pub struct MachineArgument {
    /// The address of the machine's agent
    #[arg(value_name = "HOST:PORT", value_parser = parse_address)]
    agent: AgentEntry,
}

#[derive(clap::Args)]
pub struct MemberArgument {
    /// The machine's id, or the address of its agent as HOST:PORT
    #[arg(value_parser = |text: &str| parse_name(text, parse_member_address))]
    machine: MachineName,
}

#[derive(clap::Args)]
pub struct RebuildOptions {
    /// Rebuild a replica on another machine after it was absent this long [initially: 300]
    #[arg(long, value_name = "SECONDS")]
    rebuild_delay: Option<NonZeroU32>,
    /// How many rebuilds a machine sends at a time, and how many it receives [initially: 2]
    #[arg(long, value_name = "N")]
    max_concurrent_rebuilds: Option<NonZeroU32>,
    /// The most witnesses that a shard of three replicas gets [initially: 2]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(0..=2))]
    max_witnesses: Option<u8>,
}

impl RebuildOptions {
    pub fn has_value(&self) -> bool {
        self.rebuild_delay.or(self.max_concurrent_rebuilds).is_some()
            || self.max_witnesses.is_some()
    }

    pub fn apply_to(&self, settings: &mut ClusterSettings) {
        let ClusterSettings { rebuild_delay_s, max_concurrent_rebuilds, .. } = settings;
        *rebuild_delay_s = self.rebuild_delay.unwrap_or(*rebuild_delay_s);
        *max_concurrent_rebuilds = self.max_concurrent_rebuilds.unwrap_or(*max_concurrent_rebuilds);
        settings.max_witnesses = self.max_witnesses.or(settings.max_witnesses);
    }
}

fn parse_name(
    text: &str,
    parse_agent: fn(&str) -> Result<AgentEntry, &'static str>,
) -> Result<MachineName, &'static str> {
    text.parse().map(MachineName::Id).or_else(|_| parse_agent(text).map(MachineName::Agent))
}

fn parse_address(text: &str) -> Result<AgentEntry, &'static str> {
    let is_reachable =
        |agent: &AgentEntry| !agent.address.ip().is_unspecified() && agent.address.port() != 0;
    let agent = Some(flushline_agent::resolve_agent(text)?).filter(is_reachable);
    agent.ok_or("expected an address at which other machines reach the agent")
}

/// Also accepts a host name that does not resolve, and gives it the unspecified IP address.
fn parse_member_address(text: &str) -> Result<AgentEntry, &'static str> {
    let name_and_port =
        text.rsplit_once(':').and_then(|(name, port)| Some((name, port.parse().ok()?)));
    match (flushline_agent::resolve_agent(text), name_and_port) {
        (Err(_), Some((name, port))) => Ok(AgentEntry {
            host_name: Some(name.into()),
            ..AgentEntry::new(([0; 4], port).into())
        }),
        _ => parse_address(text),
    }
}

impl Command {
    /// Returns the message for the user, unless it has been printed.
    pub fn execute(self, operator: &Operator) -> anyhow::Result<Option<String>> {
        let apply_to_machine = |name, action: fn(&_, usize) -> Result<(), AgentError>| {
            let machine = operator.select_machine(&name)?;
            action(operator, machine)?;
            anyhow::Ok(operator.deployment.get_state().machines[machine].agent.address)
        };
        Ok(Some(match self {
            Self::AddMachine { machine: MachineName::Agent(agent), domain, first_server_port } => {
                operator.add_machine(AgentEntry { domain, first_server_port, ..agent })?;
                format!("{} is active", agent.address)
            }
            Self::AddMachine { machine, domain: None, first_server_port: None } => {
                format!("{} is active", apply_to_machine(machine, Operator::activate_machine)?)
            }
            Self::AddMachine { machine, .. } => {
                let message = format!(
                    "{machine} keeps its --domain and --first-server-port; remove it first"
                );
                return Err(crate::exit::reject_input(message));
            }
            Self::DrainMachine(MemberArgument { machine }) => {
                format!("{} is drained", apply_to_machine(machine, Operator::drain_machine)?)
            }
            Self::RemoveMachine(MemberArgument { machine }) => {
                format!("{} is removed", apply_to_machine(machine, Operator::remove_machine)?)
            }
            Self::ForceDrain { machines } => {
                let machines = machines.iter().map(|name| operator.select_machine(name));
                operator.deployment.force_drain(&machines.collect::<Result<_, _>>()?)?;
                "the machines are draining and have no vote; `cluster remove-machine` removes each"
                    .into()
            }
            Self::ChangeAddress { machine: MachineArgument { agent }, target } => {
                let message = format!("{} is now {}", agent.address, target.address);
                operator.change_address(agent.address, target).map(|()| message)?
            }
            Self::Rebalance => format!("{} replicas were moved", operator.rebalance_replicas()?),
            Self::AddShards { count } => return add_shards(operator, count).map(|()| None),
            Self::Configure(options) => {
                let settings = match options.has_value() {
                    true => operator.change_settings(|settings| options.apply_to(settings))?,
                    false => operator.deployment.commit_change(|state| Ok(state.settings))?,
                };
                let limit = settings.max_witnesses.map(|count| format!(" --max-witnesses {count}"));
                format!(
                    "--rebuild-delay {} --max-concurrent-rebuilds {}{}",
                    settings.rebuild_delay_s,
                    settings.max_concurrent_rebuilds,
                    limit.unwrap_or_default()
                )
            }
        }))
    }
}

fn add_shards(operator: &Operator, count: u16) -> anyhow::Result<()> {
    let deployment = operator.deployment;
    let shards = deployment.select_added_shards(count)?;
    if shards.start < deployment.get_state().topology.open_shard_count() {
        eprintln!("an interrupted command has already added these shards; a further one adds more");
    }
    operator.drain_removed_machines()?;
    let Some(record) = deployment.add_shards(shards.clone(), operator.timeout)? else {
        anyhow::bail!("another command has opened new shards meanwhile, so this one added none");
    };
    println!("the cluster has {} shards", shards.end);
    // After a failure, the record makes the repetition report the same shards.
    Ok(record.remove()?)
}
