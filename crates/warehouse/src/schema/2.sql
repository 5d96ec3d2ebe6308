-- With these gone, a follower of version 1 fails, and deletes nothing.
DROP PROCEDURE IF EXISTS seamline.put_sales, seamline.end_reset, seamline.note_archives;

-- A restore of the cluster does not undo a payment, so what it lost is marked. A publication needs an identity for each row.
ALTER TABLE seamline.orders ADD lost boolean NOT NULL DEFAULT false;
ALTER TABLE seamline.lines ADD lost boolean NOT NULL DEFAULT false, REPLICA IDENTITY FULL;
ALTER TABLE seamline.payments ADD lost boolean NOT NULL DEFAULT false, REPLICA IDENTITY FULL;

-- Version 1 lacks the copies, and may have rows twice.
ALTER TABLE seamline.sites ADD days text[], ADD is_reread_due boolean NOT NULL DEFAULT true;

-- The gateway that each site is followed through. Every step locks its site's row.
CREATE TABLE seamline.followers (site text PRIMARY KEY, gateway text NOT NULL, seen_at timestamptz NOT NULL);

-- Only the paying site's steps write these, and only the order's site's write `payments`. So no two sites wait for each other.
CREATE TABLE seamline.copies (
    sale text COLLATE "C", payment text NOT NULL, site text NOT NULL, day text NOT NULL, time timestamptz,
    till text, cashier text, tender text, currency text, amount numeric NOT NULL, tip numeric NOT NULL,
    lost boolean NOT NULL DEFAULT false, key text COLLATE "C" NOT NULL, step xid8 NOT NULL
);
ALTER TABLE seamline.copies REPLICA IDENTITY FULL;
CREATE INDEX ON seamline.copies (key);

CREATE OR REPLACE VIEW seamline.takings AS
    SELECT site, day, currency, till, cashier, tender, sum(amount) AS total, sum(tip) AS tips
    FROM (
        SELECT site, day, currency, till, cashier, tender, amount, tip FROM seamline.copies WHERE NOT lost
        UNION ALL
        SELECT site, day, currency, till, cashier, tender, amount, tip FROM seamline.payments p
        WHERE NOT lost AND NOT EXISTS (SELECT FROM seamline.copies c WHERE (c.payment, c.site, c.day) = (p.payment, p.site, p.day))
    ) paid
    GROUP BY site, day, currency, till, cashier, tender;

-- A row for each tender of a payment.
CREATE FUNCTION seamline.tenders_of(paid jsonb) RETURNS TABLE (
    payment text, site text, day text, "time" timestamptz,
    till text, cashier text, tender text, currency text, amount numeric, tip numeric
) LANGUAGE sql STABLE AS $$
    SELECT p.group, p.site, p.day,
        -- A till's clock may say anything.
        CASE WHEN p.clock_ms BETWEEN 0 AND 1e15 THEN to_timestamp(p.clock_ms / 1000) END,
        p.till, p.cashier, t.tender, p.currency, t.amount - t.tip, t.tip
    FROM jsonb_to_record(paid) AS p(
            "group" text, site text, day text, clock_ms numeric, till text, cashier text, currency text, tenders jsonb),
        jsonb_to_recordset(p.tenders) AS t(tender text, amount numeric, tip numeric)
$$;

-- A sale takes the place of its earlier copy, and what it no longer has is lost. What came after its archive only adds payments.
CREATE PROCEDURE seamline.take_sales(sales jsonb, is_late boolean, this_step xid8) LANGUAGE plpgsql AS $$
DECLARE
    names text[] := ARRAY(SELECT it ->> 'sale' FROM jsonb_array_elements(sales) it);
