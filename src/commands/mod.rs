//! One module per subcommand.

mod agent;
mod bench;
mod bundle;
mod campaign_arguments;
mod changelog;
mod check;
mod client_options;
mod cluster;
mod compare;
mod completions;
mod crash_test;
mod data;
mod disk;
mod examples;
mod explain;
mod explore;
mod failover_test;
mod fault;
mod fs;
mod fsck;
mod fuse_session;
mod history;
mod load;
mod minimize;
mod mount;
mod mutants;
mod quota;
mod replay;
mod replay_replica;
mod report_file;
mod run;
mod scenario;
mod server;
mod signals;
mod sim;
mod transfer;

use crate::exit::Exit;

#[derive(clap::Subcommand)]
pub enum Command {
    Run(run::Arguments),
    Load(load::Arguments),
    Fs(fs::Arguments),
    Fsck(fsck::Arguments),
    Import(transfer::ImportArguments),
    Export(transfer::ExportArguments),
    Changelog(changelog::Arguments),
    Quota(quota::Arguments),
    Agent(agent::Arguments),
    Server(server::Arguments),
    Sim(sim::Arguments),
    Scenario(scenario::Arguments),
    Check(check::Arguments),
    Explain(explain::Arguments),
    Minimize(minimize::Arguments),
    Bundle(bundle::Arguments),
    History(history::Arguments),
    Replay(replay::Arguments),
    Disk(disk::Arguments),
    Mount(mount::Arguments),
    Data(data::Arguments),
    Bench(bench::Arguments),
    Explore(explore::Arguments),
    Compare(compare::Arguments),
    CrashTest(crash_test::Arguments),
    FailoverTest(failover_test::Arguments),
    #[command(hide = true)]
    WriteBack(failover_test::WriteBackArguments),
    Cluster(cluster::Arguments),
    Fault(fault::Arguments),
    Examples(examples::Arguments),
    Completions(completions::Arguments),
    Mutants(mutants::Arguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<Exit> {
        match self {
            Self::Run(arguments) => arguments.run(),
            Self::Load(arguments) => arguments.run(),
            Self::Fs(arguments) => arguments.run(),
            Self::Fsck(arguments) => arguments.run(),
            Self::Import(arguments) => arguments.run(),
            Self::Export(arguments) => arguments.run(),
            Self::Changelog(arguments) => arguments.run(),
            Self::Quota(arguments) => arguments.run(),
            Self::Agent(arguments) => arguments.run(),
            Self::Server(arguments) => arguments.run(),
            Self::Sim(arguments) => arguments.run(),
            Self::Scenario(arguments) => arguments.run(),
            Self::Check(arguments) => arguments.run(),
            Self::Explain(arguments) => arguments.run(),
            Self::Minimize(arguments) => arguments.run(),
            Self::Bundle(arguments) => arguments.run(),
            Self::History(arguments) => arguments.run(),
            Self::Replay(arguments) => arguments.run(),
            Self::Disk(arguments) => arguments.run(),
            Self::Mount(arguments) => arguments.run(),
            Self::Data(arguments) => arguments.run(),
            Self::Bench(arguments) => arguments.run(),
            Self::Compare(arguments) => arguments.run(),
            Self::CrashTest(arguments) => arguments.run(),
            Self::FailoverTest(arguments) => arguments.run(),
            Self::WriteBack(arguments) => arguments.run(),
            Self::Explore(arguments) => arguments.run(),
            Self::Cluster(arguments) => arguments.run(),
            Self::Fault(arguments) => arguments.run(),
            Self::Examples(arguments) => arguments.run(),
            Self::Completions(arguments) => arguments.run(),
            Self::Mutants(arguments) => arguments.run(),
        }
    }
}
