//! Straight to the operators. Each is turned to HTTP on its own, and acks from both means make one receipt.

use super::channel::{Channel, Event};
use super::route::Address;
use super::trip::Trip;
use crate::access::Access;
use futures::future::select_all;
use gridsum_meter::exchange::Direct;
use gridsum_protocol::answer::{Notice, Verdict};
use gridsum_protocol::receipt::Receipt;
use gridsum_protocol::{Operator, OperatorSet, UnixMs};

pub(super) async fn deliver(trip: &Trip<'_>) -> Result<(Verdict, Receipt), String> {
    let mut it = Delivery::new(trip);
    while let Some(wake) = it.transmit() {
        let events = select_all(it.channels.iter_mut().map(|(_, channel)| Box::pin(channel.next(trip))));
        let event = tokio::select! {
            (event, index, _) = events => Some((event, index)),
            () = trip.sleep_until(Some(wake)) => None,
        };
        if let Some((event, index)) = event {
            it.handle(index, event);
        }
    }
    it.finish()
}

struct Delivery<'a> {
    trip: &'a Trip<'a>,
    exchange: Direct,
    /// Only of the operators that are still awaited, and whose URLs are of any use.
    channels: Vec<(Operator, Channel)>,
}

impl<'a> Delivery<'a> {
    fn new(trip: &'a Trip) -> Self {
        let Trip { uplink, posted, .. } = trip;
        let (committee, parcel) = (uplink.committee.clone(), posted.parcel());
        let slice = usize::from(committee.slice_of(parcel.meter()));
        let mut channels = Vec::new();
        for (operator, member) in committee.threshold().operators().zip(&committee.terms().members) {
            let token = uplink.tokens.get(&member.key).or(uplink.access.token.as_ref()).cloned();
            let access = Access { token, ..uplink.access.clone() };
            match Address::new(&member.workers[slice].url, uplink.transport) {
                Ok(address) => channels.push((operator, Channel::open(address, "/v1/reports", access))),
                Err(error) => trip.trouble.note(place(operator), error),
            }
        }
        for (operator, channel) in channels.iter().filter(|(_, channel)| channel.has_udp()) {
            trip.trouble.note(place(*operator), channel.silence());
        }
        let (keys, token) = (&posted.ticket_keys, rand::random());
        let exchange = Direct::new(committee, &parcel, keys, token, posted.first_sent_ms, trip.now());
        Self { trip, exchange, channels }
    }

    /// Sends what is due, and returns when to come back, or `None` if it is over.
    fn transmit(&mut self) -> Option<UnixMs> {
        let (now, awaited) = (self.trip.now(), self.exchange.awaited());
        self.channels.retain(|(operator, _)| awaited.contains(*operator));
        if self.channels.is_empty() || self.is_refused_by_hints() {
            return None;
        }
        while let Some((operator, datagram)) = self.exchange.poll_transmit(now) {
            if let Some((_, channel)) = self.channels.iter().find(|(other, _)| *other == operator) {
                channel.send(datagram);
            }
        }
        let (hopeless, exchange) = (self.hopeless(), &self.exchange);
        let posts = self.channels.iter_mut().filter_map(|(operator, channel)| {
            let silent_since = exchange.silent_since(*operator);
            let fallback = match hopeless.contains(*operator) {
                true => silent_since,
                false => silent_since.map(|since| self.trip.timing.fallback(since, exchange.is_safe())),
            };
            channel.post_when_due(now, fallback, || exchange.upload(*operator))
        });
        posts.chain(exchange.poll_timeout()).min()
    }

    /// Those that turn datagrams away, if they are so many that the rest cannot make a quorum. Waiting is then no use.
    fn hopeless(&self) -> OperatorSet {
        let turns_away = |(operator, channel): &&(Operator, Channel)| {
            channel.unreachable.is_some() || self.notice(*operator).is_some_and(|notice| !notice.is_passing())
        };
        let all: OperatorSet =
            self.channels.iter().filter(turns_away).map(|(operator, _)| *operator).collect();
        if all.len() >= self.witnesses() { all } else { OperatorSet::default() }
    }

    /// Without HTTP, hints are all that there is to go by. Whoever can forge them could as well drop the datagrams.
    fn is_refused_by_hints(&self) -> bool {
        let has_http = self.channels.iter().any(|(_, channel)| channel.has_http());
        !has_http && self.exchange.notices().refusals().count() >= self.witnesses()
    }

    fn handle(&mut self, index: usize, event: Event) {
        let (operator, channel) = (self.channels[index].0, &self.channels[index].1);
        let failure = match event {
            Event::Datagram(datagram) if Direct::claimed_sender(&datagram) != Some(operator) => return,
            Event::Datagram(datagram) => {
                self.exchange.handle(self.trip.now(), &datagram);
                None
            }
            Event::Unreachable => Some(channel.silence()),
            Event::Response(response) => {
                let handled =
                    response.and_then(|it| Ok(self.exchange.handle_upload_response(operator, &it)?));
                handled.err().map(|error| error.to_string())
            }
        };
        match failure.or(self.notice(operator).map(|notice| notice.to_string())) {
            Some(reason) => self.trip.trouble.note(place(operator), reason),
            None if self.exchange.awaited().contains(operator) => {
                self.trip
                    .trouble
                    .note(place(operator), "its answer does not verify; is the committee file current?");
            }
            None => self.trip.trouble.forget(place(operator)),
        }
    }

    fn finish(self) -> Result<(Verdict, Receipt), String> {
        if let Some(answer) = self.exchange.outcome().zip(self.exchange.receipt()) {
            return Ok(answer);
        }
        let refusal = self.exchange.notices().main_refusal().ok_or("too few of them gave a verdict")?;
        // One reason says it better than seven.
        self.trip.uplink.committee.threshold().operators().for_each(|it| self.trip.trouble.forget(place(it)));
        Err(refusal.to_string())
    }

    fn notice(&self, operator: Operator) -> Option<Notice> {
        self.exchange.notices().iter().find_map(|(other, notice)| (other == operator).then_some(notice))
    }

    fn witnesses(&self) -> usize {
        self.trip.uplink.committee.threshold().witnesses()
    }
}

fn place(operator: Operator) -> String {
    format!("operator {operator}")
}
