//! The job to which a process belongs, according to its environment.

use std::env::var_os;
use std::os::unix::ffi::OsStrExt;

use flushline_protocol::JobTag;

/// Returns the value of the variable that `FLUSHLINE_JOB_VARIABLE` names, or else of `SLURM_JOB_ID`. The tag is
/// empty if that variable is not set.
pub fn read_job_tag() -> JobTag {
    let name = var_os("FLUSHLINE_JOB_VARIABLE").filter(|name| !name.is_empty());
    let value = var_os(name.unwrap_or_else(|| "SLURM_JOB_ID".into()));
    JobTag::from_bytes_lossy(value.unwrap_or_default().as_bytes())
}
