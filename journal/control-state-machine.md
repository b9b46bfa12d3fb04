# One state machine for rebuilds, growth, gossip and balancing

The agents ran these as threads with sleeps and blocking calls, so no campaign tested them. The simulator and the process
runner each had a substitute for rebuilds, and the simulator one for growth. The crate `control` now holds the sequences, and
the agents and the simulator only execute its calls.

A campaign's scheduler must know each member in advance, and a run has no spare machine. So a campaign asks for a successor
on the same machine. The agents' old rule cancelled a learner that had no address after 20 s, which would have changed the
successor's index. On a predetermined machine a second placement cannot conflict with the first, so there the next leader's
agent places that learner instead.

Simulated agents start with the first replacement or growth, so other runs cost nothing more.

Campaigns do not yet reach a rebuild that silence triggers, the survey of machines, a cancellation or the leader balancer.
The scheduler would have to discover members from statuses, and the checker would need an event for each transfer, which it
could otherwise not tell from a spurious election. `schedule.restore_leaders` remains the scheduler's own step.
