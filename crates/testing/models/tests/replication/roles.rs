//! The types that the models with restarts share.

/// Bit `i` is member `i`.
pub type MemberSet = u8;
/// Bit `i` is the restart with number `i` in the whole shard.
pub type RestartSet = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Role {
    #[default]
    Follower,
    Candidate,
    Leader,
    Restarting,
}
