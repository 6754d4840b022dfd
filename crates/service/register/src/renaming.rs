//! A register goes by districts' names, so a renaming that it knows nothing of would have all the district's totals refused.

use crate::allowance::Ledger;
use crate::{Basis, RowChange};
use std::collections::{BTreeMap, BTreeSet};

/// The new districts that these rows must not open: by a renaming whose new name the register lacks, or with only a part of a
/// district that it gives two names.
pub(crate) fn barred_names<'a>(
    rows: impl Iterator<Item = RowChange<'a>> + Clone,
    ledger: &Ledger<'a>,
    basis: Basis<'a>,
) -> BTreeSet<&'a str> {
    let is_new = |name: &str| !ledger.registry.sizes().contains_key(name);
    if !rows.clone().filter_map(RowChange::district).any(is_new) {
        return BTreeSet::new();
    }
    let sizes = ledger.sizes_after(rows.clone());
    let stays = |name: &str| sizes.get(name).map_or(!is_new(name), |size| *size > 0);
    // For each district that is emptied, where its meters go, and whether the register would disown one for that.
    let mut moves = BTreeMap::<_, BTreeMap<_, bool>>::new();
    for row in rows {
        let RowChange::Enrol(to, row) = row else { continue };
        let Some(from) = ledger.home_of(row.meter).filter(|from| !stays(from)) else { continue };
        *moves.entry(from).or_default().entry(to).or_default() |= match basis {
            Basis::Register(register) => {
                register.disowns(Some(to), row) && !register.disowns(Some(from), row)
            }
            Basis::UnreadableRegister => true,
            Basis::UtilitysWord | Basis::Nothing => false,
        };
    }
    let renamed = moves.into_values().filter(|to| to.len() == 1).flatten();
    let unknown = renamed.filter_map(|(to, is_unknown)| is_unknown.then_some(to));
    let register = if let Basis::Register(register) = basis { Some(register) } else { None };
    let split =
        register.into_iter().flat_map(|it| it.pairs()).filter(|pair| pair.iter().all(|name| stays(name)));
    unknown.chain(split.flatten()).filter(|name| is_new(name)).collect()
}
