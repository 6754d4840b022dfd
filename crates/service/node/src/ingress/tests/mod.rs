//! A worker without sockets or peers. The test plays its round, so it sees exactly what is handed over.

mod datagrams;
mod relay;
mod uploads;

use super::{AdmissionQueue, DatagramIntake, Ingress, OpenRequest, Relay, Submission};
use crate::membership::MembershipWriter;
use crate::peers::{Envelope, Transport};
use crate::round::{RoundHandle, Rounds};
use crate::worker::Worker;
use crate::worker::tests::start_with;
use bytes::Bytes;
use commonware_runtime::deterministic::{Config, Context, Runner};
use commonware_runtime::{Clock, Runner as _, Spawner, Supervisor};
use gridsum_aggregator::{Arrival, Seat};
use gridsum_meter::{Dealer, MeterSecret, Recipient};
use gridsum_protocol::datagram::{Credential, Request, Response, poll_digest};
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::list::{List, Listed};
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::report::Report;
use gridsum_protocol::roster::{Class, Roster};
use gridsum_protocol::{Interval, Threshold, UnixMs, coap};
use parking_lot::Mutex;
use rand::SeedableRng;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{mpsc, watch};

const METERS: usize = 8;
/// Interval 0 has its list, which holds meter 0's report. Interval 1 is open.
const PAST: Interval = 0;
const OPEN: Interval = 1;

struct Rig {
    context: Context,
    worker: Arc<Worker<Context>>,
    membership_writer: MembershipWriter,
    ingress: Arc<Ingress<Context>>,
    admission: Arc<AdmissionQueue>,
    open: watch::Sender<std::collections::BTreeMap<Interval, Arc<RoundHandle>>>,
    /// An address is the number that the test gives a datagram.
    intake: DatagramIntake<Context, usize>,
    responses: Arc<Mutex<Vec<Sent>>>,
    pieces: std::sync::mpsc::Receiver<Vec<super::PieceRequest<usize>>>,
    links: Arc<Links>,
    meters: Vec<Dealer>,
}

/// Keeps what the worker sends to its peers.
#[derive(Default)]
struct Links(Mutex<Vec<(PublicKey, Envelope)>>);

impl Transport for Links {
    fn send(&self, to: &[PublicKey], bytes: Bytes, _: bool) {
        self.0.lock().extend(to.iter().map(|to| (*to, Envelope::decode(&bytes).unwrap())));
    }
}

type Sent = (usize, Vec<u8>);

fn play(test: impl AsyncFnOnce(Rig)) {
    let config = Config::new().with_cycle(Duration::from_micros(20));
    Runner::new(config).start(async |context| test(Rig::new(context).await).await);
}

impl Rig {
    /// Operator 1's worker, with the pads of every meter but the last.
    async fn new(context: Context) -> Self {
        let mut rng = rand::rngs::StdRng::seed_from_u64(1);
        let secrets: Vec<_> = (0..METERS).map(|_| MeterSecret::random(&mut rng)).collect();
        let rows = secrets.iter().zip(0..).map(|(secret, id)| ("A", secret.enrolment(id, Class::Household)));
        let (roster, threshold) = (Roster::new(rows).unwrap(), Threshold::new(4).unwrap());
        let rehearsal = Rehearsal::new(threshold, 1, roster.digest(), |_, _| Default::default(), &mut rng);
        let (committee, recipient) = (rehearsal.sign().unwrap(), Recipient::new(&rehearsal.terms).unwrap());
        let dealer = |(secret, id)| Dealer::new(id, Class::Household, secret, &recipient);
        let meters: Vec<_> = secrets.into_iter().zip(0..).map(dealer).collect();
        let seat = Arc::new(Seat::new(committee, &roster, rehearsal.operators[0].clone(), 0).unwrap());
        (0..METERS as u32 - 1).for_each(|slot| seat.warm(slot));

        let links = Arc::<Links>::default();
        let (worker, membership_writer, tasks) = start_with(&context, seat.clone(), links.clone()).await;
        tasks.abort();
        context.sleep(Duration::from_millis(seat.committee.schedule().close(OPEN))).await;
        let mut list = List::default();
        list.push(vec![Listed { meter: 0, report: meters[0].report(PAST, 1).unwrap().id() }]);
        worker.archive().add_list(PAST, Arc::new(list));
        let admission = Arc::new(AdmissionQueue::new(seat.clone(), OPEN));
        let (events, engine) = (mpsc::channel(1).0, mpsc::channel(1).0);
        let progress = watch::channel(None).1;
        let round = RoundHandle { seat, events, admission: admission.clone(), engine, progress };
        let open = watch::Sender::new([(OPEN, Arc::new(round))].into());
        let rounds = Rounds(open.subscribe());
        let ingress = Arc::new(Ingress::new(worker.services.clone(), worker.membership.clone(), rounds));

        let relay = Relay::new(ingress.clone());
        let (asked, pieces) = std::sync::mpsc::channel();
        let (intake, responder) = DatagramIntake::new(&relay, move |requests| asked.send(requests).unwrap());
        let responses = Arc::<Mutex<Vec<_>>>::default();
        let sent = responses.clone();
        context.child("responder").spawn(|_| responder.run(move |responses| sent.lock().extend(responses)));
        let sent = responses.clone();
        context
            .child("relay")
            .spawn(|context| relay.run(context, move |responses| sent.lock().extend(responses)));
        Self {
            context,
            worker,
            membership_writer,
            ingress,
            admission,
            open,
            intake,
            responses,
            pieces,
            links,
            meters,
        }
    }

