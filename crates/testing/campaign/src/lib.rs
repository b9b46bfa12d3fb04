//! Campaign files, the fault scheduler and reports: what the process harness and the simulator share.

mod action;
mod backlog;
mod backups;
mod config;
mod driver;
mod fault;
mod file;
mod health;
mod report;
mod restores;
mod run;
mod scheduler;
mod vary;
mod witnesses;

pub use action::*;
pub use backups::{BackupConfig, BackupOutcome, BackupStep, sample_coordinator_delay};
pub use config::*;
pub use driver::*;
pub use fault::*;
pub use file::{CampaignError, Override};
pub use health::*;
pub use report::*;
pub use restores::RestoreInspector;
pub use run::drive_campaign;
pub use scheduler::*;
pub use vary::PROFILES_KEY;
pub use witnesses::admit_witnesses;
