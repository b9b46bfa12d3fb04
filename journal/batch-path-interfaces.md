# Interfaces of the batch data path

## The problem

At `122832d0` a create takes 45,100 instructions on the leader, and a prototype that handles batches needs 2,200. Two attempts at
local tuning ended at a flat profile ([speed-targets.md](speed-targets.md)), because each kept the other layers' steps per request.
The server, the store, the client, the load, the history and the checker must all change their unit of work. They change
at the same time and in small steps, so the boundaries between them are fixed first.

## Boundaries

| Between | Fixed | Free on each side |
|---|---|---|
| Client and server | A batch is the run of frames in one read, write or datagram. `Request` and `Reply` keep their encodings, and replies may come in any order. | Either side may decode borrowed views of those bytes, and encode them without building the owned types. |
| Execution and the executed state | `Overlay::{get, scan, find_read_position, prove_independence}` to read, and `ExecutedState::{draft_entry, append_entry}` to write. A draft may be dropped without effect. | Behind them, a versioned memtable replaces the overlay. A read then returns the LSN of its version, which replaces the hashes of changed objects. |
| The leader and consensus | Each mutation has its own LSN and label. Losing the leadership hides the versions above the frontier, and only Raft truncates the log. | Consensus and the log handle one range of LSNs per batch. |
| The store and reader threads | Versions are appended and never changed, so a snapshot at the frontier can be shared between threads. | Which thread reads. Mutations stay serial, and a recorded replica re-executes identically. |
| Everything and the history | The meaning of each `ClientEvent` and `ServerEvent`, and that the driver records an output before it sends it. | The stream's encoding, and calls that record a whole batch. |
| The leader and later features | Every change passes `Scheduler::acquire_locks`, where a lease can be recalled, and `draft_entry`, where a changelog record can join its entry. | |

We considered a new wire message that holds a batch. It would save four bytes per request, but `Call` and `Success` are also stored in
reply records, prepares and histories, so a second encoding of them would have to be kept beside the first. It would also make
the client's and the server's changes depend on each other.

## Reserved versions

Each format gets at most one new version for all of this work. The version is raised with the first change of its format, together with
the test that opens what `122832d0` wrote. Until the next release, the new version may change further.

| Format | At `122832d0` | Reserved |
|---|---|---|
| Wire | 4 | 5, which is sent from this commit on |
| Disk | 5 | 6 |
| History stream | 1, and 2 if packed | 3 |
| Crash record | 1, and 2 if packed | 3 |
| Deployment, placement and resume files | 2 | 3 |
| Backup | 1 | 2 |
| `report.json` | 2 | None: it only gains fields |

## Reserved variants

Stored enums are encoded by position. These names are reserved, and each is appended when its feature lands, so that no variant exists
without code that handles it. Only the order at a release is binding.

| Enum | Variants |
|---|---|
| `Operation` and `Success` | `ReaddirWithAttributes`, `ReturnLease`, `RegisterConsumer`, `ReadChangelog`, `AcknowledgeChangelog`, `CreateWithXattrs`, `ReportSize`, `LockFile`, `UnlockFile`, `TestLock`, `SetQuota` |
| `EntryLabel` | `LeaseMarked`, `LeaseUnmarked`, `ChangelogTrimmed`, `FileLockReclaimed`, `AllowanceGranted`, `XattrsMigrated` |
| `ClientEvent` | `CachedRead`, `LeaseReceived`, `LeaseReturned` |
| `ServerEvent` | `AppliedRange`, `LeaseGranted`, `LeaseRecalled`, `VotersRegistered` |
| `Table`, by number | 30 `Xattr`, 31 `LeaseMarker`, 32 `Changelog`, 33 `ChangelogConsumer`, 34 `FileLock`, 35 `Quota`, 36 `JobLimit`, 37 `DefaultStripeCount` |
