-- No table has a customer, since an erasure of an archived sale would never reach it.
-- Money is in minor units. docs/warehouse.md says what each column means.

CREATE TABLE seamline.sites (site text PRIMARY KEY, token text NOT NULL, changed_at timestamptz NOT NULL);

CREATE TABLE seamline.archived_days (site text, day text, may_lack_sales boolean NOT NULL, PRIMARY KEY (site, day));

CREATE TABLE seamline.orders (
    sale text COLLATE "C" PRIMARY KEY, site text NOT NULL, day text NOT NULL, stall text NOT NULL,
    state text, currency text, broken text,
    -- The step that last wrote it, by which a reset finds those that are gone.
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
