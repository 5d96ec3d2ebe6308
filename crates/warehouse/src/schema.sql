-- No table has a customer, since an erasure of an archived sale would never reach it.
-- Money is in minor units. docs/warehouse.md says what each column means.
CREATE SCHEMA IF NOT EXISTS seamline;

CREATE TABLE seamline.sites (site text PRIMARY KEY, token text NOT NULL, changed_at timestamptz NOT NULL);

CREATE TABLE seamline.archived_days (site text, day text, may_lack_sales boolean NOT NULL, PRIMARY KEY (site, day));

CREATE TABLE seamline.orders (
    sale text COLLATE "C" PRIMARY KEY, site text NOT NULL, day text NOT NULL, stall text NOT NULL,
    state text, currency text, broken text,
    -- The transaction that last wrote it, by which a reset finds those that are gone.
    step xid8 NOT NULL
);

CREATE TABLE seamline.lines (
    sale text COLLATE "C" NOT NULL, line text NOT NULL, item text, count numeric, seats jsonb,
    price numeric, total numeric, tax_rate numeric, tax numeric, ended boolean, ended_places jsonb
);
CREATE INDEX ON seamline.lines (sale);

CREATE TABLE seamline.payments (
    sale text COLLATE "C" NOT NULL, payment text NOT NULL, site text NOT NULL, day text NOT NULL, time timestamptz,
    till text, cashier text, tender text, currency text, amount numeric NOT NULL, tip numeric NOT NULL
);
CREATE INDEX ON seamline.payments (sale);

CREATE VIEW seamline.takings AS
    SELECT site, day, currency, till, cashier, tender, sum(amount) AS total, sum(tip) AS tips
    FROM seamline.payments GROUP BY site, day, currency, till, cashier, tender;

-- A sale takes the place of its earlier copy. What came after its archive only adds payments.
CREATE PROCEDURE seamline.put_sales(sales jsonb, is_late boolean) LANGUAGE plpgsql
-- Within a first step the planner takes the tables for empty, and would read all of each for every page.
SET enable_seqscan = off AS $$
DECLARE
    names text[] := ARRAY(SELECT it ->> 'sale' FROM jsonb_array_elements(sales) it);
BEGIN
    IF is_late THEN
        DELETE FROM seamline.payments WHERE sale = ANY (names) AND (sale, payment) IN (
            SELECT it ->> 'sale', paid ->> 'group'
            FROM jsonb_array_elements(sales) it, jsonb_array_elements(it #> '{ledger,payments}') paid);
    ELSE
        DELETE FROM seamline.payments WHERE sale = ANY (names);
        DELETE FROM seamline.lines WHERE sale = ANY (names);
        DELETE FROM seamline.orders WHERE sale = ANY (names);
        INSERT INTO seamline.lines
        SELECT it ->> 'sale', l.*
        FROM jsonb_array_elements(sales) it, jsonb_to_recordset(it #> '{order,lines}') AS l(
            line text, item text, count numeric, seats jsonb, price numeric, total numeric, tax_rate numeric, tax numeric,
            ended boolean, ended_places jsonb);
    END IF;
    INSERT INTO seamline.orders
    SELECT s.sale, split_part(s.sale, '/', 1), split_part(s.sale, '/', 2), split_part(s.sale, '/', 3),
        s.order ->> 'state', s.order ->> 'currency',
        CASE WHEN is_late THEN 'archived' ELSE coalesce(s.order ->> 'broken', s.ledger ->> 'broken') END, pg_current_xact_id()
    FROM jsonb_to_recordset(sales) AS s(sale text, "order" jsonb, ledger jsonb)
    WHERE s.order IS NOT NULL OR s.ledger IS NOT NULL
    ON CONFLICT DO NOTHING;
    INSERT INTO seamline.payments
    SELECT it ->> 'sale', p.group, p.site, p.day,
        -- A till's clock may say anything.
        CASE WHEN p.clock_ms BETWEEN 0 AND 1e15 THEN to_timestamp(p.clock_ms / 1000) END,
        p.till, p.cashier, t.tender, p.currency, t.amount - t.tip, t.tip
    FROM jsonb_array_elements(sales) it,
        jsonb_to_recordset(it #> '{ledger,payments}') AS p(
            "group" text, site text, day text, clock_ms numeric, till text, cashier text, currency text, tenders jsonb),
        jsonb_to_recordset(p.tenders) AS t(tender text, amount numeric, tip numeric);
END $$;

-- Removes what a reset did not bring again. It lacks archived days, and those that its gateway does not follow.
CREATE PROCEDURE seamline.end_reset(home text, followed text[], archived text[]) LANGUAGE sql AS $$
    DELETE FROM seamline.archived_days WHERE site = home AND coalesce(day = ANY (followed), true) AND day <> ALL (archived);
    WITH gone AS (
        DELETE FROM seamline.orders
        WHERE site = home AND step <> pg_current_xact_id() AND coalesce(day = ANY (followed), true) AND day <> ALL (archived)
        RETURNING sale
    ), lines AS (DELETE FROM seamline.lines WHERE sale IN (SELECT sale FROM gone))
    DELETE FROM seamline.payments WHERE sale IN (SELECT sale FROM gone);
$$;

CREATE PROCEDURE seamline.note_archives(home text, archived text[], missed text[]) LANGUAGE sql AS $$
    INSERT INTO seamline.archived_days AS known
    SELECT DISTINCT home, day, day = ANY (missed) FROM unnest(archived || missed) day
    ON CONFLICT (site, day) DO UPDATE SET may_lack_sales = known.may_lack_sales OR excluded.may_lack_sales;
$$;
