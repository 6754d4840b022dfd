# Another device for an adopted swap ended the key of the one on the wall

**Fixed.** If the planned device was changed after its swap had been adopted, the device on the wall stopped counting before the visit, and nothing said so.

**Found by** reading the rule for overlaps. An independent test of the operators' tools then showed it.

**Cause.** Only one former key counts. The second swap made that the key of the device that was never fitted.

**Fix.** If the file still has the old device as installed, and the first swap does not hold yet, `roster sync` enrols the old device again, and then the new one. A key that was ended at once never comes back so. Once the first swap holds, either device may be on the wall, so the command names the meter if its visit lies beyond the overlap. It also names one whose old row the file lacks.

**Test.** `another_device_for_an_adopted_swap_leaves_the_one_on_the_wall_as_the_former`.

**Cost.** One more change, and one more row of the district's allowance.

**Rerun.** The case that first showed it passes.
