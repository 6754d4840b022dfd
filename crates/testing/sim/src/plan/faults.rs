//! What can go wrong with a host, and when.

use super::Hosts;
use gridsum_protocol::Interval;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Fault {
    pub hosts: Hosts,
    pub effect: Effect,
    pub start: Start,
    /// `None` for good.
    pub lasts_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Start {
    At(u64),
    /// This long after one of these hosts first sends such a message. A time alone seldom hits the moment.
    On {
        cue: Cue,
        interval: Interval,
        by: Hosts,
        after_ms: u64,
    },
}

/// A kind of message. Most mark a step of the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Cue {
    Pass,
    End,
    Seal,
    Proposal,
    Vote,
    Certificate,
    Sums,
    Endorsement,
    Status,
    Reports,
    Archive,
}

impl Cue {
    pub(super) const STEPS: [Self; 8] = [
        Self::Pass,
        Self::End,
        Self::Seal,
        Self::Proposal,
        Self::Vote,
        Self::Certificate,
        Self::Sums,
        Self::Endorsement,
    ];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Effect {
    /// The process dies, and restarts when the fault ends.
    Kill(Loss),
    /// One file is damaged, under a running process or not.
    Corrupt,
    /// Every report of this interval that is stored so far is damaged. The write-ahead log is left alone.
    LoseReports(Interval),
    /// The engine's journal for this interval is damaged.
    LoseVotes(Interval),
    Pause,
    Anchor(AnchorFault),
    /// The host's operator commands it to seal interval 0.
    ForceSeal,
    /// The host's operator commands it to take part in the open intervals, if it sits out this one.
    Rejoin(Interval),
    /// The host's operator commands it to recover interval 0, and accepts no risk.
    Recover,
    /// What meters send lies unread for up to this long.
    Busy {
        lag_ms: u64,
    },
    /// Files are refused room to grow.
    FullDisk,
    /// The disk is found to be full only when a write is synced.
    FailingSyncs,
    /// Opening, listing and reading fail this often. No byte is lost.
    ReadErrors {
        percent: u32,
    },
    SlowDisk {
        sync_ms: u64,
    },
    Skew {
        ahead_ms: i64,
    },
    /// What the hosts send to these is lost, this often.
    Lose {
        to: Hosts,
        percent: u32,
    },
    /// The hosts' messages of one kind to these are lost.
    Withhold {
        to: Hosts,
        kind: Cue,
    },
    /// The hosts' statuses all say that they are still checking reports.
    Dawdle,
    /// The hosts' statuses all say that they are not cold.
    DenyBoots,
    /// What the hosts send to these is late, by this much.
    Delay {
        to: Hosts,
        ms: u64,
    },
}

/// What befalls a host's anchor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum AnchorFault {
    /// Its address leads to the anchor from whose disk it was made before the ceremony, which has run on.
    Original,
    /// It refuses every call, and restarts when the fault ends.
    Kill,
    /// It answers every call, however old, when the fault ends.
    Pause,
    /// It restarts at once, on an empty disk.
    Wipe,
    /// Each round trip takes this much longer.
    Slow { ms: u64 },
    /// Each answer is held back for this long, and is then taken. A node that asks again sends the same request.
    Late { ms: u64 },
    /// Its wall clock is this far ahead.
    Ahead { ms: u64 },
    /// Its machine goes back to this time.
    Restore { since_ms: u64, with_memory: bool },
    /// It restarts, and finds its file damaged from this time on. An earlier version does not rename its store then.
    Damage { since_ms: u64, renames: bool },
    /// Until the fault ends the host uses another: a copy that starts now, or a blank one that has long been up.
    Replace { is_copy: bool },
}

/// What a killed process finds gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Loss {
    Memory,
    Unsynced,
    /// All that was written since this time.
    Since(u64),
    Everything,
    /// What was not synced, and the copy of the participation record.
    Boot,
    /// It starts on another machine, with copies of its data and its keys.
    Move,
    /// The whole machine goes back to this time, and its participation record with it.
    Machine {
        since_ms: u64,
        with_memory: bool,
    },
}

impl Effect {
    pub fn name(self) -> &'static str {
        match self {
            Self::Kill(Loss::Memory) => "fault.kills",
            Self::Kill(Loss::Unsynced) => "fault.power_cuts",
            Self::Kill(Loss::Since(_)) => "fault.rollbacks",
            Self::Kill(Loss::Everything) => "fault.wipes",
            Self::Kill(Loss::Boot) => "fault.reboots",
            Self::Kill(Loss::Move) => "fault.moves",
            Self::Kill(Loss::Machine { .. }) => "fault.restored_machines",
            Self::Corrupt => "fault.corrupt_files",
            Self::ForceSeal => "fault.commands_to_seal",
            Self::Recover => "fault.commands_to_recover",
            Self::Rejoin(_) => "fault.commands_to_rejoin",
            Self::LoseReports(_) => "fault.lost_reports",
            Self::LoseVotes(_) => "fault.lost_votes",
            Self::Pause => "fault.pauses",
            Self::Anchor(AnchorFault::Kill) => "fault.killed_anchors",
            Self::Anchor(AnchorFault::Pause) => "fault.paused_anchors",
            Self::Anchor(AnchorFault::Wipe) => "fault.wiped_anchors",
            Self::Anchor(AnchorFault::Slow { .. } | AnchorFault::Late { .. }) => "fault.slow_anchors",
            Self::Anchor(AnchorFault::Ahead { .. }) => "fault.skewed_anchors",
            Self::Anchor(AnchorFault::Restore { .. }) => "fault.restored_anchors",
            Self::Anchor(AnchorFault::Damage { .. }) => "fault.damaged_anchors",
            Self::Anchor(AnchorFault::Replace { .. } | AnchorFault::Original) => "fault.replaced_anchors",
            Self::Busy { .. } => "fault.busy_readers",
            Self::FullDisk => "fault.full_disks",
            Self::FailingSyncs => "fault.failing_syncs",
            Self::ReadErrors { .. } => "fault.read_errors",
            Self::SlowDisk { .. } => "fault.slow_disks",
            Self::Skew { .. } => "fault.skews",
            Self::Lose { percent: 100, .. } => "fault.cut_links",
            Self::Lose { .. } => "fault.lossy_links",
            Self::Withhold { .. } => "fault.withheld_kinds",
            Self::DenyBoots => "fault.denied_boots",
            Self::Dawdle => "fault.dawdlers",
            Self::Delay { .. } => "fault.slow_links",
        }
    }
}
