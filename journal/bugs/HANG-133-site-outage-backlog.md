# HANG-133: the backlog of a site outage lasts on starved cores

Open, and without a test. No fix has been attempted.

**Found** by an independent tester of overload.

**Evidence.** In one run on 32 cores the backlog lasted over 20 s, and 426 calls timed out. The load processes used more CPU time than the servers. With 4,000 clients it
lasted 6 s.
