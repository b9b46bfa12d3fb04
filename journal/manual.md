# A manual beside the specification

## The problem

The docs had 82,000 words in 40 pages of one directory. Only three short pages led a reader through a task. On the others, the steps that an operator
needs stood between the rules that a checker is written from, and many sentences had grown by one clause for each fix. The performance page cited
over ten builds.

## Options

| Option | Result |
|---|---|
| Shorten every page, and keep one directory | Rejected. The checker, the simulator's components and the promise audit are written from those sentences, and over 80 source comments cite them. A cut would remove promises. |
| Add a manual, and leave the pages as they are | Rejected. Every procedure would stand twice, and only one copy would be updated. |
| Move procedures and examples into a manual, and keep the rules in a specification | Chosen. |

## The choice

`docs/manual/` has one page for each task, and about 14,500 words. `docs/spec/` keeps the former page names, so a citation changed only by its directory.
A procedure, an example or a piece of advice is in the manual. A promise, a limit or a format is in the specification, and the manual links to it.

The specification still has about 70,000 words. Its longest paragraphs became lists and tables, which made them easier to check but no shorter. Three
sentences were too condensed to split without reading the code: the timeouts of wounds, the route on which a rename's target comes first, and how
outages count toward a refusal.

Comparing the pages with the code found statements that had become wrong:

- "The first five cause no client error" counted the rows of a table that had since gained two.
- The comparison with Lustre's tests said that the service has no layouts, locks or inherited stripe counts.
- The store's readers were said to see only saved records.
- A replica was said to apply at most 1,024 entries in one iteration, and applies 4,096.

`tests/docs.rs` runs the manual's `sh` blocks. Examples that need root, FUSE, several machines or a mutant are `text` blocks, which no test runs.
