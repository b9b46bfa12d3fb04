//! The job of each caller, from the environment of its process.
//!
//! A read of `/proc/PID/environ` waits for locks that the caller may hold while it waits for the mount, as in
//! an `execve` or a page fault. So a thread of its own reads the file, and until then a caller counts toward
//! the job in which its user was last seen.

use std::os::unix::ffi::OsStringExt;
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use flushline_client::{JobTag, get_job_variable};
use rustc_hash::FxHashMap;

use super::threads::{IS_PROC_USABLE, ThreadId};
use super::{OVERFLOW_ID, RequestCaller};

/// A thread may execute a program with another environment, and its id is reused.
const REFRESH_INTERVAL: Duration = Duration::from_secs(2);
const MAX_QUEUED_READS: usize = 256;
/// A fuller cache is cleared.
const MAX_CACHED_CALLERS: usize = 1 << 14;

tokio::task_local! {
    /// The job of the FUSE request that the task serves.
    pub(crate) static REQUEST_JOB: JobTag;
}

/// A thread and its uid.
type Caller = (ThreadId, u32);

#[derive(Default)]
struct Cache {
    /// Each with the time at which its environment was last requested.
    thread_jobs: FxHashMap<Caller, (JobTag, Instant)>,
    user_jobs: FxHashMap<u32, JobTag>,
}

pub(crate) struct CallerJobs {
    /// The tag of the mount's own process, for the callers that have none.
    default_job: JobTag,
    cache: Arc<Mutex<Cache>>,
    reads: SyncSender<Caller>,
}

fn lock_cache(cache: &Mutex<Cache>) -> MutexGuard<'_, Cache> {
    cache.lock().expect("no holder panics")
}

impl CallerJobs {
    pub fn start(default_job: JobTag) -> Self {
        let (reads, receiver) = mpsc::sync_channel::<Caller>(MAX_QUEUED_READS);
        let jobs = Self { default_job: default_job.clone(), cache: Arc::default(), reads };
        let (cache, prefix) =
            (Arc::clone(&jobs.cache), [get_job_variable().into_vec(), b"=".into()].concat());
        let read_jobs = move || {
            for caller @ (thread, uid) in receiver {
                // A thread that has exited, or that `/proc` hides, keeps the job that was assumed.
                let environment = std::fs::read(format!("/proc/{}/environ", thread.0));
                let Some(environment) = environment.ok().filter(|it| !it.is_empty()) else {
                    continue;
                };
                let job =
                    find_tag(&environment, &prefix).unwrap_or_else(|| default_job.resolve(uid));
                let mut cache = lock_cache(&cache);
                cache.thread_jobs.entry(caller).and_modify(|entry| entry.0 = job.clone());
                cache.user_jobs.insert(uid, job);
            }
        };
        if let Err(error) = std::thread::Builder::new().name("caller-jobs".into()).spawn(read_jobs)
        {
            tracing::warn!(%error, "cannot start a thread, so each user is one job");
        }
        jobs
    }

    pub fn find_job(&self, RequestCaller { thread, uid, .. }: RequestCaller) -> JobTag {
        let (uid, now) = (uid.unwrap_or(OVERFLOW_ID), Instant::now());
        if thread == ThreadId::UNKNOWN || !*IS_PROC_USABLE {
            return self.default_job.resolve(uid);
        }
        let cache = &mut *lock_cache(&self.cache);
        if cache.thread_jobs.len() >= MAX_CACHED_CALLERS {
            *cache = Cache::default();
        }
        let mut is_new = false;
        let (job, read_time) = cache.thread_jobs.entry((thread, uid)).or_insert_with(|| {
            is_new = true;
            (cache.user_jobs.get(&uid).unwrap_or(&self.default_job).resolve(uid), now)
        });
        if is_new || now - *read_time >= REFRESH_INTERVAL {
            *read_time = now;
            // If the queue is full, the next refresh tries again.
            _ = self.reads.try_send((thread, uid));
        }
        job.clone()
    }
}

/// `prefix` is the name of a variable and `=`.
fn find_tag(environment: &[u8], prefix: &[u8]) -> Option<JobTag> {
    let value =
        environment.split(|&byte| byte == 0).find_map(|entry| entry.strip_prefix(prefix))?;
    Some(JobTag::from_bytes_lossy(value)).filter(|tag| !tag.is_empty())
}

#[test]
fn tag_is_the_value_of_exactly_that_variable() {
    let find_text = |environment: &[u8]| find_tag(environment, b"JOB=").map(|tag| tag.to_string());
    assert_eq!(find_text(b"MY_JOB=1\0A=JOB=2\0JOB=3=4\0JOB=5\0").as_deref(), Some("3=4"));
    assert_eq!(find_text(b"JOBS=1\0JOB=\0"), None);
}
