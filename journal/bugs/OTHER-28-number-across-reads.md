# OTHER-28: `import` refused a number that spanned two reads

**Found.** An independent tester of the import's fixes.

**Cause.** The reader of OTHER-8 parses what has arrived. `1.23` is a valid start of `1.23e+2`, but is no valid size.

**Fix.** Before the end of the input, trailing bytes that can belong to a number wait for the next read.

**Test.** `records_do_not_depend_on_lines_or_on_the_size_of_reads` in crates/client/transfer/src/listing/mod.rs, and
tests/reproducers/clients/import-refuses-number-across-reads.py.
