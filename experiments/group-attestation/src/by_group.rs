//! Lanes whose entries are a group's root and a mask of its members. A root travels as its first eight bytes.
//!
//! A receiver that does not know a group asks the author for its members, checks them against the root, and keeps them, since
//! it must serve them to whoever its seal sends there.

use crate::table::Table;
use crate::world::{Attested, SCOPE, World, root, select};
use crate::{BATCH_PASSES, Cost};
use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use gridsum_protocol::keys::{PublicKey, Signature, SigningKey};
use gridsum_protocol::lane::{Entry, Slot};
use gridsum_protocol::{Hash, wire};
use std::ops::Range;

type Prefix = [u8; 8];

#[derive(BorshSerialize, BorshDeserialize)]
struct GroupBatch {
    previous: Hash,
    groups: Vec<(Prefix, u32)>,
    signature: Signature,
}

/// What an author answers when it is asked for a group's members.
pub type Served = HashMap<Prefix, Vec<Entry>>;

fn prefix(root: &Hash) -> Prefix {
    *root.0.first_chunk().unwrap()
}

fn digest(author: usize, previous: Hash, groups: &[(Hash, u32)]) -> Hash {
    wire::digest("group batch", &(SCOPE, author, previous, groups))
}

pub fn write(
    world: &World,
    author: usize,
    key: &SigningKey,
    known: &Groups,
    served: &mut Served,
) -> Vec<Vec<u8>> {
    let (mut messages, mut previous, mut rest) = (Vec::new(), Hash::default(), world.attested[author].iter());
    while rest.len() > 0 {
        let (mut groups, mut passes) = (Vec::new(), 0);
        while passes < BATCH_PASSES
            && let Some(Attested { members, mask }) = rest.next()
        {
            let entries = world.entries(members);
            let root = root(&entries);
            if !known.index.contains_key(&prefix(&root)) {
                served.insert(prefix(&root), entries);
            }
            groups.push((root, *mask));
            passes += mask.count_ones() as usize;
        }
        let (head, groups) =
            (digest(author, previous, &groups), groups.iter().map(|it| (prefix(&it.0), it.1)).collect());
        messages.push(wire::encode(&GroupBatch { previous, groups, signature: key.sign(&head) }));
        previous = head;
    }
    messages
}

/// The groups that the receiver knows.
#[derive(Default)]
pub struct Groups {
    index: HashMap<Prefix, (Hash, Range<u32>)>,
    members: Vec<Slot>,
}

impl Groups {
    pub fn add(&mut self, root: Hash, members: impl Iterator<Item = Slot>, cost: &mut Cost) {
        let start = self.members.len();
        self.members.extend(members);
        self.index.insert(prefix(&root), (root, start as u32..self.members.len() as u32));
        cost.kept_bytes += size_of::<(Prefix, Hash, Range<u32>)>() + size_of_val(&self.members[start..]);
    }

    pub fn follow(
        &mut self,
        message: &[u8],
        (author, key, served): (usize, &PublicKey, &Served),
        table: &mut Table,
        cost: &mut Cost,
    ) {
        let batch: GroupBatch = wire::decode(message).unwrap();
        let (mut roots, mut slots, mut has_asked) = (Vec::new(), Vec::with_capacity(BATCH_PASSES), false);
        for (name, mask) in batch.groups {
            if !self.index.contains_key(&name) {
                let entries = &served[&name];
                assert!(entries.iter().all(|entry| table.ids[entry.slot as usize] == entry.id));
                self.add(root(entries), entries.iter().map(|entry| entry.slot), cost);
                (has_asked, cost.link_bytes) = (true, cost.link_bytes + size_of_val(&entries[..]));
            }
            let (root, range) = &self.index[&name];
            slots.extend(select(&self.members[range.start as usize..range.end as usize], mask));
            roots.push((*root, mask));
        }
        assert!(key.verify(&digest(author, batch.previous, &roots), &batch.signature));
        assert!(table.pass(author, &slots));
        cost.kept_bytes += 8 * roots.len();
        cost.round_trips += usize::from(has_asked);
    }
}
