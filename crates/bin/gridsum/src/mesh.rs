//! Which timetable a link that meters share has room for. `docs/meshes.md` has the runs that the figures come from.

use anyhow::{bail, ensure};
use gridsum_meter::exchange::SharedLink;
use gridsum_protocol::schedule::Schedule;

const MARGIN_MS: u64 = Schedule::MARGIN_MS;
/// The longest cutoff that leaves totals within two minutes of the close.
pub const CUTOFF_MS_MAX: u64 = 110_000;
/// The room that each meter of a gateway needs up to the cutoff, if a queue drops most of a burst. Relays' window has more.
const GATEWAY_BURST_BYTES: u32 = 687;
/// A handover, and the receipts that it shares the link with, need as much as is planned for so many intervals.
const HANDOVER_INTERVALS: u64 = 14;

/// The fullest link of a deployment, and the route that its meters take.
#[derive(Clone, Copy)]
pub struct Mesh {
    pub kbit_s: u32,
    pub meters: u32,
    pub has_gateway: bool,
    pub sending: Sending,
}

/// When a link's meters first send. The room for each is also enough for those before it.
#[derive(Clone, Copy, Default, PartialEq, clap::ValueEnum)]
pub enum Sending {
    /// Each at its own moment in the window, as firmware does, and `gridsum-meter run` without signs of life
    Even,
    /// All at the close, as with `gridsum-meter submit`
    AtOnce,
    /// Also from halfway to the cutoff, as meters with signs of life do
    #[default]
    Any,
}

impl Mesh {
    pub fn window_ms(self) -> u64 {
        self.time_ms(self.window_bytes())
    }

    pub fn cutoff_ms(self) -> u64 {
        let even_ms = self.window_ms() + MARGIN_MS;
        match self.sending {
            Sending::AtOnce if self.has_gateway => even_ms.max(self.time_ms(GATEWAY_BURST_BYTES)),
            Sending::Even | Sending::AtOnce => even_ms,
            Sending::Any => Schedule::halfway_cutoff_ms(self.window_ms()).next_multiple_of(1000),
        }
    }

    /// The most meters that the link could have with this interval and cutoff.
    pub fn meters_max(self, interval_ms: u64, cutoff_ms: u64) -> u64 {
        let by_cutoff = (0..u32::BITS).rev().fold(0, |most, bit| {
            let meters = most | 1 << bit;
            if (Self { meters, ..self }).cutoff_ms() <= cutoff_ms { meters } else { most }
        });
        (interval_ms.saturating_mul(self.kbit_s.into()) / (8 * u64::from(self.interval_bytes())))
            .min(by_cutoff.into())
    }

    /// The slowest link on which its meters could have this interval, and totals within two minutes.
    pub fn kbit_s_min(self, interval_ms: u64) -> u32 {
        let too_slow = (0..u32::BITS).rev().fold(0, |most, bit| {
            let faster = Self { kbit_s: most | 1 << bit, ..self };
            if faster.meters_max(interval_ms, CUTOFF_MS_MAX) < u64::from(self.meters) {
                faster.kbit_s
            } else {
                most
            }
        });
        too_slow.saturating_add(1)
    }

    /// Says how much room totals within two minutes need, if the link has less.
    pub fn lack_of_room(self, interval_ms: u64) -> Option<String> {
        let Self { kbit_s, meters, .. } = self;
        (self.cutoff_ms() > CUTOFF_MS_MAX).then(|| {
            format!(
                "{meters} meters need {} kbit/s for totals within two minutes of the close, and {kbit_s} kbit/s have room for {}",
                self.kbit_s_min(interval_ms),
                self.meters_max(interval_ms, CUTOFF_MS_MAX)
            )
        })
    }

