# OTHER-4: a call by path outlasted its timeout, and ended with its future

- **Found by:** an independent tester of the clients.
- **Symptom:** `fs create --timeout 4` succeeded after 9 s. Dropping the future of a started `create_file` cancelled it.
- **Cause:** Each step had its own deadline, and only the resolution ran as a task.
- **Fix:** The scope of LOSS-5 has one deadline, and the whole call runs as a task. `remove_tree` and listings have any
  number of steps, and keep a timeout for each.
- **Tests:** `operations_of_a_scope_share_its_deadline` in `crates/client/client-core/tests/scripted/timeouts.rs`, and the
  reproducers.
