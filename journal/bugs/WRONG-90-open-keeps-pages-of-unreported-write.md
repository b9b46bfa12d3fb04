# WRONG-90: An `open` kept pages that an unreported write had outdated

**Found.** An independent tester of file contents. After the writer's mount had ended, one mount gave the old bytes at every `open`.

**Cause.** The pages stayed while the service's ctime was unchanged, and only a report changes that.

**Fix.** The object's times and length must be unchanged too. A ctime that is younger than a tick of the filesystem's clock does not count, because a further
write could get the same one.

A reader that opens the file within that tick drops its pages once more after it, so that the next `open` can keep the rest. Without that, the second read of a
new file of 1 GiB was 40% slower.

**Test.** tests/reproducers/data/reopen-keeps-pages-of-unreported-write.py
