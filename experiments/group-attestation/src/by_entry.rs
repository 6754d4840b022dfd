//! The product's lanes: its own compact batches, put back together and checked as a job does.

use crate::table::Table;
use crate::world::{SCOPE, World};
use crate::{BATCH_PASSES, Cost};
use gridsum_protocol::compact::Form;
use gridsum_protocol::keys::{PublicKey, SigningKey};
use gridsum_protocol::lane::{Batch, Body, Head};
use gridsum_protocol::{Operator, Threshold, wire};

pub fn write(world: &World, author: usize, key: &SigningKey) -> Vec<Vec<u8>> {
    let mut slots: Vec<_> = world.attested[author].iter().flat_map(|it| it.slots()).collect();
    let mut head = Head::default();
    let sign = |slots: &mut [_]| {
        slots.sort_unstable();
        let body = Body::Attested { passes: world.entries(slots), fails: Vec::new() };
        let batch;
        (batch, head) = Batch::sign(&SCOPE, Operator(author as u8 + 1), head, body, key);
        wire::encode(&Form::new(batch, |_| true))
    };
    slots.chunks_mut(BATCH_PASSES).map(sign).collect()
}

pub fn follow(message: &[u8], author: usize, key: &PublicKey, table: &mut Table, cost: &mut Cost) {
    let form: Form = wire::decode(message).unwrap();
    if let Form::Compact(compact) = &form {
        std::hint::black_box(compact.slots().fold(0, |all, slot| all ^ table.ids[slot as usize].0[0]));
    }
    let batch = form.reconstruct(|slot| [table.ids[slot as usize]].into_iter()).unwrap().batch;
    assert!(batch.is_well_formed(Threshold::new(7).unwrap(), table.ids.len()));
    assert!(key.verify(&batch.head(&SCOPE).digest, &batch.signature));
    let Body::Attested { passes, .. } = batch.body else { unreachable!() };
    assert!(table.pass(author, &Vec::from_iter(passes.iter().map(|entry| entry.slot))));
    cost.kept_bytes += 2 * passes.len();
}
