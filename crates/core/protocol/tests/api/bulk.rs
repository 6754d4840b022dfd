//! What is hashed side by side comes out as it does one by one.

use crate::world::{INTERVAL, World};
use gridsum_protocol::answer::Group;
use gridsum_protocol::report::{Report, Stub};
use gridsum_protocol::roster::Class;
use gridsum_protocol::ticket::TicketKey;

#[test]
fn reports_of_every_shape_and_malformed_ones_are_read_together_as_they_are_alone() {
    let sound = Vec::from_iter(World::each().flat_map(|world| [1, 2].map(|meter| world.report(meter, 5))));
    let changed = |at: usize| {
        let mut bytes = sound[at % sound.len()].bytes().to_vec();
        match bytes.get_mut(at) {
            Some(byte) => *byte ^= 0xff,
            None => bytes.truncate(at % 500),
        }
        bytes::Bytes::from(bytes)
    };
    let all = Vec::from_iter((0..520).map(changed));
    let alone = Vec::from_iter(all.iter().map(|bytes| Report::decode(bytes.clone()).ok()));
    assert!((300..500).contains(&alone.iter().flatten().count()), "some are malformed, and most are not");
    assert_eq!(Report::decode_all(all.clone()), alone);
    let stubs = Stub::of_encoded(all.iter().map(|bytes| &bytes[..]));
    assert!(alone.iter().flatten().map(Report::stub).eq(stubs));
}

#[test]
fn tickets_and_groups_are_the_same_in_bulk() {
    let world = World::new(7);
    let (dealer, ids) = (world.dealer(1, Class::Household), (0..7).map(|wh| world.report(1, wh).id()));
    let ids = Vec::from_iter(ids);
    let keyed = || dealer.ticket_keys().iter().zip(&ids);
    assert!(keyed().map(|(key, id)| key.short_ticket(id)).eq(TicketKey::short_tickets(keyed())));
    let tickets = TicketKey::tickets(keyed().map(|(key, id)| (key, id, 9)));
    assert!(keyed().map(|(key, id)| key.ticket(id, 9)).eq(tickets));

    let leaves = Vec::from_iter(ids.iter().map(|id| Group::leaf(1, id)));
    assert_eq!(Group::leaves(ids.iter().map(|id| (1, *id))), leaves);
    let alone = [&leaves[..1], &leaves[1..]].map(|leaves| Group::new(INTERVAL, leaves));
    assert_eq!(Group::all(INTERVAL, leaves, &[1, 6]), alone);
}