    pub fn remedy(self) -> &'static str {
        if self.has_gateway { "split the mesh" } else { "split the mesh, or give it a gateway" }
    }

    /// Fails if the link would fall further behind in each interval, whatever the cutoff.
    pub fn check_interval(self, interval_ms: u64) -> anyhow::Result<()> {
        let (Self { kbit_s, meters, .. }, most) = (self, self.meters_max(interval_ms, u64::MAX));
        ensure!(
            u64::from(meters) <= most,
            "with intervals of {} s, a link of {kbit_s} kbit/s has room for {most} meters, not {meters}; {}",
            interval_ms / 1000,
            self.remedy()
        );
        Ok(())
    }

    /// Fails if the time and handovers would have to share the link with readings.
    pub fn check_quiet_time(self, schedule: &Schedule) -> anyhow::Result<()> {
        ensure!(
            !SharedLink { kbit_s: self.kbit_s, meters: self.meters }.lacks_quiet_time(schedule),
            "a cutoff of {} s leaves this mesh no quiet time before the next close, so a rotation would cost it readings; \
             end the cutoff over 10 s and an eighth of an interval before that close, or {}",
            schedule.cutoff_ms / 1000,
            self.remedy()
        );
        Ok(())
    }

    /// Fails if the link could not carry a handover to every meter before it holds.
    pub fn check_notice(self, schedule: &Schedule, notice: u64) -> anyhow::Result<()> {
        let link = SharedLink { kbit_s: self.kbit_s, meters: self.meters };
        let bits = u64::from(self.meters) * u64::from(self.interval_bytes()) * HANDOVER_INTERVALS * 8;
        let least = bits.div_ceil(self.kbit_s.into()).div_ceil(link.fetching_ms(schedule).max(1));
        ensure!(
            notice >= least,
            "{} meters on {} kbit/s need a notice of {least} intervals to fetch a handover, and it is {notice}; \
             give the first epoch a longer --notice, or split the mesh",
            self.meters,
            self.kbit_s
        );
        Ok(())
    }

    /// Lengthens the window and the cutoff as far as the link needs, or fails if one of those is fixed. Only a cutoff that
    /// is fixed may make the totals late.
    pub fn fit(
        self,
        schedule: Schedule,
        is_window_fixed: bool,
        is_cutoff_fixed: bool,
    ) -> anyhow::Result<Schedule> {
        self.check_interval(schedule.interval_ms)?;
        if let Some(lack) = self.lack_of_room(schedule.interval_ms).filter(|_| !is_cutoff_fixed) {
            bail!("{lack}; {}. For later totals, give --cutoff {}s", self.remedy(), self.cutoff_ms() / 1000);
        }
        let longest_ms =
            if is_cutoff_fixed { schedule.cutoff_ms.saturating_sub(MARGIN_MS) } else { u64::MAX };
        let window_ms = schedule.window_ms.min(longest_ms).max(self.window_ms());
        ensure!(
            window_ms <= longest_ms && (!is_window_fixed || window_ms == schedule.window_ms),
            "{} meters on {} kbit/s need a window of {}s or more, and a cutoff {}s after its end",
            self.meters,
            self.kbit_s,
            self.window_ms() / 1000,
            MARGIN_MS / 1000
        );
        ensure!(
            !is_cutoff_fixed || schedule.cutoff_ms >= self.cutoff_ms(),
            "{} meters on {} kbit/s need a cutoff of {}s or more, unless --link-sending rules out that they send late or together",
            self.meters,
            self.kbit_s,
            self.cutoff_ms() / 1000
        );
        Ok(Schedule {
            window_ms,
            cutoff_ms: schedule.cutoff_ms.max(window_ms.saturating_add(MARGIN_MS)).max(self.cutoff_ms()),
            ..schedule
        })
    }

    /// How long the link takes to carry so many bytes for each meter, in whole seconds.
    fn time_ms(self, bytes: u32) -> u64 {
        (u64::from(self.meters) * u64::from(bytes) * 8)
            .div_ceil(self.kbit_s.into())
            .next_multiple_of(1000)
            .max(1000)
    }

    /// The room that each meter needs in the window. In a partition beside two liars, only a third relay is surely honest.
    fn window_bytes(self) -> u32 {
        if self.has_gateway { 600 } else { 2_600 }
    }

    /// And in the whole interval, for its receipt, the time and handovers too.
    fn interval_bytes(self) -> u32 {
        if self.has_gateway { 1_800 } else { 4_000 }
    }
}
