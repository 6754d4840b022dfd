//! The keys of a followed batch. A round keeps seven for each meter, so they are packed.

use crate::Key;
use std::borrow::Cow;

/// An honest author sorts a batch by slot, so in a burst each key is close to the one before.
pub(crate) enum PackedKeys {
    /// The first key, and for each the step from the one before. The first step is zero.
    Steps(Key, Box<[u16]>),
    Plain(Box<[Key]>),
}

impl PackedKeys {
    pub fn new(keys: &[Key]) -> Self {
        let steps = || keys.windows(2).map(|pair| pair[1].0.wrapping_sub(pair[0].0));
        match keys.first() {
            Some(&first) if steps().fold(0, |bits, step| bits | step) <= u16::MAX.into() => {
                Self::Steps(first, [0].into_iter().chain(steps().map(|step| step as u16)).collect())
            }
            _ => Self::Plain(keys.into()),
        }
    }

    pub fn unpack(&self) -> Cow<'_, [Key]> {
        match self {
            Self::Plain(keys) => Cow::Borrowed(keys),
            Self::Steps(first, steps) => {
                let mut key = *first;
                let advance = |&step: &u16| {
                    key.0 += u32::from(step);
                    key
                };
                steps.iter().map(advance).collect()
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_come_back_in_their_order_and_take_two_bytes_if_they_rise_in_short_steps() {
        let cases: [(&[u32], bool); 5] = [
            (&[], false),
            (&[9_000_000], true),
            (&[70_000, 70_001, 135_536], true),
            (&[70_000, 135_536], false),
            (&[2, 1], false),
        ];
        for (keys, is_packed) in cases {
            let keys: Vec<_> = keys.iter().copied().map(Key).collect();
            let packed = PackedKeys::new(&keys);
            assert_eq!((&*packed.unpack(), matches!(packed, PackedKeys::Steps(..))), (&keys[..], is_packed));
        }
    }
}
