# SECURITY-11: a refused `fchown` removed a file capability

**Found.** An independent tester of the mount, as a regression of the WRONG-24 fix. A former owner got `EPERM`, but root's file
had lost `security.capability`.

**Cause.** The kernel checked the call against the old owner, and the mount then removed the attribute as root for any caller.

**Fix.** A first fix checked the owner before the removal, and missed a change of the owner between the two. The new operation
`remove_capability` is a setattr that also removes the attribute. The kernel refuses a `removexattr` of it without `CAP_SETFCAP`, so
for other callers the request is the first step of a chown or a truncation. The mount only records it, and sends that operation for
the setattr that follows. If the caller has that capability or its status is hidden, the mount sends the operation at once, without
changes, and the service permits it only to the present owner or a writer.

**Test.** tests/reproducers/mount/refused-chown-removes-capability.py, chown-race-removes-capability.py and
`service_checks_the_operations_of_a_mount`.

**Cost.** A new last variant of the operations. A caller with `CAP_SETFCAP` or a hidden status, other than root, can remove the
attribute as the owner and then be refused the chown. See also WRONG-24.
