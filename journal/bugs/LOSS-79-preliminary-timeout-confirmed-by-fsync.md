# LOSS-79: fsync confirmed a mutation that was never sent

- **Found by:** an independent tester of the clients.
- **Symptom:** A truncation in `fs batch`, and a Python mutation by path, failed with `ETIMEDOUT` during an outage. The next fsync
  succeeded, although the mutation had no effect.
- **Cause:** The timeout was that of a read before the mutation. Each caller had to convert it to `EAGAIN` by itself, and those that were
  added later did not.
- **Fix:** `Client::with_mutation_scope` marks a whole call as a mutation. The one function that submits operations then converts the timeout
  of every read and id grant in it. The methods of the Rust client, `fs`, `fs batch`, the mount and the C library all enter that scope. Python
  makes one C call for each method, through the new functions that end in `_path`.
- **Cost:** A read that precedes a mutation or an open now gives `EAGAIN` where it gave `ETIMEDOUT`. The Python package needs the C library
  of the same release.
- **Tests:** `leases/every-mutation-reports-its-timeout.py` gives each mutation, through each of six interfaces, three kinds of outage. Two more
  reproducers have the original cases.
