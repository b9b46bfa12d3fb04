# WRONG-4: a name that always exists was reported missing

**Found.** An independent tester of the clients. While another client replaced a name by renames, `readlink` and `getxattr` gave
`ENOENT`, `ls -l` and `export` omitted the name, and `export` also listed it without its extended attribute.

**Cause.** These calls resolved the name and then used the inode's id, which the rename had deleted. The export also took `ENOENT`
from getxattr for a removed attribute.

**Fix.** `Client::call_on_path` and `call_on_entry` resolve the name again after `ENOENT`, and repeat the call if it leads to
another inode. Every command and batch request that uses an id goes through them, as do `read_symlink` and `create_hard_link`.

**Test.** tests/reproducers/clients/replaced-name-is-reported-missing.py, and `calls_by_path_survive_an_atomic_replace` in
tests/fs/races.rs.
