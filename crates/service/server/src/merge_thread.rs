//! Runs the steps of checkpoints and compactions, so that they delay no request.

use std::io;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};

use flushline_store::MergeStep;
use flushline_transport::Waker;

/// On a busy machine, the thread then gets a third of the share of one that serves requests. A lower share could
/// let the log fill up.
const NICE_INCREMENT: i32 = 5;

/// The core has one step in flight at a time. The thread ends when this is dropped.
pub(crate) struct MergeThread {
    steps: Sender<MergeStep>,
    completions: Receiver<()>,
}

impl MergeThread {
    /// Each completion triggers `waker`.
    pub fn start(waker: Waker) -> io::Result<Self> {
        let (steps, step_receiver) = mpsc::channel::<MergeStep>();
        let (completion_sender, completions) = mpsc::channel();
        std::thread::Builder::new().name("merge".into()).spawn(move || {
            // On Linux this concerns only the calling thread. A failure only forgoes the preference.
            let _ = rustix::process::nice(NICE_INCREMENT);
            step_receiver.iter().try_for_each(|step| {
                step.run();
                completion_sender.send(()).map(|()| waker.wake())
            })
        })?;
        Ok(Self { steps, completions })
    }

    pub fn submit_step(&self, step: MergeStep) {
        self.steps.send(step).expect("the merge thread has panicked");
    }

    /// Returns whether a step has finished since the last call.
    pub fn poll_completion(&self) -> bool {
        let result = self.completions.try_recv();
        assert_ne!(result, Err(TryRecvError::Disconnected), "the merge thread has panicked");
        result.is_ok()
    }
}
