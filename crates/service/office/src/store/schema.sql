-- Runs on PostgreSQL as it is, and on SQLite with BLOB for BYTEA. docs/billing.md describes the views.

CREATE TABLE settings (
    name     TEXT PRIMARY KEY,
    value    TEXT NOT NULL,
    checksum BIGINT NOT NULL
);

-- A meter has a row for each stretch of intervals with one district, class and pair of keys.
-- Each has the checksum of all the meter's rows, so one that is lost is missed.
CREATE TABLE enrolments (
    meter          BIGINT NOT NULL,
    from_interval  BIGINT NOT NULL,
    until_interval BIGINT,
    district       TEXT NOT NULL,
    class          TEXT NOT NULL,
    signing_key    BYTEA NOT NULL,
    exchange_key   BYTEA NOT NULL,
    checksum       BIGINT NOT NULL,
    PRIMARY KEY (meter, from_interval)
);

-- Every interval from 0, without a hole. The publication carries the operators' signatures.
CREATE TABLE publications (
    interval_number BIGINT PRIMARY KEY,
    publication     BYTEA NOT NULL
);

-- The time zone is applied here, since SQLite knows none.
CREATE TABLE intervals (
    interval_number BIGINT PRIMARY KEY,
    start_utc       TEXT NOT NULL,
    start_local     TEXT NOT NULL,
    local_hour      TEXT NOT NULL,
    local_day       TEXT NOT NULL,
    hour_intervals  BIGINT NOT NULL,
    day_intervals   BIGINT NOT NULL
);
CREATE INDEX intervals_by_day ON intervals (local_day);

-- The system's district is ''.
CREATE TABLE totals (
    interval_number BIGINT NOT NULL,
    district        TEXT NOT NULL,
    net_wh          BIGINT,
    refusal         TEXT,
    counted_meters  BIGINT NOT NULL,
    enrolled_meters BIGINT NOT NULL,
    PRIMARY KEY (interval_number, district)
);

-- A period goes by its first interval.
CREATE TABLE periods (
    period    BIGINT PRIMARY KEY,
    first_day TEXT NOT NULL,
    last_day  TEXT NOT NULL,
    digest    TEXT NOT NULL,
    calendar  BYTEA NOT NULL
);

-- The day is the new household's first.
CREATE TABLE moves (
    meter    BIGINT NOT NULL,
    day      TEXT NOT NULL,
    checksum BIGINT NOT NULL,
    PRIMARY KEY (meter, day)
);

-- The same rows again. A row can go from a table with no checksum to show it.
CREATE TABLE move_copies (
    meter    BIGINT NOT NULL,
    day      TEXT NOT NULL,
    checksum BIGINT NOT NULL,
    PRIMARY KEY (meter, day)
);

-- The statement has each figure and the meter's signature. A blank one has no metered intervals.
-- It is billed for its believed intervals, and the rest are estimated. over_class is 1 if the meter exceeded its class.
-- If it carries the energy of blank stays, import_kwh and export_kwh are only its own stay's part.
-- The checksum covers the period, the statement and its believed intervals.
CREATE TABLE statements (
    period             BIGINT NOT NULL,
    meter              BIGINT NOT NULL,
    from_day           BIGINT NOT NULL,
    until_day          BIGINT NOT NULL,
    metered_intervals  BIGINT NOT NULL,
    believed_intervals BIGINT NOT NULL,
    over_class         BIGINT NOT NULL,
    import_kwh         BIGINT NOT NULL,
    export_kwh         BIGINT NOT NULL,
    statement          BYTEA NOT NULL,
    row_checksum       BIGINT NOT NULL,
    PRIMARY KEY (period, meter, from_day)
);

CREATE VIEW totals_by_interval AS
SELECT interval_number, start_utc, start_local, local_day, NULLIF(district, '') AS district,
       net_wh, refusal, counted_meters, enrolled_meters,
       CAST(CASE WHEN net_wh IS NULL THEN 0 ELSE counted_meters END AS DOUBLE PRECISION)
           / NULLIF(enrolled_meters, 0) AS coverage
FROM totals JOIN intervals USING (interval_number);

-- SUM skips nulls, so by itself it would count a refused total as 0.
CREATE VIEW totals_by_hour AS
SELECT local_hour, local_day, MIN(start_utc) AS start_utc, NULLIF(district, '') AS district,
       CASE WHEN COUNT(net_wh) = MAX(hour_intervals) THEN CAST(SUM(net_wh) AS BIGINT) END AS net_wh,
       CAST(SUM(net_wh) AS BIGINT) AS published_wh,
       MAX(hour_intervals) AS intervals, COUNT(net_wh) AS published_intervals, COUNT(refusal) AS refused_intervals,
       CAST(SUM(CASE WHEN net_wh IS NULL THEN 0 ELSE counted_meters END) AS DOUBLE PRECISION) * COUNT(*)
           / NULLIF(SUM(enrolled_meters) * MAX(hour_intervals), 0) AS coverage
FROM totals JOIN intervals USING (interval_number)
GROUP BY local_day, local_hour, totals.district;

CREATE VIEW totals_by_day AS
SELECT local_day, MIN(start_utc) AS start_utc, NULLIF(district, '') AS district,
       CASE WHEN COUNT(net_wh) = MAX(day_intervals) THEN CAST(SUM(net_wh) AS BIGINT) END AS net_wh,
       CAST(SUM(net_wh) AS BIGINT) AS published_wh,
       MAX(day_intervals) AS intervals, COUNT(net_wh) AS published_intervals, COUNT(refusal) AS refused_intervals,
       CAST(SUM(CASE WHEN net_wh IS NULL THEN 0 ELSE counted_meters END) AS DOUBLE PRECISION) * COUNT(*)
           / NULLIF(SUM(enrolled_meters) * MAX(day_intervals), 0) AS coverage
FROM totals JOIN intervals USING (interval_number)
GROUP BY local_day, totals.district;
