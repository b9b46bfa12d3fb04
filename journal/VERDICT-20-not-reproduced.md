# VERDICT-20: seeded bugs that gave `pass`

Open. Developers found it by [seeding bugs](seeded-bugs.md) and by [mutation testing](mutation-testing.md).
A second vote in one term and a stale path through a stripe were never detected, and only `sim` has the
[audits](step-rules.md) of votes without data, pre-votes and membership replies.

Each of these needs a patched service, since none is a shipped mutant. The nearest mutants, `old-disk-votes`,
`restart-with-majority` and `configuration-before-commit`, are all detected within the seeds 0 to 11 of `sim`, so they do
not show the gap. The patches were not applied again. A test needs a new mutant for each of them.

Unit tests now cover the two seeded bugs that were never detected: `voter_with_an_old_disk_rejects_the_highest_reported_term`
and `change_on_a_hidden_stripe_counts`. The checker has rules for both, but campaigns do not reach them: the tree in which the
load resolves paths has no striped directory, and the restart between two candidacies of one term is too rare.
