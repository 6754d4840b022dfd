//! Puts a worker together: first what all its parts share, then the tasks, then the ways in.

use super::Worker;
use super::metrics::Metrics;
use super::services::{Services, Views};
use crate::calendars::link::CalendarLink;
use crate::ingress::{Courier, Ingress};
use crate::membership::reconfiguration::{Reconfiguration, SubmitterChannels};
use crate::membership::{AmendmentSubmitter, Membership, MembershipWriter, WorkerIdentity};
use crate::peers::heartbeats::Heartbeats;
use crate::peers::router::Mailboxes;
use crate::peers::{Outbox, Router, Transport};
use crate::publish::backfill::Backfill;
use crate::publish::catch_up::CatchUp;
use crate::recovery::anchoring::{self, FirstAnchor};
use crate::recovery::clock::Timekeeper;
use crate::recovery::lives::LifeKeeper;
use crate::round::Rounds;
use crate::round::supervisor::RoundSupervisor;
use crate::storage::{StoreError, archive_writer};
use crate::{BackgroundPool, Cores, DiskGauge, FaultHook, Participation, Retention, Runtime};
use commonware_runtime::Handle;
use gridsum_aggregator::Tuning;
use std::sync::Arc;
use tokio::sync::watch;

/// What a worker is made from.
pub struct Parts {
    /// Who it is.
    pub identity: WorkerIdentity,
    /// Its links.
    pub transport: Arc<dyn Transport>,
    /// Its threads.
    pub cores: Cores,
    /// Its threads for what no open interval waits for.
    pub background: BackgroundPool,
    /// Its timers.
    pub tuning: Tuning,
    /// How long it keeps data.
    pub retention: Retention,
    /// What it has taken part in. This must outlast its disk.
    pub participation: Participation,
    /// What remembers the same on another machine, unless the operator has none.
    pub anchor: Option<gridsum_anchor::Client>,
    /// The anchor that ran before the operator's key was made, if the key folder names one.
    pub first_anchor: Option<FirstAnchor>,
    /// How much room its disk has.
    pub disk: Arc<dyn DiskGauge>,
    /// [`crate::NoFaults`], outside tests.
    pub hook: Arc<dyn FaultHook>,
}

impl<E: Runtime> Worker<E> {
    /// Opens the disk and starts the worker's tasks. The handle ends only if one of them fails.
    pub async fn start(
        context: E,
        mut parts: Parts,
    ) -> Result<(Arc<Self>, MembershipWriter, Handle<()>), StoreError> {
        let outbox = Outbox::new(parts.transport.clone(), parts.hook.clone(), Arc::new(Metrics::new()));
        let (membership, owners) = Membership::new(&parts.identity);
        let (grounds, seats, approved) = (owners.grounds, owners.seats, owners.approved);
        let writer = MembershipWriter { grounds, seats, approved, outbox: outbox.clone() };
        if let Some(seat) = parts.identity.seat.take() {
            writer.take_seat(0, seat);
        }
        let services = Arc::new(Services::open(&context, parts, outbox).await?);
        let (open_rounds, heard, mismatches): (watch::Sender<_>, watch::Sender<_>, watch::Sender<_>) =
            Default::default();
        let heartbeats = Heartbeats {
            latest: heard.subscribe(),
            version_mismatches: mismatches.subscribe(),
            membership: membership.clone(),
        };
        let views = Views { services, membership, rounds: Rounds(open_rounds.subscribe()), heartbeats };
        let Views { services, membership, rounds, heartbeats } = views.clone();

        let (amendments, submissions) = AmendmentSubmitter::new(services.clone());
        let ingress = Arc::new(Ingress::new(services.clone(), membership.clone(), rounds.clone()));
        let courier = Courier::open(context.child("waiting"), &views, ingress.watermark()).await?;
        let (store, configuration) = (context.child("amendments"), owners.configuration);
        let reconfiguration =
            Reconfiguration::open(store, &views, configuration, owners.peers, &submissions).await?;
        let timekeeper = Timekeeper::open(services.clone(), membership.clone(), heartbeats.clone()).await?;
        let supervisor =
            RoundSupervisor::open(&views, ingress.watermark(), open_rounds, owners.oldest_live).await?;
        reconfiguration.relink();
        let catch_up =
            CatchUp::new(services.clone(), membership.clone(), ingress.clone(), heartbeats.clone(), heard);
        let lives = LifeKeeper::new(services.clone(), membership.clone());

        let (calendars, to_calendars) = CalendarLink::new(services.outbox.clone(), membership.clone());
        let (withheld, on_offer) = (supervisor.withheld(), reconfiguration.on_offer());
        let (router, mailboxes) =
            Router::new(&views, ingress.clone(), withheld.clone(), on_offer, to_calendars, mismatches);
        let tasks = Tasks { views, timekeeper, supervisor, lives, courier, catch_up, reconfiguration };
        let tasks = context.spawn(|context| tasks.run(context, mailboxes, submissions));
        let worker = Self {
            files: router.files.clone(),
            tokens: router.tokens.clone(),
            router: Arc::new(router),
            peer_times: Default::default(),
            ingress,
            amendments,
            calendars,
            membership,
            services,
            rounds,
            heartbeats,
            withheld,
        };
        Ok((Arc::new(worker), writer, tasks))
    }
}

/// The parts that run for as long as the worker does.
struct Tasks<E: Runtime> {
    views: Views<E>,
    timekeeper: Timekeeper<E>,
    supervisor: RoundSupervisor<E>,
    lives: LifeKeeper<E>,
    courier: Courier<E>,
    catch_up: CatchUp<E>,
    reconfiguration: Reconfiguration<E>,
}

impl<E: Runtime> Tasks<E> {
    /// Ends with the first of them. Each slow one gets a thread of its own.
    async fn run(self, context: E, mail: Mailboxes, submissions: SubmitterChannels) {
        let Self { views, timekeeper, supervisor, lives, courier, catch_up, reconfiguration } = self;
        let Views { services, membership, heartbeats, .. } = views.clone();
        let (replies, withheld) = (services.outbox.replies.clone(), supervisor.withheld());
        let backfill = Backfill::new(services.clone(), membership.clone(), heartbeats.clone());
        let thread = |name| context.child(name).dedicated();
        let mut tasks = vec![
            context.child("timekeeper").spawn(|context| timekeeper.run(context)),
            context.child("supervisor").spawn(|context| supervisor.run(context)),
            context.child("replies").spawn(|context| replies.run(context)),
            context.child("lives").spawn(|context| lives.run(context, mail.lives)),
            thread("courier").spawn(|context| courier.run(context)),
            thread("catch_up").spawn(|context| catch_up.run(context, mail.catch_up)),
            thread("backfill").spawn(|context| backfill.run(context, mail.backfill)),
            thread("archive_writer")
                .spawn(|context| archive_writer::run(context, services, membership, heartbeats)),
            thread("reconfiguration")
                .spawn(|context| reconfiguration.run(context, mail.reconfiguration, submissions)),
        ];
        tasks.extend(anchoring::spawn(&context, views, withheld, mail.to_reconfiguration));
        let _ = futures::future::select_all(tasks).await;
    }
}
