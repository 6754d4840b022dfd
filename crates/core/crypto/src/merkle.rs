//! Merkle trees over leaves that the caller has already hashed, under a tag of its own.
//!
//! Each level pairs neighbours from the left. A node without a partner moves up unchanged.

use crate::{Hash, hash, hash_each};
use alloc::vec::Vec;

const NODE: &str = "gridsum/1 node";

/// Returns the root: the leaf itself if there is one, all zeros if there is none.
pub fn root(leaves: &[Hash]) -> Hash {
    match leaves {
        [] => Hash::default(),
        [leaf] => *leaf,
        _ => root(&level_above(leaves)),
    }
}

/// The [`root`] of each tree. The nodes of one height are hashed side by side, whichever trees they are in.
pub fn roots(mut trees: Vec<&mut [Hash]>) -> Vec<Hash> {
    while trees.iter().any(|level| level.len() > 1) {
        let pairs = trees.iter().flat_map(|level| level.as_chunks().0);
        let joined = hash_each(NODE, pairs, |[left, right], message| message.put_all(&[&left.0, &right.0]));
        let mut joined = &joined[..];
        for level in trees.iter_mut().filter(|level| level.len() > 1) {
            let count = level.len();
            let above = joined.split_off(..count / 2).expect("each pair has been joined");
            level[count / 2] = level[count - 1];
            level[..count / 2].copy_from_slice(above);
            *level = &mut core::mem::take(level)[..count.div_ceil(2)];
        }
    }
    trees.iter().map(|top| root(top)).collect()
}

/// Returns the siblings on the way from leaf `index` to the root, lowest first.
pub fn path(leaves: &[Hash], index: usize) -> Vec<Hash> {
    Tree::new(leaves).path(index)
}

/// How many siblings that path has.
pub fn path_length(index: usize, count: usize) -> usize {
    let heights = 0..count.next_power_of_two().ilog2();
    heights.filter(|height| ((index >> height) ^ 1) << height < count).count()
}

/// Every level of a tree, from the leaves up, for when many paths are wanted.
#[derive(Debug)]
pub struct Tree(Vec<Vec<Hash>>);

impl Tree {
    /// Hashes each node once.
    pub fn new(leaves: &[Hash]) -> Self {
        let above = |level: &Vec<Hash>| (level.len() > 1).then(|| level_above(level));
        Self(core::iter::successors(Some(leaves.to_vec()), above).collect())
    }

    /// As [`root`].
    pub fn root(&self) -> Hash {
        self.0.last().and_then(|top| top.first()).copied().unwrap_or_default()
    }

    /// As [`path`].
    pub fn path(&self, index: usize) -> Vec<Hash> {
        self.0
            .iter()
            .zip(0..)
            .filter_map(|(level, height)| level.get((index >> height) ^ 1))
            .copied()
            .collect()
    }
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
    hash(NODE, &[&left.0, &right.0])
}