BEGIN
    DELETE FROM seamline.payments WHERE sale = ANY (names) AND (sale, payment) IN (
        SELECT it ->> 'sale', paid ->> 'group'
        FROM jsonb_array_elements(sales) it, jsonb_array_elements(it #> '{ledger,payments}') paid);
    IF NOT is_late THEN
        UPDATE seamline.payments SET lost = true WHERE sale = ANY (names);
        DELETE FROM seamline.lines WHERE sale = ANY (names) AND (sale, line) IN (
            SELECT it ->> 'sale', l ->> 'line' FROM jsonb_array_elements(sales) it, jsonb_array_elements(it #> '{order,lines}') l);
        -- The lines of a pending sale were only asked for.
        DELETE FROM seamline.lines WHERE sale = ANY (names)
            AND sale IN (SELECT sale FROM seamline.orders WHERE sale = ANY (names) AND state = 'pending')
            AND sale IN (SELECT it ->> 'sale' FROM jsonb_array_elements(sales) it WHERE it #>> '{order,state}' IS NOT NULL);
        UPDATE seamline.lines SET lost = true WHERE sale = ANY (names);
        INSERT INTO seamline.lines
        SELECT it ->> 'sale', l.*
        FROM jsonb_array_elements(sales) it, jsonb_to_recordset(it #> '{order,lines}') AS l(
            line text, item text, count numeric, seats jsonb, price numeric, total numeric, tax_rate numeric, tax numeric,
            ended boolean, ended_places jsonb);
        UPDATE seamline.orders SET lost = true WHERE sale = ANY (ARRAY(
            SELECT s.sale FROM jsonb_to_recordset(sales) AS s(sale text, "order" jsonb, ledger jsonb)
            WHERE s.order IS NULL AND s.ledger IS NULL));
    END IF;
    INSERT INTO seamline.orders AS known
    SELECT s.sale, split_part(s.sale, '/', 1), split_part(s.sale, '/', 2), split_part(s.sale, '/', 3),
        s.order ->> 'state', s.order ->> 'currency',
        CASE WHEN is_late THEN 'archived' ELSE coalesce(s.order ->> 'broken', s.ledger ->> 'broken') END, this_step
    FROM jsonb_to_recordset(sales) AS s(sale text, "order" jsonb, ledger jsonb)
    WHERE s.order IS NOT NULL OR s.ledger IS NOT NULL
    ON CONFLICT (sale) DO UPDATE SET
        state = coalesce(excluded.state, known.state), broken = excluded.broken, step = this_step,
        currency = CASE WHEN excluded.state IS NULL THEN known.currency ELSE excluded.currency END,
        -- Only what others added to the sale is left.
        lost = excluded.state IS NULL AND known.state IS NOT NULL
    WHERE NOT is_late;
    INSERT INTO seamline.payments
    SELECT it ->> 'sale', t.*
    FROM jsonb_array_elements(sales) it, jsonb_array_elements(it #> '{ledger,payments}') paid, seamline.tenders_of(paid) t;
END $$;

CREATE PROCEDURE seamline.take_copies(home text, changed jsonb, this_step xid8) LANGUAGE sql AS $$
    DELETE FROM seamline.copies WHERE site = home AND key = ANY (ARRAY(
        SELECT it.key FROM jsonb_to_recordset(changed) AS it(key text, payment jsonb) WHERE it.payment IS NOT NULL));
    UPDATE seamline.copies SET lost = true WHERE site = home AND key = ANY (ARRAY(
        SELECT it ->> 'key' FROM jsonb_array_elements(changed) it));
    INSERT INTO seamline.copies
    SELECT it.sale, t.*, false, it.key, this_step
    FROM jsonb_to_recordset(changed) AS it(key text, sale text, payment jsonb), seamline.tenders_of(it.payment) t;
$$;

CREATE PROCEDURE seamline.lose_payments(gone jsonb) LANGUAGE sql AS $$
    UPDATE seamline.payments p SET lost = true
    FROM jsonb_to_recordset(gone) AS it(sale text, "group" text) WHERE (p.sale, p.payment) = (it.sale COLLATE "C", it.group);
$$;

-- Marks what a reset did not bring again. It lacks archived days, and those that its gateway does not follow.
CREATE PROCEDURE seamline.finish_reset(home text, followed text[], archived text[], this_step xid8) LANGUAGE sql AS $$
    DELETE FROM seamline.archived_days WHERE site = home AND coalesce(day = ANY (followed), true) AND day <> ALL (archived);
    UPDATE seamline.copies SET lost = true
    WHERE site = home AND step <> this_step AND NOT lost AND coalesce(day = ANY (followed), true) AND day <> ALL (archived);
    WITH gone AS (
        UPDATE seamline.orders SET lost = true
        WHERE site = home AND step <> this_step AND coalesce(day = ANY (followed), true) AND day <> ALL (archived)
        RETURNING sale
    ), lines AS (UPDATE seamline.lines SET lost = true WHERE sale IN (SELECT sale FROM gone))
    UPDATE seamline.payments SET lost = true WHERE sale IN (SELECT sale FROM gone);
$$;

CREATE PROCEDURE seamline.take_archives(home text, archived text[], missed text[]) LANGUAGE sql AS $$
    INSERT INTO seamline.archived_days AS known
    SELECT home, day, day = ANY (missed) FROM unnest(archived) day
    ON CONFLICT (site, day) DO UPDATE SET may_lack_sales = known.may_lack_sales OR excluded.may_lack_sales;
$$;

CREATE TABLE seamline.version (number integer PRIMARY KEY);
INSERT INTO seamline.version VALUES (2);
