# Crash states: exactly the reachable set

A verdict on an impossible state wastes the investigation, and a model that omits states hides bugs.
So the set has to be exact, and the evidence has to come from outside the sampler.

## Representation

A state is one digit for each dirty sector. Strategies output only digits, so no strategy can be unsound.
One bit for each write was rejected on paper: it cannot tear a write, and with k overwrites the durable
version would survive with probability 2^-k.

`crates/testing/disk/tests/set_equality.rs` compares the enumerated images, as a set, with those of an operational
cache at 100,000 crash points. Five wrong rules are injected by rewriting the trace that the real model
sees, and each fails the comparison. 1,000,000 states of 10,000-write windows (seeds 1 to 5, 200,000 each)
passed the checker's verifier, before the speed changes below. The golden record shows that those changes
kept the sampler's output.

## Speed

One core of a shared AMD EPYC machine at a load average near 80; three alternating runs each.

| Change | States/s | Before | After |
|---|---|---|---|
| Visit versions in write order, where a strategy's branch is predictable | sampled, 10,000 writes | 8,000 to 8,600 | 10,700 to 16,000 |
| Store write ids beside the digits' candidates | verified, 100,000 writes | 44 to 76 | 58 to 126 |
| Sort the verifier's slots and try the next one before hashing | verified, 100,000 writes | 58 to 126 | 332 to 354 |

The first row is wall time and the others CPU time. The verifier was linear on paper, but ten times the
writes cost 35 times the time until its cache misses were removed.

## ext4 and XFS

Linux 7.3, loop devices over `flushline disk serve`. We guessed that both would pass with 512-byte sectors.
Neither does.

1. **ext4 with 512-byte sectors failed 1 of 300 crashes.** The only pending write was torn, and the kernel
   refused the image for its superblock checksum. The superblock has 1 KiB and is overwritten in place.
2. **XFS with 512-byte sectors failed 1 of 500.** The power failed during log recovery with 454 writes
   pending, and the next mount gave "Structure needs cleaning". Repeating that schedule with the `uniform`
   strategy gave 11 failures on 45 disks. In the one that we took apart, a 4 KiB directory leaf held
   sectors of six different writes. Replacing that block alone by its durable or its newest version gave
   an image that mounts and passes `xfs_repair`.

   Both states are legal for a drive whose atomic unit is 512 bytes. The test now uses 4 KiB, so it
   says nothing in favour of either file system on such a drive.
3. **XFS hung the first long run.** When the power fails during its recovery, it retries the failed
   metadata write forever, and `mount` cannot be killed. Acknowledging every write after the loss would
   end the hang, but ext4 without barriers would then never notice the loss and the negative control
   would fail trivially. So a write fails once, and only its retry is discarded with success.
4. **Our oracle was wrong in 1 of 500 XFS crashes at 4 KiB.** A directory fsync returned success although
   the power had failed during a write; the file was intact under its old name. A real process
   would not have lived to see that result. The workload now confirms that the power is still on after
   each fsync. If it is not, the file must be intact under one of its two names.

`journal/release-measurements.md` has the final run.

## Write calls that the kernel splits

`disk serve` treated each FUSE request as one disk write. With direct I/O the kernel cuts a call after 256 pages or
iovecs of the caller's buffer, so a buffer from `malloc` put the cut inside a sector, and the model gave that sector a
half-written version. A request does not say whether it is the last of its call.

| Option | Result |
|---|---|
| A smaller `max_write` | Small iovecs still cut anywhere. |
| Answer with a short count | The kernel ends the call, and the program sees a short write. Not built. |
| Use the page cache, which cuts at file pages | `O_DIRECT` still cuts at buffer pages, and cached reads would succeed after a power loss. Not built. |
| Keep the last partial sector outside the model until its call has ended | Chosen. |

Joining every pair of adjacent requests would be safe, but would hide the states between two small appends. The
thread's count of finished write calls in `/proc` separates them. For asynchronous I/O that count does not move, so
adjacent requests are joined, which omits states and invents none. A requested power loss needs proof that the call has
ended, or a finished `O_DSYNC` write could lose its last sector. The server obtains it by truncating its own file, for
which the kernel takes the inode lock that a write call holds.

## A power loss during recovery revived a frame

`explore` failed passing runs, because a second power loss gave a longer log than the first recovery. When only the eight
magic bytes of a frame lay in a lost sector, the opening frame of the next incarnation supplied them, and a crash that
kept only its first sector completed the old frame. Nothing had been reported yet, so no promise was broken, and the rule
could have been relaxed. Instead, recovery now erases the following sector in that one alignment, and the rule stays exact.
