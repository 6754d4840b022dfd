# On a tight link, `submit` meets each rotation unprepared

**Fixed.** Meters that used only `submit` on a shared link with under 8,000 bytes each in the window all needed a handover at once when it held, and could then lose every reading for hours or for good.

**Found by** the model of a collector. All of 60 meters on 15 kbit/s, beside two dead operators, lost each of the 11 readings that were played after the rotation. Before [the link was spared](bug-handover-questions-fill-roomy-link.md), 56 to 60 did, and up to 27 in each interval of the notice.

**Cause.** `submit` ended with its answer, before the quiet time in which such a link carries handovers. Once its report was refused it fetched in haste, as did all the others. It ended before three operators had served it, and the next run started from nothing.

**Fix.** One run in every one to six [stays](../stays.md) after it has printed its outcome, and asks for a handover. If there is one, it fetches it at a random moment of the quiet time. It ends before the next close in any case. Meters that are [not told of their link](bug-untold-meters-learn-late.md) do not stay.

**Test.** `meters_that_run_only_for_each_reading_lose_none_to_a_rotation`, `nor_do_they_on_the_fullest_link`, `they_all_recover_from_a_handover_that_an_outage_hid` and `a_run_stays_only_on_a_tight_link_and_holds_up_nothing_that_could_count`. `a_submit_that_is_killed_in_its_stay_has_told_its_outcome_and_awaits_no_retry` has the program itself. The model's runs now stay as the program's do.

**Cost.** A run that stays asks three short questions, and takes 6 s more for each silent operator that it meets. Once for each announcement and each handover, a run lasts for up to the rest of the interval.
