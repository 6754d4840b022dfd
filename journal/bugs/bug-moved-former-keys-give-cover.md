# moved-former-keys-give-cover: replaced devices hide a home in their new district

**Fixed.** If a meter got new keys and another district in one change, its former keys gave cover there during the overlap, though the register disowned them.

**How it showed.** By reading. With 49 such rows approved, a utility that keeps the old devices and controls delivery could have read a home in a district of up to 200.

**Cause.** Former keys were discounted in the district that the former roster gave them. Their reports count in the present one.

**Fix.** They are [checked in the present one](../register-snapshots.md).

**Test.** `former_keys_give_no_cover_in_the_district_that_their_meters_have_moved_to` checks the discounts. The attack was not played on nodes.

**Cost.** Such meters give no cover in their new district until the overlap has ended.
