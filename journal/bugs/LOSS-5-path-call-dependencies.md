# LOSS-5: a mutation by path survived the loss of its predecessor

- **Found by:** an independent tester of the clients.
- **Symptom:** A rename by path replaced a saved file although the provisional rename that had moved that file away was lost.
- **Cause:** Dependencies were taken when the mutation reached the core. Its path resolution waits for the replay, so that
  was just after the loss had been handled.
- **Fix:** A `CallScope` records the dependencies when the first operation of a call is submitted, and a loss marks the
  scopes that depend on it. All methods that take a path, `fs` and `fs batch` use one. `Client::with_call_scope` gives one to
  programs that resolve a path themselves.
- **Tests:** `mutation_in_a_scope_is_lost_with_exactly_the_replies_before_that_scope` in
  `crates/client/client-core/tests/scripted/timeouts.rs`, and the reproducer.
