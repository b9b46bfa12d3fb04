# WRONG-97: a paused virtual machine read stale data

- **Found by:** an independent tester of suspected bugs, with a model of the pause.
- **Symptom:** With the default settings, a client whose clocks had stopped for 5 s answered `stat` with a file that another client had removed.
- **Cause:** A lease ends by the holder's clock, and a host can stop every clock of its guest.
- **Fix:** A client caches only on a physical machine, or with `FLUSHLINE_TRUST_CLOCK=1`. It detects a hypervisor by CPUID and `/sys/hypervisor`.
  Other architectures than x86-64 have no dependable flag, so they need the variable. A mount prints its choice. The harness's loads run the
  core with the campaign's policy, and the tests, `bench` and the measuring scripts set the variable.
- **Not chosen:** Comparing the guest's wall clock with its boot clock. Both have one source, and a time daemon corrects the former only later.
  A hit without communication cannot detect a pause by any other means, and a writer cannot wait for a paused holder without a limit.
- **Cost:** By default, each read on a virtual machine takes a round trip, and each open a flush. A hypervisor that hides itself is still taken for hardware.
- **Test:** `suspected/paused-clock-gives-stale-cached-read.py`, whose model now stops all clocks. The tests refuse to start if clients would have no leases.
