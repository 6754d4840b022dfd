-- Only the meters that the newest list lacks have a row, so an interval writes just those that fall silent or return.
-- unread_intervals counts the lists that were never read, since the meter was last counted or else was enrolled.
CREATE TABLE silences (
    meter            BIGINT PRIMARY KEY,
    since_interval   BIGINT NOT NULL,
    last_counted     BIGINT,
    unread_intervals BIGINT NOT NULL,
    fault            TEXT
);

-- It has one row, once a list has been read.
CREATE TABLE newest_list (
    newest           BIGINT NOT NULL,
    notice_intervals BIGINT NOT NULL,
    interval_ms      BIGINT NOT NULL
);

CREATE VIEW silent_meters AS
SELECT s.meter, e.district,
       CASE WHEN s.fault IS NOT NULL THEN s.fault
            WHEN s.last_counted IS NULL AND s.unread_intervals = 0 THEN 'never_heard'
            WHEN s.last_counted IS NULL THEN 'unknown'
            WHEN EXISTS (SELECT 1 FROM enrolments o WHERE o.meter = s.meter AND o.signing_key <> e.signing_key
                         AND o.until_interval <= l.newest AND o.until_interval + l.notice_intervals > s.last_counted)
                 THEN 'new_keys'
            ELSE 'stopped' END AS reason,
       s.since_interval, i.start_utc AS since_utc, s.last_counted AS last_counted_interval,
       (l.newest + 1 - s.since_interval) * l.interval_ms / 1000 AS silent_seconds, s.unread_intervals
FROM newest_list l
CROSS JOIN silences s
CROSS JOIN enrolments e
LEFT JOIN intervals i ON i.interval_number = s.since_interval
WHERE e.meter = s.meter AND e.from_interval <= l.newest AND (e.until_interval IS NULL OR e.until_interval > l.newest)
UNION ALL
SELECT e.meter, e.district, 'not_yet_enrolled', e.from_interval, NULL, NULL, 0, 0
FROM newest_list l
CROSS JOIN enrolments e
WHERE e.from_interval > l.newest
  AND NOT EXISTS (SELECT 1 FROM enrolments o
                  WHERE o.meter = e.meter AND o.from_interval < e.from_interval AND o.until_interval > l.newest);
