//! Merkle paths of every small shape.

use gridsum_crypto::merkle::{climb, path, root, roots};
use gridsum_crypto::{Hash, hash};

fn leaves(count: usize) -> Vec<Hash> {
    (0..count).map(|i| hash("test leaf", &[&i.to_le_bytes()])).collect()
}

#[test]
fn a_path_proves_one_leaf_at_one_place() {
    for count in 1..=33 {
        let leaves = leaves(count);
        let root = Some(root(&leaves));
        for (index, &leaf) in leaves.iter().enumerate() {
            let path = path(&leaves, index);
            assert!((0..=count).all(|place| (climb(leaf, place, count, &path) == root) == (place == index)));
            assert_ne!(climb(Hash::default(), index, count, &path), root);
            assert_eq!(climb(leaf, index, count, &[&path[..], &[leaf]].concat()), None);
            if let Some((_, shorter)) = path.split_last() {
                assert_eq!(climb(leaf, index, count, shorter), None);
            }
        }
    }
}

#[test]
fn trees_of_every_size_hashed_side_by_side_have_their_own_roots() {
    let mut trees = Vec::from_iter((0..=33).map(leaves));
    let alone = Vec::from_iter(trees.iter().map(|leaves| root(leaves)));
    assert_eq!(roots(trees.iter_mut().map(Vec::as_mut_slice).collect()), alone);
}

#[test]
fn a_node_without_a_partner_moves_up_unchanged() {
    let leaves = leaves(3);
    let join = |left: Hash, right: Hash| hash("gridsum/1 node", &[&left.0, &right.0]);
    assert_eq!(root(&[]), Hash::default());
    assert_eq!(root(&leaves[..1]), leaves[0]);
    assert_eq!(root(&leaves), join(join(leaves[0], leaves[1]), leaves[2]));
    assert_ne!(root(&leaves), root(&[&leaves[..], &leaves[2..]].concat()));
}