    /// Leaves it only the seat of a later term, as a change of the roster does.
    fn move_to_a_later_term(&self) {
        self.membership_writer.take_seat(OPEN, self.admission.seat.clone());
        self.membership_writer.leave_seat(0);
    }

    fn report(&self, meter: usize, interval: Interval) -> Report {
        self.meters[meter].report(interval, 1).unwrap()
    }

    fn credential(&self, report: &Report, counter: u32) -> Credential {
        let key = self.meters[report.header().meter as usize].ticket_keys()[0];
        Credential { counter, ticket: key.ticket(&report.id(), counter) }
    }

    fn copy(&self, report: &Report, counter: u32) -> Vec<u8> {
        coap::observe(1, b"token", Request::report(self.credential(report, counter), report.bytes()))
    }

    fn poll(&self, report: &Report, counter: u32) -> Vec<u8> {
        let key = self.meters[report.header().meter as usize].ticket_keys()[0];
        let ticket = key.ticket(&poll_digest(report.header().interval, &report.id()), counter);
        coap::observe(1, b"token", Request::poll(Credential { counter, ticket }, report.into()))
    }

    /// Has a datagram arrive so many times at once.
    fn send(&mut self, from: usize, datagram: &[u8], times: usize) {
        self.send_at(self.worker.now(), from, datagram, times);
    }

    fn send_at(&mut self, arrived_ms: UnixMs, from: usize, datagram: &[u8], times: usize) {
        (0..times).for_each(|_| self.intake.take(from, arrived_ms, datagram));
        self.intake.flush();
    }

    /// Empties the queue, as the round does, and answers nothing.
    fn arrivals(&self) -> Vec<Arrival> {
        self.submissions().into_iter().flat_map(|submission| submission.arrivals).collect()
    }

    /// Empties the queue, and sorts its arrivals by request again.
    fn submissions(&self) -> Vec<Submission> {
        let (requests, arrivals) = self.admission.take();
        let mut by_request = std::collections::BTreeMap::<_, Vec<_>>::new();
        arrivals
            .unpack()
            .into_iter()
            .for_each(|it| by_request.entry(it.asker.request()).or_default().push(it));
        let submission = |OpenRequest { request, reports, answers }| {
            let mut arrivals = Vec::from_iter(by_request.get_mut(&request).unwrap().drain(..reports));
            arrivals.sort_by_key(|it| it.asker.position());
            Submission { request, arrivals, answers }
        };
        requests.into_iter().map(submission).collect()
    }

    async fn wait(&self, ms: u64) {
        self.context.sleep(Duration::from_millis(ms)).await;
    }

    /// Takes what has been sent to an address.
    fn responses(&self, to: usize) -> Vec<Response> {
        let sent: Vec<_> = self.responses.lock().extract_if(.., |(address, _)| *address == to).collect();
        sent.iter().filter_map(|(_, bytes)| Some(coap::read_response(bytes)?.1)).collect()
    }
}
