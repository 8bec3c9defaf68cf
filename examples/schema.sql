CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0));
CREATE TABLE transfers (payer bigint, id uuid, payee bigint NOT NULL, amount bigint NOT NULL CHECK (amount > 0),
                        PRIMARY KEY (payer, id));
CREATE TABLE entries (account bigint REFERENCES accounts, at timestamptz DEFAULT now(), transfer uuid,
                      amount bigint NOT NULL, PRIMARY KEY (account, at, transfer));
INSERT INTO accounts VALUES (1, 1000), (2, 0);
