DROP PUBLICATION IF EXISTS payments;
DROP TABLE IF EXISTS claims, orders, outbox, balances;

CREATE TABLE claims (key text COLLATE "C" PRIMARY KEY, value bytea NOT NULL);

-- Room in each page lets a new version stay beside the old, and leave the index alone.
CREATE TABLE orders (
    key text COLLATE "C" PRIMARY KEY,
    version bigint NOT NULL,
    status bytea NOT NULL
) WITH (fillfactor = 70);

-- It is read from the log, so it needs no index.
CREATE TABLE outbox (event bytea NOT NULL, merchant text NOT NULL);

CREATE TABLE balances (
    merchant text COLLATE "C" PRIMARY KEY,
    amount bigint NOT NULL
) WITH (fillfactor = 50);

CREATE PUBLICATION payments FOR TABLE outbox;
