//! Merkle trees over leaves that the caller has already hashed, under a tag of its own.
//!
//! Each level pairs neighbours from the left. A node without a partner moves up unchanged.

use crate::{Hash, hash};
use alloc::vec::Vec;

/// Returns the root: the leaf itself if there is one, all zeros if there is none.
pub fn root(leaves: &[Hash]) -> Hash {
    match leaves {
        [] => Hash::default(),
        [leaf] => *leaf,
        _ => root(&level_above(leaves)),
    }
}

/// Returns the siblings on the way from leaf `index` to the root, lowest first.
pub fn path(leaves: &[Hash], mut index: usize) -> Vec<Hash> {
    let mut path = Vec::new();
    let mut level = leaves.to_vec();
    while level.len() > 1 {
        path.extend(level.get(index ^ 1));
        level = level_above(&level);
        index /= 2;
    }
    path
}

/// Returns the root that `path` leads to from leaf `index` of `count`, or `None` if it has the wrong shape.
pub fn climb(leaf: Hash, mut index: usize, mut count: usize, path: &[Hash]) -> Option<Hash> {
    if index >= count {
        return None;
    }
    let mut siblings = path.iter();
    let mut node = leaf;
    while count > 1 {
        if index % 2 == 1 {
            node = join(siblings.next()?, &node);
        } else if index + 1 < count {
            node = join(&node, siblings.next()?);
        }
        index /= 2;
        count = count.div_ceil(2);
    }
    siblings.next().is_none().then_some(node)
}

fn level_above(level: &[Hash]) -> Vec<Hash> {
    let (pairs, odd) = level.as_chunks::<2>();
    pairs.iter().map(|[left, right]| join(left, right)).chain(odd.iter().copied()).collect()
}

fn join(left: &Hash, right: &Hash) -> Hash {
    hash("gridsum/1 node", &[&left.0, &right.0])
}
