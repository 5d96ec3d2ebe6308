-- The four books, with the fields that ticketing writes. They have no index but the one that finds a sale, and
-- no foreign keys, because Seamline keeps neither.
CREATE TABLE orders (site text, sale text, items text[], counts int[], prices bigint[], customer text[],
                     PRIMARY KEY (site, sale));
CREATE TABLE ledger (site text, sale text, amount bigint, PRIMARY KEY (site, sale));
CREATE TABLE gate   (site text, sale text, items text[], counts int[], PRIMARY KEY (site, sale));
-- Room in each page lets an update leave the index alone.
CREATE TABLE stock  (scope text, item text, remaining bigint, PRIMARY KEY (scope, item)) WITH (fillfactor = 50);

-- One sale, in one round trip. Stock comes last, so that a popular item stays locked for as short a time as it
-- can. The caller sorts the lines, so that two sales cannot deadlock.
CREATE FUNCTION sell(site text, sale text, scopes text[], items text[], counts int[], prices bigint[],
                     amount bigint, customer text[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO orders VALUES (site, sale, items, counts, prices, customer);
    INSERT INTO ledger VALUES (site, sale, amount);
    INSERT INTO gate VALUES (site, sale, items, counts);
    FOR line IN 1 .. cardinality(items) LOOP
        UPDATE stock SET remaining = remaining - counts[line]
         WHERE scope = scopes[line] AND item = items[line] AND remaining >= counts[line];
        IF NOT FOUND THEN
            RAISE 'sold out: %', items[line];
        END IF;
    END LOOP;
END $$;
