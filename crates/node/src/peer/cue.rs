//! What the other parts tell a link's comparison.

/// What has happened, from which the comparison works out when to run and what its earlier rounds still count for.
#[derive(Debug, Clone, Copy)]
pub enum Cue {
    /// The link has a new session or role, or this device a new crew. No earlier round counts.
    NewRole,
    /// Our side has grown, by units whose records no round has covered.
    SideGrew,
    /// Our side has changed in some other way. Another round follows any that is under way.
    SideChanged,
    /// The tree has changed in our side's division, or in its own chain. What was compared by the old tree does not count.
    TreeChanged { is_of_chain: bool },
    /// Likewise, but units have only left the division. What a round under way has compared covers all that is left.
    DivisionShrank,
    /// Some record may differ, and nothing else is sure to bring it.
    MayDiffer,
    /// The link has been dead.
    LinkRevived,
}
