//! Every rule, with the promise that it guards.

macro_rules! rules {
    ($($promise:ident $rule:ident $name:literal $statement:literal)*) => {
        /// One thing that must be true of a record.
        #[derive(Clone, Copy, Debug, Eq, PartialEq, serde::Serialize)]
        pub enum Rule {
            $(#[doc = $statement] #[serde(rename = $name)] $rule,)*
        }

        impl Rule {
            /// Every rule, in the order of the promises.
            pub const ALL: &[Self] = &[$(Self::$rule),*];

            /// `P1` to `P10`, or `run` for a rule about the record itself.
            pub fn promise(self) -> &'static str {
                match self { $(Self::$rule => stringify!($promise),)* }
            }

            /// The name in reports.
            pub fn name(self) -> &'static str {
                match self { $(Self::$rule => $name,)* }
            }

            /// The rule in one sentence.
            pub fn statement(self) -> &'static str {
                match self { $(Self::$rule => $statement,)* }
            }
        }
    };
}

rules! {
    P1 SavedIsFiveAcks "saved-is-five-acks"
        "A reading is `saved` exactly when five aggregators acked it."
    P1 SavedIsCounted "saved-is-counted"
        "A saved reading is on its district's list."
    P1 CountedOnce "counted-once"
        "A meter has at most one reading saved, and one listed, in an interval."
    P2 FiveSigners "five-signers"
        "Every total has five distinct signers of the seven."
    P2 ExactSum "exact-sum"
        "A published total is the sum of the scenario's values for its list."
    P2 ListLength "list-length"
        "A total's `meters` is the length of its list."
    P2 ListedWasSent "listed-was-sent"
        "Every listed id is that of a reading that the scenario sent."
    P2 ListedInOwnDistrict "listed-in-own-district"
        "A meter is listed only in the district where it is enrolled."
    P2 ListsComplete "lists-complete"
        "With the system's total comes one for every district."
    P3 OneTotal "one-total"
        "All copies of a total agree in status, value and count."
    P4 DarkIsRefused "dark-is-refused"
        "A district that lists less than its coverage is refused and has no value."
    P5 SmallIsRefused "small-is-refused"
        "A total over fewer than 50 meters is refused and has no value."
    P5 NoSubtraction "no-subtraction"
        "The system's total leaves out dark districts, and a pool of fewer than 50 meters."
    P6 Deadline "deadline"
        "With at most two faulty, every total is seen within 120 s of the close."
    P6 DeadlineUnmoved "deadline-unmoved"
        "With at most two faulty, every total is seen within 60 s of the cutoff."
    P6 LargeIsPublished "large-is-published"
        "A total over 50 meters or more, with its coverage, is not refused."
    P6 OnTimeIsSaved "on-time-is-saved"
        "A living meter's on-time reading is saved."
    P7 LateNotCounted "late-not-counted"
        "A late reading is neither saved nor listed."
    P7 LateIsTold "late-is-told"
        "A living meter's only reading, if valid and late, is answered `late`."
    P7 UncountedIsTold "uncounted-is-told"
        "A living meter's only reading, if valid and not listed, is answered `late`."
    P7 RejectedNotCounted "rejected-not-counted"
        "A rejected reading is not listed."
    P7 TrueReason "true-reason"
        "The reason given for a rejection is true."
    P7 FinalAnswer "final-answer"
        "Every living meter gets a final answer."
    P8 RightUnderPartition "right-under-partition"
        "In a run with a partition, every published total is exact."
    P8 PublishedAfterHealing "published-after-healing"
        "Totals that a partition delayed appear once it heals."
    P9 RightAfterCrash "right-after-crash"
        "In a run where nodes go down, every published total is exact."
    P9 PublishedAfterRecovery "published-after-recovery"
        "Totals that other faults delayed appear once five are well."
    P10 InvalidNotCounted "invalid-not-counted"
        "No forged, out-of-range or badly shared reading is saved or listed."
    P10 OnTimeIsCounted "on-time-is-counted"
        "A reading that reached three honest nodes on time is listed."
    run OneRowEach "one-row-each"
        "The outcomes have one row for each distinct reading, and no other."
    run NoStrays "no-strays"
        "No row names an interval or a district that the scenario lacks."
    run SentOnSchedule "sent-on-schedule"
        "No reading was sent early, or held back until it could be lost."
    run LinksPlayed "links-played"
        "The record has each shared link once, at its rate, and no other."
    run LinksCarriedAll "links-carried-all"
        "A shared link's bytes and rate suffice for the readings that got through."
    run SummaryAgrees "summary-agrees"
        "The summary's counts match the outcomes, and it lists every node."
    run FaultsStruck "faults-struck"
        "The summary shows that every fault struck on time."
    run LiarsLied "liars-lied"
        "Every `lie` fault sent at least one lie."
    run DownIsSilent "down-is-silent"
        "A node that is down for good acks and serves nothing."
    run SplitDelays "split-delays"
        "No total appears while a partition keeps any five nodes apart."
}
