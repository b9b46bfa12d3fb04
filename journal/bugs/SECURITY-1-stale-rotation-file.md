# SECURITY-1: a stale `rotation.toml` revived revoked secrets

**Found by** an independent tester of clusters on several machines.

**Symptom.** Operator B finished A's rotation. A's next rotation then made the revoked secrets valid again and replaced
none, with exit code 0.

**Cause.** The command trusted its own `rotation.toml`, and the agents stored any rotation.

**Fix.** An agent accepts only a rotation that it has, or one that starts from its only secrets
(`agent/src/service/rotation.rs`). The command asks the agents what its secrets are to them, which reveals no secret,
and starts a new rotation if they have finished its old one. It calls one agent at a time, so of two concurrent
rotations one reaches no agent. `add-machine` asks the agents too.

**Test.** `stale-rotation-file-revives-revoked-secrets.py`, and `only_one_of_two_directories_rotates_at_a_time` in
`tests/cluster/rollouts.rs`.

**Cost.** A new agent request.
