# OTHER-8: `import` refused valid listings and trees

**Found.** An independent tester of the clients. It refused a one-line array above 1 MiB and a record of over 1,000 lines, never
finished a root with nearly 16 KiB of extended attributes, and stopped at a user's own file with a foreign group or an SELinux
label.

**Cause.** The reader applied its limits to lines. The root's attributes had to fit beside the marker. Only the shard knew what an
ordinary user may not set, and its refusal was fatal.

**Fix.** The reader frames records independently of lines. Attributes that do not fit are set after the marker's removal. What
only root may set is an omission, as is a `user.` attribute on a symlink or special file.

**Test.** `records_do_not_depend_on_lines_or_on_the_size_of_reads`, and in tests/reproducers/clients:
import-refuses-valid-json-listings.py, import-cannot-finish-valid-root.py and user-import-stops-at-own-file.py.

**Cost.** An import of such a root that is interrupted in its last two calls cannot be resumed.
