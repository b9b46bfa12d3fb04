//! The job to which a process belongs, according to its environment.

use std::env::var_os;
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;

use flushline_protocol::JobTag;

/// Returns the name of the environment variable that holds the job tag: the value of
/// `FLUSHLINE_JOB_VARIABLE`, or else `SLURM_JOB_ID`.
pub fn get_job_variable() -> OsString {
    let name = var_os("FLUSHLINE_JOB_VARIABLE").filter(|name| !name.is_empty());
    name.unwrap_or_else(|| "SLURM_JOB_ID".into())
}

/// Returns the value of [`get_job_variable`] in this process, which is empty if it is not set.
pub fn read_job_tag() -> JobTag {
    JobTag::from_bytes_lossy(var_os(get_job_variable()).unwrap_or_default().as_bytes())
}
