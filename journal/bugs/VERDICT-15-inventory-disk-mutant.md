# VERDICT-15: with an inventory, a disk mutant was silently inactive

**Found.** An independent tester of the harness. `run --mutant cache-survives-power-loss --inventory` passed.

**Cause.** A simulated drive runs inside the agent, which outlives the run and therefore activates no mutant. It refused only one
of the drive's two mutants.

**Fix.** The agent refuses both.

**Test.** tests/reproducers/harness/inventory-ignores-disk-mutant.py.
