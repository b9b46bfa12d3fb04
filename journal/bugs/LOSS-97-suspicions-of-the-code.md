# LOSS-97: four losses that testers saw in the code

**Found** by independent testers of the mount and of the bindings, by reading. None had a script. Each was fixed with the bug that shares its cause.

| Suspicion | Fix |
|---|---|
| Racing first writes can append at offset 0. | An object is linked into place at its full length ([design](../object-length.md)). |
| `RWF_NOAPPEND` appends. | The mount reads the flags of the system call, as for `RWF_APPEND` (LOSS-67). |
| A close unlocks after its flush has timed out. | [LOSS-96](LOSS-96-killed-change-outlasts-its-lock.md) |
| An interrupted `close()` in Python lets the next succeed without an fsync. | [LOSS-85](LOSS-85-second-close-confirms-unsaved.md) |
