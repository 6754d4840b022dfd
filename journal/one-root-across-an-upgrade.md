# One root across an upgrade

**Current.** [An upgrade gave an interval two roots](bugs/bug-upgrade-signs-totals-twice.md), because two programs laid the same decision out differently. Each operator signs once. So if three choose one layout and four the other, the interval never has totals, and after a notice no later one does.
The choice must therefore be the same everywhere, however the operators' stops and starts fall. The options were weighed by counting cases, and only the last was built.

| option | why not, or why |
|---|---|
| Refuse a folder with a decided round that has no totals. | Those who have upgraded cannot go back, so the rest may be too few to finish it. |
| Sit such a round out. | All seven might. |
| The old layout wherever the log is of format 2. | Four stop just before an interval opens and three just after. They split 4 to 3. |
| The old layout where that log has the decision. | Three have it and may have signed. The other four do not know. |
| The old layout for every empty interval. | The upgrade from format 3 or 4 then has the same split. |
| Follow any peer that says that it is bound. | One liar splits the rest. |
| New leaders mark their proposals. | A lying leader leaves the mark out, and splits folders that were taken over from those made since. |
| **New lanes look different, and the decided seals choose.** | Chosen. |

An old folder is taken over only without unfinished reports. So an old honest lane has at most its disowned meters and one end before its seal. The new program ends such a lane twice, which every version already tolerates.

Two of the five sealers may lie. So a decision of the old program has at least three bare lanes, and one among new seals has at most two. A mixture was never signed by the old program, and may fall either way, as long as it falls the same way everywhere.

Formats 3 and 4 also seal bare lanes, and have the new layout. Hence the rule applies only in a folder that has the mark `store/from-format-2`. The mark needs no end, since honest lanes are never bare again.
