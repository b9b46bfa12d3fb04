# What the restructuring cost in lines

Policy existed once per driver, and production depended on the harness. The restructuring that ended this was meant not to
grow the existing non-test code. It did grow it.

## Measurement

For each restructuring commit, we counted the lines of its changed `.rs` files before and after, without `tests/`,
`examples/`, `tests.rs` and trailing `#[cfg(test)]` modules. "Code" also omits comments and blank lines.

| Commit | Change | Lines | Code |
|---|---|---:|---:|
| 763ec30 | Grouped crates | +27 | +17 |
| 4e10624 | `ActionKind` | +112 | +90 |
| 7dcae38 | Position types and `Dependency` | +81 | +61 |
| 9f9e1b6 | `ServerCore` | +118 | +84 |
| 621b9d0 | Agent and testbed | +540 | +402 |
| a37acbc | Fault vocabulary | +394 | +299 |
| 57f924e | `ExitCause` and applicability | −18 | −14 |
| f68c468 | `Leader` split | −9 | −30 |
| 090180d | `Driver` trait | +105 | +50 |
| 731d371 | `Node` split | +13 | +9 |
| 1ea5d39 | One verdict on exits | +31 | +23 |
| 104a582 | `Executor` split | +751 | +616 |
| d9bdc5d, b00d032 | Removal of copies and dead code | −6 | −6 |
| b45cbc0 | One reader of `report.json` | +13 | +7 |
| a57411f | `Action::Drive` | −60 | −54 |
| 7ee88ce | `Action::Load` | −33 | −29 |
| 033734f | Defaults at their fields | −48 | −44 |
| 2872ac9 | Derived `Display`, `Deref`, `From` and `AddAssign` | −81 | −63 |
| d6e130f | The same for keys, digests, sources and the recorded core | −29 | −18 |
| 1ee5d86 | Derived scrub schedule | −13 | −12 |
| 304231c | No default member list | −3 | −3 |
| All | Sum | +1,885 | +1,385 |

The sum overstates the cost, because two commits also add features. The `Executor` split came with deferred operations and
new rules, and without that commit the sum is +1,134. The fault vocabulary came with network faults that add up and can name
one link.

## The search for lines to remove

| Method | Result |
|---|---|
| Runs of six equal or equally shaped lines | Of 124 pairs, the 60 highest ranked are mostly derive lists, field lists and the checker's deliberately separate model. |
| Functions that share token trigrams | The 70 closest pairs are mostly short wrappers, implementations of one trait, and that model again. |
| Marking each of 2,603 public functions and constants `#[deprecated]`, and listing those without a warning | Three are unused. One is in the client library's interface, and a lint requires another. |
| Dependencies that no source file names | Four were removed. |
| Leftovers of linger | Only the fields that let released files open remain. |
| Reading both drivers and both interpreters side by side | Three copies remained. One had diverged: a server that another program killed was a violation in a scenario, but inconclusive in a campaign. |
| Reading the harness for parallel types, and listing every hand-written implementation of a standard trait | Seventeen actions only renamed a drive fault or a load request, and libraries now derive 25 implementations. That removed 267 lines. |

We had expected that merging three loops and two fault languages would pay for the new types. It did not, and the remaining
ways to reach zero were to remove those types or to compress readable code. We kept the growth.
