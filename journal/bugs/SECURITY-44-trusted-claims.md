# SECURITY-44: claims that the service cannot verify

Open, and without a test. No fix has been attempted.

**Found** by a review of the journal.

**Evidence.** The leader trusts `ReplyMode::Replay` in a request. A shard that has missed a fence serves the node until the failed command is repeated. A caller with uid
0 that the mount cannot inspect counts as root. All three are known from the code.
