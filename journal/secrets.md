# Roles and rotation of secrets

## Problem

Prometheus held the client token, which is root in the namespace. A load machine held the admin token and the TLS key.
Secrets could be replaced only while the cluster was down.

## Decisions

- **The monitor token is derived from the admin token.** An independent one would have to be copied to every existing agent.
  The role has its own request type, so a new admin request cannot become readable by a forgotten check.
- **A load agent gets its own set of secrets.** Giving it only a hash of the admin token protects nothing, because the
  controller presents the token itself to it. For the same reason a server machine cannot hold less than everything.
- **During a rotation a listener has two certificates, and the opener names its own by hash in ALPN.** With a trust bundle
  instead, all clients would have to be updated before any server changed, and again to drop the old certificate. SNI would
  need a distinct name in each certificate, and the released ones all have the same.
- **Servers take up secrets by restarting.** A reload would be faster than three rolling restarts, but revocation would then
  need each connection to remember its token. A restart closes them all and is already tested.
- **One file overrides the others during a rotation.** `tls.crt` and `tls.key` cannot be replaced atomically, and an agent
  that lost power between the two could not start.

## Wire versions

A cluster-wide active version, raised after all machines are upgraded, was considered. It needs replicated state, and
nothing could test it while only one version exists. Instead a release lists the versions that it accepts, and an agent
checks both directions before it replaces itself. Only the refusal and an upgrade within one version have been run.
